"""Checks the values that a service passes or returns, and encodes them."""

import json
import re
from collections.abc import Mapping, Sequence
from struct import error as struct_error
from struct import pack

from ._frames import HEADER, MAX_PAYLOAD_BYTES
from ._types import Headers, Payload

MAX_ERROR_CODE = 2**62 - 1  # The largest QUIC variable-length integer.
MAX_CONTROL_PAYLOAD_BYTES = 125
MAX_DELAY_US = 2**53 - 1
# RFC 9110, sections 5.1 and 5.5.
HEADER_NAME_PATTERN = re.compile(r"[-!#$%&'*+.^_`|~0-9A-Za-z]+")
HEADER_VALUE_PATTERN = re.compile(r"[\t\x20-\x7e\x80-\xff]*")


def encode_frame(frame_type: int, frame_id: int, payload: Payload = b"") -> bytes:
    if type(payload) is not bytes:
        payload = encode_payload(payload)
    if (length := len(payload)) > MAX_PAYLOAD_BYTES:
        raise ValueError(f"payload length {length} exceeds {MAX_PAYLOAD_BYTES}")
    try:
        return HEADER.pack(length, frame_type, frame_id) + payload
    except struct_error:
        raise ValueError(f"id or key {frame_id!r} is not an unsigned 64-bit integer") from None


def encode_payload(payload: Payload) -> bytes:
    """Return text as UTF-8, or a copy of a buffer's bytes in C order."""
    if isinstance(payload, str):
        return payload.encode()
    if type(payload) is bytes:
        return payload
    try:
        view = memoryview(payload)
    except TypeError:
        raise TypeError(
            f"payload must be a str or a bytes-like object, not {type(payload).__name__}"
        ) from None
    with view:
        if view.format.lstrip("@=<>!") == "O":
            raise TypeError("payload is an array of object pointers")
        return view.tobytes()


def encode_ids(ids: Sequence[int]) -> bytes:
    try:
        return pack(f"<{len(ids)}Q", *ids)
    except struct_error:
        raise ValueError(f"{ids!r:.200} are not all unsigned 64-bit integers") from None


def encode_error_code(code: int) -> bytes:
    if not 0 <= code <= MAX_ERROR_CODE:
        raise ValueError(f"code {code} is outside 0 to {MAX_ERROR_CODE}")
    return encode_ids([code])


def encode_close_status(code: int, reason: str) -> bytes:
    """Accept the codes that RFC 6455, section 7.4, and its registry allow in a Close frame."""
    if not (1000 <= code <= 1003 or 1007 <= code <= 1014 or 3000 <= code <= 4999):
        raise ValueError(f"code {code} is outside 1000 to 1003, 1007 to 1014 and 3000 to 4999")
    if not isinstance(reason, str):
        raise TypeError(f"reason must be a str, not {type(reason).__name__}")
    return pack("<H", code) + reason.encode()


def encode_control_payload(payload: Payload) -> bytes:
    if len(data := encode_payload(payload)) > MAX_CONTROL_PAYLOAD_BYTES:
        raise ValueError(f"payload length {len(data)} exceeds {MAX_CONTROL_PAYLOAD_BYTES}")
    return data


def encode_delay(delay_s: float) -> bytes:
    delay_us = delay_s * 1e6
    if not delay_us <= MAX_DELAY_US:
        raise ValueError(f"delay_s {delay_s} is NaN or exceeds {MAX_DELAY_US} microseconds")
    return pack("<Q", round(max(0, delay_us)))


def check_status(status: int) -> int:
    if not isinstance(status, int) or not 200 <= status <= 999:
        raise ValueError(f"status {status!r} is not an integer from 200 to 999")
    return status


def encode_response_head(status: int, headers: Headers, subprotocol: str | None = None) -> bytes:
    items = list(headers.items() if isinstance(headers, Mapping) else headers)
    if any(isinstance(item, str | bytes) for item in items):
        raise TypeError("headers must be a mapping, or pairs of a name and a value")
    if subprotocol is not None:
        items.append(("Sec-WebSocket-Protocol", subprotocol))
    pairs = [
        (
            check_header_text(name, HEADER_NAME_PATTERN),
            check_header_text(value, HEADER_VALUE_PATTERN),
        )
        for name, value in items
    ]
    head = json.dumps({"status": status, "headers": pairs}).encode()
    return pack("<I", len(head)) + head


def check_header_text(value: str | bytes, pattern: re.Pattern[str]) -> str:
    text = value.decode("latin-1") if isinstance(value, bytes) else value
    if not isinstance(text, str) or not pattern.fullmatch(text):
        raise ValueError(f"header name or value {value!r:.200} is not text of {pattern.pattern}")
    return text
