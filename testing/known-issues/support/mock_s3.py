"""An in-memory S3 server on loopback with a fault hook, and a deployment that uses it.

With NO_FAULT=1 in the environment, a script omits its fault. That control run must pass.
"""

import base64
import contextlib
import hashlib
import os
import re
import socket
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from email.message import Message
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

from deployment import Deployment
from harness import Cluster

IS_FAULT_ENABLED = not os.environ.get("NO_FAULT")
NODE_PORTS = range(23000, 24000)


@dataclass(frozen=True)
class StoredObject:
    content: bytes
    etag: str
    write_time: float


@dataclass
class Request:
    """`endpoint` is the name of the listener. `operation` is get, put, list or delete."""

    endpoint: str
    operation: str
    key: str
    query: dict[str, str]
    headers: Message
    body: bytes

    def list_deleted_keys(self) -> list[str]:
        return [self.key] if self.key else re.findall(r"<Key>(.*?)</Key>", self.body.decode())


@dataclass
class Response:
    status: int
    body: bytes = b""
    headers: dict[str, str] = field(default_factory=dict)


def create_error(status: int, code: str) -> Response:
    return Response(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())


class MockS3:
    """One bucket. It checks no signature. Replace `handle_request` to inject a fault; a result of None closes the connection."""

    def __init__(self) -> None:
        self.objects: dict[str, StoredObject] = {}
        self.lock = threading.RLock()
        self.handle_request: Callable[[Request], Response | None] = self.execute_request
        self.max_keys_per_page = 1000
        self.upload_bytes_per_s: int | None = None
        self.incomplete_upload_count = 0
        self.listeners: list[ThreadingHTTPServer] = []

    def add_endpoint(self, name: str, host: str = "127.0.0.1", port: int = 0) -> int:
        """Starts a listener and returns its port."""
        listener = Listener((host, port), RequestHandler)
        listener.store, listener.endpoint = self, name
        self.listeners.append(listener)
        threading.Thread(target=listener.serve_forever, args=(0.05,), daemon=True).start()
        return listener.server_address[1]

    def close_endpoints(self) -> None:
        for listener in self.listeners:
            listener.shutdown()
            listener.server_close()

    def list_keys(self, prefix: str = "") -> list[str]:
        with self.lock:
            return sorted(key for key in self.objects if key.startswith(prefix))

    def store_object(self, key: str, content: bytes) -> StoredObject:
        stored = self.objects[key] = StoredObject(content, f'"{hashlib.md5(content).hexdigest()}"', time.time())
        return stored

    def execute_request(self, request: Request) -> Response:
        with self.lock:
            return getattr(self, f"execute_{request.operation}")(request)

    def execute_get(self, request: Request) -> Response:
        if not (stored := self.objects.get(request.key)):
            return create_error(404, "NoSuchKey")
        headers, size = {"ETag": stored.etag, "Last-Modified": formatdate(stored.write_time, usegmt=True)}, len(stored.content)
        if not (match := re.fullmatch(r"bytes=(\d+)-(\d*)", request.headers.get("Range", ""))):
            return Response(200, stored.content, headers)
        first, last = int(match[1]), min(int(match[2] or size), size - 1)
        if first >= size:
            return create_error(416, "InvalidRange")
        return Response(206, stored.content[first : last + 1], headers | {"Content-Range": f"bytes {first}-{last}/{size}"})

    def execute_put(self, request: Request) -> Response:
        if request.headers.get("Content-MD5") not in (None, base64.b64encode(hashlib.md5(request.body).digest()).decode()):
            return create_error(400, "BadDigest")
        stored, expected_etag = self.objects.get(request.key), request.headers.get("If-Match")
        if expected_etag and not stored:
            return create_error(404, "NoSuchKey")
        if stored and (request.headers.get("If-None-Match") == "*" or expected_etag not in (None, stored.etag)):
            return create_error(412, "PreconditionFailed")
        return Response(200, headers={"ETag": self.store_object(request.key, request.body).etag})

    def execute_delete(self, request: Request) -> Response:
        keys = request.list_deleted_keys()
        for key in keys:
            self.objects.pop(key, None)
        entries = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        return Response(204) if request.key else Response(200, f"<DeleteResult>{entries}</DeleteResult>".encode())

    def execute_list(self, request: Request) -> Response:
        prefix, delimiter = request.query.get("prefix", ""), request.query.get("delimiter")
        entries = {}
        for key in self.list_keys(prefix):
            if delimiter and (index := key.find(delimiter, len(prefix))) >= 0:
                entries[key[: index + 1]] = f"<CommonPrefixes><Prefix>{key[: index + 1]}</Prefix></CommonPrefixes>"
            else:
                stored = self.objects[key]
                timestamp = time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(stored.write_time))
                entries[key] = (
                    f"<Contents><Key>{key}</Key><Size>{len(stored.content)}</Size><LastModified>{timestamp}</LastModified><ETag>{stored.etag}</ETag></Contents>"
                )
        start_name = request.query.get("continuation-token") or request.query.get("start-after") or request.query.get("marker", "")
        names = [name for name in entries if name > start_name]
        page, is_truncated = names[: self.max_keys_per_page], len(names) > self.max_keys_per_page
        token = f"<NextContinuationToken>{page[-1]}</NextContinuationToken>" if is_truncated else ""
        content = "".join(sorted(entries[name] for name in page))
        return Response(200, f"<ListBucketResult><IsTruncated>{str(is_truncated).lower()}</IsTruncated>{token}{content}</ListBucketResult>".encode())


