"""Commits two versions of a page and reads both. It needs PAGESTORE_URL and PAGESTORE_TOKEN."""

from pagestore import Client, Records

database = Client().create_database("quickstart")

with database.open_writer() as writer:
    lsns = [
        writer.commit(Records().write_bytes(page=0, offset=0, data=data), page_count=1)
        for data in (b"hello", b"world")
    ]

for lsn in lsns:
    print(f"page 0 at LSN {lsn}: {database.read_page(0, lsn)[:5].decode()}")
