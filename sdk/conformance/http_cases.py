"""Cases for HTTP requests and upgrades. Their service runs with CONFORMANCE_HTTP=1."""

import json
import struct
from collections.abc import Sequence

from fake_sidecar import FakeSidecar, Frame, build_instruction
from fixtures import (
    CLIENT,
    CLOSE_REASON,
    FAILING_ID,
    REQUEST,
    SLOW_ID,
    STREAM,
    activate_service,
    build_json_event,
    build_snapshot,
    copy_ahead,
)

HTTP_REQUEST = {**CLIENT, **REQUEST, "method": "GET", "subprotocols": ["a", "b"]}
HEADERS = [["Set-Cookie", "a=\xff"], ["__proto__", ""], ["Set-Cookie", "b=2"]]


def build_request(
    stream: int, body: bytes = b"", event: str = "HttpRequest", **fields: str
) -> Frame:
    head = json.dumps(HTTP_REQUEST | fields).encode()
    return Frame(event, stream, struct.pack("<I", len(head)) + head + body)


def build_long_poll(stream: int, *instruction: object) -> Frame:
    return build_request(stream, json.dumps(instruction).encode(), path="/wait")


def expect_response(
    sidecar: FakeSidecar, expected: Frame, status: int, headers: Sequence[object] = ()
) -> None:
    """The payload of `expected` is the body."""
    frame = sidecar.read_frame()
    body_index = 4 + int.from_bytes(frame.payload[:4], "little")
    assert frame._replace(payload=frame.payload[body_index:]) == expected, frame
    assert json.loads(frame.payload[4:body_index]) == {"status": status, "headers": [*headers]}, (
        frame
    )


def check_http_events_reach_their_handlers_in_order(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(
        build_request(5, b"\x00\xff"), build_json_event("HttpClose", 5, CLOSE_REASON)
    )
    sidecar.expect_report("http_request", 5, HTTP_REQUEST, [0, 255])
    sidecar.expect_report("http_close", 5, CLOSE_REASON)
    sidecar.send_frames(
        build_request(SLOW_ID, event="WebSocketUpgrade"), build_json_event("Open", SLOW_ID, STREAM)
    )
    sidecar.expect_report("websocket_upgrade", SLOW_ID, HTTP_REQUEST)
    sidecar.expect_report("open", SLOW_ID, STREAM)


def check_responses_are_encoded(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(
        build_instruction("respond", 5, 401, "é", HEADERS),
        build_instruction("start_response", 6, 999, HEADERS),
        build_instruction("accept_websocket", 7, None, []),
        build_instruction("accept_websocket", 8, "b", HEADERS),
    )
    expect_response(sidecar, Frame("Respond", 5, "é".encode()), 401, HEADERS)
    expect_response(sidecar, Frame("StartResponse", 6), 999, HEADERS)
    expect_response(sidecar, Frame("Respond", 7), 101)
    expect_response(sidecar, Frame("Respond", 8), 101, [*HEADERS, ["Sec-WebSocket-Protocol", "b"]])


def check_invalid_responses_write_no_frame(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    instructions: list[tuple[object, ...]] = [
        *(("respond", 5, status, "", []) for status in [101, 1000, 200.5, "200", None]),
        *(("respond", 5, 200, "", [[name, "a"]]) for name in ["", "a b", "a:", "a\n", None]),
        *(("start_response", 5, 200, [["a", value]]) for value in ["a\r\nb: c", "\0", "😀", None]),
        ("respond", 5, 200, "", ["ab", "cd"]),
        ("respond", 5, 200, {"a": 1}, []),
        ("accept_websocket", 5, "a\r\nb: c", []),
    ]
    for stream, instruction in enumerate(instructions, 100):
        sidecar.send_frames(build_instruction(*instruction, stream=stream))
        assert sidecar.read_frame() == Frame("Reset", stream, bytes(8)), instruction


def check_request_handler_error_gives_status_500(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    for request in [build_request(FAILING_ID), build_long_poll(5, "unknown")]:
        sidecar.send_frames(request, build_instruction("continue"))
        expect_response(sidecar, Frame("Respond", request.id), 500)
        sidecar.expect_frames(Frame("Reset", request.id, bytes(8)))


def check_snapshot_waits_for_a_request_handler_but_returns_a_long_poll(
    sidecar: FakeSidecar,
) -> None:
    activate_service(sidecar)
    copy_ahead(sidecar, {})
    long_poll = build_long_poll(5, "defer", "handler", 0.05, ["set_state", "answered"])
    sidecar.send_frames(
        long_poll,
        build_request(SLOW_ID, event="WebSocketUpgrade"),
        build_instruction("after_snapshot", ["continue"]),
        Frame("Freeze"),
    )
    sidecar.expect_report("websocket_upgrade", SLOW_ID, HTTP_REQUEST)
    sidecar.expect_frames(build_snapshot(b"", [long_poll]))
    sidecar.expect_silence()
    # The wait has ended in the freeze. The handler continues only now, and is then awaited.
    sidecar.send_frames(Frame("Resume"), build_instruction("set_state", "resumed"))
    copy_ahead(sidecar, {})
    sidecar.send_frames(Frame("Freeze"))
    sidecar.expect_frames(build_snapshot(b"answered", []))


def check_long_poll_ends_when_its_client_leaves(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(
        build_long_poll(5, "set_state", "answered"), build_json_event("HttpClose", 5, CLOSE_REASON)
    )
    sidecar.expect_report("http_close", 5, CLOSE_REASON)
    copy_ahead(sidecar, {})
    sidecar.send_frames(build_instruction("continue"), Frame("Freeze"))
    sidecar.expect_frames(build_snapshot(b"", []))