class Listener(ThreadingHTTPServer):
    request_queue_size = 1024
    store: MockS3
    endpoint: str

    def server_bind(self) -> None:
        """Omits the reverse DNS lookup of the base class."""
        self.socket.bind(self.server_address)
        self.server_address = self.socket.getsockname()


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_: object) -> None:
        pass

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            super().handle()

    def read_body(self) -> bytes:
        store, length, body = self.server.store, int(self.headers.get("Content-Length", 0)), bytearray()
        try:
            while len(body) < length:
                if not (chunk := self.rfile.read(min(length - len(body), 65536))):
                    raise ConnectionError(f"the body ended after {len(body)} of {length} bytes")
                body += chunk
                if bytes_per_s := store.upload_bytes_per_s:
                    time.sleep(len(chunk) / bytes_per_s)
        finally:
            store.incomplete_upload_count += len(body) < length
        return bytes(body)

    def serve_request(self) -> None:
        url = urlsplit(self.path)
        key = unquote(url.path).lstrip("/").partition("/")[2]
        operation = {"PUT": "put", "POST": "delete", "DELETE": "delete"}.get(self.command, "get" if key else "list")
        request = Request(self.server.endpoint, operation, key, dict(parse_qsl(url.query, True)), self.headers, self.read_body())
        if not (response := self.server.store.handle_request(request)):
            self.close_connection = True
            return
        self.send_response(response.status)
        for name, value in (response.headers | {"Content-Length": str(len(response.body))}).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(response.body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve_request


class MockS3Deployment(Deployment):
    """Each node reaches `store` through an endpoint that has the node's id as its name, unless `store_url` is set."""

    expect_error = Cluster.expect_error

    def __init__(self) -> None:
        super().__init__()
        self.store, self.store_url, self.store_ports = MockS3(), None, {}
        self.store_options = ["--s3-access-key-id", "check"]

    def __exit__(self, *_: object) -> None:
        super().__exit__()
        self.store.close_endpoints()

    def get_port(self, node_id: str) -> int:
        while node_id not in self.ports:
            port = NODE_PORTS[int.from_bytes(os.urandom(2), "little") % len(NODE_PORTS)]
            with contextlib.suppress(OSError), socket.socket() as candidate:
                candidate.bind(("127.0.0.1", port))
                if port not in self.ports.values():
                    self.ports[node_id] = port
        return self.ports[node_id]

    def start_node(self, node_id: str, arguments: list[str], stderr: int | None = None) -> None:
        if not self.store_url and node_id not in self.store_ports:
            self.store_ports[node_id] = self.store.add_endpoint(node_id)
        super().start_node(node_id, [*arguments, "--s3-endpoints", self.store_url or f"http://127.0.0.1:{self.store_ports[node_id]}"], stderr)

    def start_nodes(self, server_count: int = 1) -> None:
        self.start_controller()
        for index in range(server_count):
            self.start_server(f"server-{index}")
