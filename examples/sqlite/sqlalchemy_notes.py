"""Adds a row with SQLAlchemy. It needs PAGESTORE_URL and PAGESTORE_TOKEN."""

from sqlalchemy import create_engine, text

import pagestore.sqlite

pagestore.sqlite.load_extension()
engine = create_engine(
    "sqlite:///file:notes?vfs=pagestore&uri=true",
    connect_args={"factory": pagestore.sqlite.Connection},
)

with engine.begin() as connection:
    connection.execute(text("CREATE TABLE IF NOT EXISTS notes(text)"))
    connection.execute(text("INSERT INTO notes VALUES ('hello')"))
    print(connection.scalar(text("SELECT count(*) FROM notes")), "notes")
