"""Checks the values that a service passes or returns, and encodes them."""

from collections.abc import Sequence
from struct import error as struct_error
from struct import pack

from ._frames import HEADER, MAX_PAYLOAD_BYTES
from ._types import Payload

MAX_ERROR_CODE = 2**62 - 1  # The largest QUIC variable-length integer.
MAX_DELAY_US = 2**53 - 1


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


def encode_delay(delay_s: float) -> bytes:
    delay_us = delay_s * 1e6
    if not delay_us <= MAX_DELAY_US:
        raise ValueError(f"delay_s {delay_s} is NaN or exceeds {MAX_DELAY_US} microseconds")
    return pack("<Q", round(max(0, delay_us)))
