"""A blocking client for docs/reference/protocol.md."""

import json
import os
import socket
import struct
import time

from harness import SETUP_TIMEOUT_S

HELLO, PING, READ_PAGES, OPEN_WRITER, COMMIT_PART, COMMIT, GET_STATUS = range(1, 8)
SERVER_CONTROL, READ_REPLICA_PAGES, ERROR = 8, 11, 128
NO_HINT, READ_TIMEOUT_MS = 2**64 - 1, 5000


class ApiError(Exception):
    """An error response of the binary protocol or the HTTP API."""

    def __init__(self, error):
        super().__init__(f"{error['code']}: {error['message']}")
        self.code = error["code"]
        self.is_retryable = self.code in ("unavailable", "lsn_not_durable", "throttled")


def retry_call(function, timeout_s=SETUP_TIMEOUT_S):
    """Repeats `function` after retryable errors and lost connections."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            return function()
        except (ApiError, OSError) as error:
            if not getattr(error, "is_retryable", True) or time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def get_outcome(function, *arguments, **keywords):
    """Returns "success", the code of an error response, or the type of a socket error."""
    try:
        function(*arguments, **keywords)
    except ApiError as error:
        return error.code
    except OSError as error:
        return type(error).__name__
    return "success"


def encode_varint(value):
    output = bytearray()
    while value >= 128:
        output.append(value & 127 | 128)
        value >>= 7
    return bytes([*output, value])


def encode_write(page, content):
    header = encode_varint(page) + b"\1" + encode_varint(0) + encode_varint(len(content))
    return header + content


def encode_random_writes(pages, length):
    return b"".join(encode_write(page, os.urandom(length)) for page in pages)


def encode_frame(kind, request_id, payload):
    return struct.pack("<IIQ", len(payload), kind, request_id) + payload


class Connection:
    """A connection after its handshake."""

    def __init__(self, port, token, timeout_s=SETUP_TIMEOUT_S):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        hello = json.dumps({"version": 1, "token": token}).encode()
        self.socket.sendall(b"\x89PGS" + encode_frame(HELLO, 0, hello))
        self.receive_result()

    def receive_bytes(self, length):
        content = bytearray()
        while len(content) < length:
            if not (chunk := self.socket.recv(length - len(content))):
                raise ConnectionError("the node closed the connection")
            content += chunk
        return bytes(content)

    def receive_result(self):
        length, kind, _ = struct.unpack("<IIQ", self.receive_bytes(16))
        payload = self.receive_bytes(length)
        if kind == ERROR:
            raise ApiError(json.loads(payload))
        return payload

    def send_requests(self, kind, payloads):
        frames = (encode_frame(kind, index, payload) for index, payload in enumerate(payloads, 1))
        self.socket.sendall(b"".join(frames))

    def call(self, kind, payload):
        self.send_requests(kind, [payload])
        return self.receive_result()


class DatabaseClient:
    """One database on one server. It retries each request for `timeout_s`, and follows no move."""

    def __init__(self, port, token, database_id):
        self.port, self.token, self.id = port, token, database_id
        self.encoded_id = bytes.fromhex(database_id)[::-1]
        self.timeout_s, self.connection = SETUP_TIMEOUT_S, None
        self.epoch = self.lsn = 0

    def call(self, kind, payload, commit_parts=()):
        def send_attempt():
            connection = self.connection or Connection(self.port, self.token, self.timeout_s)
            self.connection = None
            connection.socket.settimeout(self.timeout_s)
            for part in commit_parts:
                connection.send_requests(COMMIT_PART, [self.encoded_id + part])
            result = connection.call(kind, payload)
            self.connection = connection
            return result

        return retry_call(send_attempt, self.timeout_s)

    def open_writer(self):
        result = self.call(OPEN_WRITER, self.encoded_id + os.urandom(16))
        self.epoch, self.lsn = struct.unpack("<QQ", result)

    def commit_records(self, page_count, records, parts=()):
        lsn = self.lsn + 1
        header = struct.pack("<QQQQII", self.epoch, self.lsn, lsn, page_count, len(parts), 0)
        self.call(COMMIT, self.encoded_id + header + records, parts)
        self.lsn = lsn

    def commit_content(self, content):
        """Writes `content` to the start of the only page."""
        self.commit_records(1, encode_write(0, content))

    def encode_read(self, lsn, pages):
        fields = lsn, NO_HINT, READ_TIMEOUT_MS, len(pages), *pages
        return self.encoded_id + struct.pack(f"<QQII{len(pages)}Q", *fields)

    def read_pages(self, lsn, pages):
        return self.call(READ_PAGES, self.encode_read(lsn, pages))[16:]

    def read_replica_pages(self, lsn, pages):
        self.call(READ_REPLICA_PAGES, bytes(16) + self.encode_read(lsn, pages))

    def get_status(self):
        return json.loads(self.call(GET_STATUS, self.encoded_id))

    def send_control(self, **message):
        return json.loads(self.call(SERVER_CONTROL, self.encoded_id + json.dumps(message).encode()))
