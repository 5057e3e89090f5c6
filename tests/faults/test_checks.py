"""Each check accepts a valid history, and rejects one with the violation that it is for."""

import zlib
from collections.abc import Callable
from typing import Any

import pytest

from faults import checks
from faults.history import QUIC_KINDS, Event, History, Outage, RouteVersion, Session, TimedMessage
from faults.ownership import Assignment, Endpoint, Probe, check_single_owner

Check = Callable[[History], None]
ALL_CHECKS = (*checks.CLIENT_CHECKS, *checks.INSTANCE_CHECKS)


def build_history() -> History:
    """Return one session with a move between its two requests. Event N has the time N."""
    session = Session("a/1", "tcp", "gateway-1", 0, end="completed", end_time=8)
    history = History("a", [session], routes=[RouteVersion(1, 1, 1), RouteVersion(2, 1, 2)])
    running_crc32 = 0
    for number, request in enumerate([b"a/1 first", b"a/1 last"], 1):
        running_crc32 = zlib.crc32(request, running_crc32)
        reply = b"%d %08x %d a %d %b" % (number, running_crc32, number, number, request)
        session.sent.append(TimedMessage(len(history.events) + 0.5, request))
        for kind, data in [("activate", b""), ("input", request), ("output", reply), ("stop", b"")]:
            time, crc32 = len(history.events), zlib.crc32(data)
            history.events.append(Event(kind, time, number, 1, number, ["a/1"], crc32, number))
        session.received.append(TimedMessage(len(history.events), reply))
    return history


FIRST_REPLY, LAST_REPLY = build_history().sessions[0].received
FOREIGN_REPLY = TimedMessage(3, FIRST_REPLY.data.replace(b" a ", b" b "))
SWAPPED_REPLIES = [TimedMessage(4, LAST_REPLY.data), TimedMessage(8, FIRST_REPLY.data)]

# A name, and then the check, the list of the history, the index in it and the changed fields.
VIOLATIONS: dict[str, tuple[Check, str, int, dict[str, Any]]] = {
    "lost reply": (checks.check_replies, "sessions", 0, {"received": [LAST_REPLY]}),
    "repeated reply": (checks.check_replies, "sessions", 0, {"received": [FIRST_REPLY] * 2}),
    "foreign reply": (checks.check_replies, "sessions", 0, {"received": [FOREIGN_REPLY]}),
    "unrequested reply": (checks.check_replies, "sessions", 0, {"sent": []}),
    "foreign input": (checks.check_input_origin, "events", 1, {"sessions": ["b/1"]}),
    "input before activation": (checks.check_active_intervals, "events", 4, {"kind": "restore"}),
    "input after stop": (checks.check_active_intervals, "events", 5, {"pid": 1}),
    "two holders": (checks.check_single_holder, "events", 6, {"pid": 1, "epoch": 1}),
    "two generations": (checks.check_fencing, "events", 5, {"generation": 2}),
    "fenced input": (checks.check_fencing, "events", 4, {"generation": 2}),
    "repeated total": (checks.check_counter_order, "sessions", 0, {"received": [LAST_REPLY] * 2}),
    "decreasing total": (checks.check_counter_order, "sessions", 0, {"received": SWAPPED_REPLIES}),
    "lost state": (checks.check_state_lineage, "events", 5, {"total": 1}),
    "altered input": (checks.check_delivery, "events", 1, {"crc32": 0}),
    "lost tail": (checks.check_delivery, "sessions", 0, {"received": [FIRST_REPLY]}),
    "gap": (checks.check_delivery, "sessions", 0, {"received": [LAST_REPLY], "end": "reset"}),
    "needless reset": (checks.check_session_ends, "sessions", 0, {"end": "reset"}),
    "truncation": (checks.check_session_ends, "sessions", 0, {"end": "truncated"}),
    "hang": (checks.check_session_ends, "sessions", 0, {"end": "open"}),
}


@pytest.mark.parametrize("check", ALL_CHECKS)
def test_valid_history_is_accepted(check: Check) -> None:
    check(build_history())


@pytest.mark.parametrize("violation", VIOLATIONS)
def test_violation_is_rejected(violation: str) -> None:
    check, list_name, index, changes = VIOLATIONS[violation]
    history = build_history()
    vars(getattr(history, list_name)[index]).update(changes)
    with pytest.raises(AssertionError):
        check(history)


@pytest.mark.parametrize(
    ("check", "route"),
    [
        (checks.check_route_order, RouteVersion(1, 1, 2)),
        (checks.check_route_order, RouteVersion(3, 1, 1)),
        (checks.check_takeover_cause, RouteVersion(3, 2, 3)),
    ],
)
def test_wrong_route_is_rejected(check: Check, route: RouteVersion) -> None:
    history = build_history()
    history.routes.append(route)
    with pytest.raises(AssertionError):
        check(history)


def test_gateway_crash_permits_only_resets_of_its_own_open_sessions() -> None:
    history = build_history()
    history.sessions[0].end = "reset"
    history.gateway_outages = [Outage("gateway-2", 1, 2), Outage("gateway-1", 9, 10)]
    history.gateway_outages.append(Outage("gateway-1", 1, 2, QUIC_KINDS))
    with pytest.raises(AssertionError):
        checks.check_session_ends(history)
    history.gateway_outages.append(Outage("gateway-1", 1, 2))
    checks.check_session_ends(history)
    history.sessions[0].end = "truncated"
    with pytest.raises(AssertionError):
        checks.check_session_ends(history)


def test_drain_must_deliver_earlier_output_and_status_1012() -> None:
    history = build_history()
    session = history.sessions[0]
    session.end, session.received = "reset", [FIRST_REPLY]
    checks.check_paced_drain(history, Outage("gateway-1", 5, 9))
    with pytest.raises(AssertionError, match="lost pending output"):
        checks.check_paced_drain(history, Outage("gateway-1", 7, 9))
    session.kind, session.error = "ws", "ConnectionResetError"
    with pytest.raises(AssertionError, match="ConnectionResetError"):
        checks.check_paced_drain(history, Outage("gateway-1", 5, 9))


def test_long_stall_is_rejected() -> None:
    history = build_history()
    with pytest.raises(AssertionError):
        checks.check_stall(history)
    history.sessions[0].sent = [TimedMessage(3, b""), TimedMessage(7, b"")]
    checks.check_stall(history)


@pytest.mark.parametrize(
    "probe",
    [
        pytest.param(Probe("gateway-1", 1, 2, "c"), id="never an owner"),
        pytest.param(Probe("gateway-1", 3, 4, "b"), id="future owner"),
        pytest.param(Probe("gateway-1", 8, 9, "a"), id="former owner"),
    ],
)
def test_misrouted_client_is_rejected(probe: Probe) -> None:
    probes = [Probe("gateway-2", 6, 7, "b"), Probe("gateway-1", 6.5, 9, "a")]
    endpoint = Endpoint("tcp", 1, [""], [Assignment(0, "a"), Assignment(5, "b")], probes)
    check_single_owner(endpoint)
    probes[1] = probe
    with pytest.raises(AssertionError):
        check_single_owner(endpoint)
