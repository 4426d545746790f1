"""Support for the checks of tokens, limits, TLS and operator interfaces."""

import os
import struct
from collections.abc import Sequence

from protocol import NO_HINT

IS_FAULT_ENABLED = os.environ.get("NO_FAULT") != "1"
PING, CONTROLLER_CONTROL, STREAM_PART = 2, 9, 10


def encode_id(database_id: str) -> bytes:
    return bytes.fromhex(database_id)[::-1]


def encode_read(database_id: str, lsn: int, pages: Sequence[int], timeout_ms: int = 0) -> bytes:
    return encode_id(database_id) + struct.pack(f"<QQII{len(pages)}Q", lsn, NO_HINT, timeout_ms, len(pages), *pages)
