"""A blocking client for the binary protocol of docs/reference/protocol.md."""

import json
import os
import socket
import struct
import time
from collections.abc import Callable, Sequence
from typing import Any

HELLO, READ_PAGES, OPEN_WRITER, COMMIT_PART, COMMIT, GET_STATUS, SERVER_CONTROL, ERROR = 1, 3, 4, 5, 6, 7, 8, 128


class ProtocolError(Exception):
    """An Error response."""

    def __init__(self, payload: bytes) -> None:
        error = json.loads(payload)
        super().__init__(f"{error['code']}: {error['message']}")
        self.code = error["code"]
        self.retryable = self.code in ("unavailable", "lsn_not_durable", "throttled")
        self.retry_after_s = (error.get("retry_after_ms") or 10) / 1000


def encode_varint(value: int) -> bytes:
    output = bytearray()
    while value >= 128:
        output.append(value & 127 | 128)
        value >>= 7
    output.append(value)
    return bytes(output)


def encode_write(page: int, offset: int, data: bytes) -> bytes:
    return encode_varint(page) + b"\1" + encode_varint(offset) + encode_varint(len(data)) + data


def encode_frame(kind: int, request_id: int, payload: bytes) -> bytes:
    return struct.pack("<IIQ", len(payload), kind, request_id) + payload


class Connection:
    """A connection after its handshake. `limits` is the Welcome message."""

    def __init__(self, port: int, token: str, timeout_s: float = 60, receive_buffer_bytes: int | None = None) -> None:
        self.socket = socket.socket()
        try:
            if receive_buffer_bytes:
                self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # A reset on close leaves no TIME_WAIT entry.
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.socket.settimeout(timeout_s)
            self.socket.connect(("127.0.0.1", port))
            self.socket.sendall(b"\x89PGS" + encode_frame(HELLO, 0, json.dumps({"version": 1, "token": token}).encode()))
            self.limits = json.loads(self.receive_result())
        except BaseException:
            self.socket.close()
            raise

    def receive_bytes(self, length: int) -> bytes:
        content = bytearray()
        while len(content) < length:
            chunk = self.socket.recv(length - len(content))
            if not chunk:
                raise ConnectionError("the node closed the connection")
            content += chunk
        return bytes(content)

    def receive_frame(self) -> tuple[int, int, bytes]:
        length, kind, request_id = struct.unpack("<IIQ", self.receive_bytes(16))
        return kind, request_id, self.receive_bytes(length)

    def receive_result(self) -> bytes:
        kind, _, payload = self.receive_frame()
        if kind == ERROR:
            raise ProtocolError(payload)
        return payload

    def send_requests(self, kind: int, payloads: Sequence[bytes]) -> None:
        """Sends pipelined frames with request ids from 1."""
        self.socket.sendall(b"".join(encode_frame(kind, request_id, payload) for request_id, payload in enumerate(payloads, 1)))


class DatabaseClient:
    """One database on one server. It retries retryable errors and lost connections for `timeout_s`, and follows no moves."""

    def __init__(self, port: int, token: str, database_id: str, timeout_s: float = 60) -> None:
        self.port, self.token, self.timeout_s = port, token, timeout_s
        self.encoded_id = bytes.fromhex(database_id)[::-1]
        self.connection: Connection | None = None
        self.epoch = self.lsn = 0

    def retry_operation(self, operation: Callable[[Connection], Any]) -> Any:
        deadline = time.monotonic() + self.timeout_s
        while True:
            try:
                self.connection = self.connection or Connection(self.port, self.token, self.timeout_s)
                self.connection.socket.settimeout(max(deadline - time.monotonic(), 0.5))
                return operation(self.connection)
            except ProtocolError as error:
                if not error.retryable or time.monotonic() > deadline:
                    raise
                time.sleep(error.retry_after_s)
            except OSError:
                self.close_connection()
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.01)

    def close_connection(self) -> None:
        if self.connection:
            self.connection.socket.close()
        self.connection = None

    def send_request(self, kind: int, payload: bytes, commit_parts: Sequence[bytes] = ()) -> bytes:
        def send_frames(connection: Connection) -> bytes:
            for part in commit_parts:
                connection.send_requests(COMMIT_PART, [self.encoded_id + part])
            connection.send_requests(kind, [payload])
            return connection.receive_result()

        return self.retry_operation(send_frames)

    def encode_commit(self, previous_lsn: int, lsn: int, page_count: int, records: bytes, part_count: int = 0, is_pipelined: bool = False) -> bytes:
        return self.encoded_id + struct.pack("<QQQQII", self.epoch, previous_lsn, lsn, page_count, part_count, is_pipelined) + records

    def open_writer(self) -> None:
        self.epoch, self.lsn = struct.unpack("<QQ", self.send_request(OPEN_WRITER, self.encoded_id + os.urandom(16)))

    def commit_records(self, page_count: int, records: bytes, parts: Sequence[bytes] = (), lsn_step: int = 1) -> None:
        self.send_request(COMMIT, self.encode_commit(self.lsn, self.lsn + lsn_step, page_count, records, len(parts)), parts)
        self.lsn += lsn_step

    def get_status(self) -> dict[str, Any]:
        return json.loads(self.send_request(GET_STATUS, self.encoded_id))

    def send_control(self, **message: Any) -> Any:
        return json.loads(self.send_request(SERVER_CONTROL, self.encoded_id + json.dumps(message).encode()))
