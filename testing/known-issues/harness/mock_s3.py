"""An in-memory S3 server on loopback, with a hook for faults."""

import base64
import contextlib
import hashlib
import re
import threading
import time
from dataclasses import dataclass, field
from email.message import Message
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer
from urllib.parse import parse_qsl, unquote, urlsplit

MAX_KEYS_PER_PAGE = 1000


@dataclass(frozen=True)
class StoredObject:
    content: bytes
    etag: str
    write_time: float


@dataclass
class Request:
    """`operation` is get, put, list or delete."""

    node_id: str
    operation: str
    key: str
    query: dict
    headers: Message
    body: bytes

    def list_deleted_keys(self):
        return [self.key] if self.key else re.findall(r"<Key>(.*?)</Key>", self.body.decode())


@dataclass
class Response:
    status: int
    body: bytes = b""
    headers: dict = field(default_factory=dict)


def create_error(status, code):
    return Response(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())


class MockS3:
    """One bucket, which checks no signature.

    Replace `handle_request` to inject a fault. Its result None closes the connection.
    """

    def __init__(self):
        self.objects, self.urls, self.lock = {}, {}, threading.RLock()
        self.handle_request = self.execute_request

    def get_url(self, node_id):
        """Each node has its own endpoint, so that a hook can tell who has sent a request."""
        if node_id not in self.urls:
            listener = Listener(("127.0.0.1", 0), RequestHandler)
            listener.store, listener.node_id = self, node_id
            threading.Thread(target=listener.serve_forever, daemon=True).start()
            self.urls[node_id] = f"http://127.0.0.1:{listener.server_address[1]}"
        return self.urls[node_id]

    def start_outage(self):
        self.handle_request = lambda _: create_error(503, "ServiceUnavailable")

    def copy_objects(self):
        with self.lock:
            return dict(self.objects)

    def find_keys(self, content, prefix=""):
        """Returns the keys below `prefix` whose objects contain `content`."""
        items = self.copy_objects().items()
        return [key for key, item in items if key.startswith(prefix) and content in item.content]

    def execute_request(self, request):
        with self.lock:
            return getattr(self, f"execute_{request.operation}")(request)

    def execute_get(self, request):
        if not (stored := self.objects.get(request.key)):
            return create_error(404, "NoSuchKey")
        headers = {"ETag": stored.etag, "Last-Modified": formatdate(stored.write_time, usegmt=True)}
        if not (match := re.fullmatch(r"bytes=(\d+)-(\d*)", request.headers.get("Range", ""))):
            return Response(200, stored.content, headers)
        size = len(stored.content)
        first, last = int(match[1]), min(int(match[2] or size), size - 1)
        if first >= size:
            return create_error(416, "InvalidRange")
        headers["Content-Range"] = f"bytes {first}-{last}/{size}"
        return Response(206, memoryview(stored.content)[first : last + 1], headers)

    def execute_put(self, request):
        digest, headers = hashlib.md5(request.body).digest(), request.headers
        if headers.get("Content-MD5") not in (None, base64.b64encode(digest).decode()):
            return create_error(400, "BadDigest")
        stored, expected_etag = self.objects.get(request.key), headers.get("If-Match")
        if expected_etag and not stored:
            return create_error(404, "NoSuchKey")
        if stored and (headers.get("If-None-Match") or expected_etag not in (None, stored.etag)):
            return create_error(412, "PreconditionFailed")
        etag = f'"{digest.hex()}"'
        self.objects[request.key] = StoredObject(request.body, etag, time.time())
        return Response(200, headers={"ETag": etag})

    def execute_delete(self, request):
        keys = request.list_deleted_keys()
        for key in keys:
            self.objects.pop(key, None)
        if request.key:
            return Response(204)
        entries = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        return Response(200, f"<DeleteResult>{entries}</DeleteResult>".encode())

    def execute_list(self, request):
        query, entries = request.query, {}
        prefix, delimiter = query.get("prefix", ""), query.get("delimiter")
        for key in sorted(key for key in self.objects if key.startswith(prefix)):
            if delimiter and (end := key.find(delimiter, len(prefix)) + 1):
                name = key[:end]
                entries[name] = f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>"
                continue
            stored = self.objects[key]
            timestamp = time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(stored.write_time))
            entries[key] = (
                f"<Contents><Key>{key}</Key><Size>{len(stored.content)}</Size>"
                f"<LastModified>{timestamp}</LastModified><ETag>{stored.etag}</ETag></Contents>"
            )
        start_name = query.get("continuation-token") or query.get("start-after", "")
        names = [name for name in entries if name > start_name]
        page, is_truncated = names[:MAX_KEYS_PER_PAGE], len(names) > MAX_KEYS_PER_PAGE
        body = f"<IsTruncated>{str(is_truncated).lower()}</IsTruncated>"
        if is_truncated:
            body += f"<NextContinuationToken>{page[-1]}</NextContinuationToken>"
        body += "".join(sorted(entries[name] for name in page))
        return Response(200, f"<ListBucketResult>{body}</ListBucketResult>".encode())


class Listener(ThreadingTCPServer):
    request_queue_size = 1024
    daemon_threads = True


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def handle(self):
        with contextlib.suppress(ConnectionError):
            super().handle()

    def serve_request(self):
        url, length = urlsplit(self.path), int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(length)) < length:
            raise ConnectionError(f"the body ended after {len(body)} of {length} bytes")
        key, query = unquote(url.path).lstrip("/").partition("/")[2], parse_qsl(url.query, True)
        operations = {"PUT": "put", "POST": "delete", "DELETE": "delete"}
        operation = operations.get(self.command, "get" if key else "list")
        request = Request(self.server.node_id, operation, key, dict(query), self.headers, body)
        if not (response := self.server.store.handle_request(request)):
            self.close_connection = True
            return
        self.send_response(response.status)
        for name, value in {**response.headers, "Content-Length": len(response.body)}.items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(response.body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve_request  # noqa: N815
