"""Checks a history against the promises of docs/guarantees.md."""

import itertools
import zlib
from collections import defaultdict

from faults.history import (
    SERVICE_RESTART_ERROR,
    WEBSOCKET_KINDS,
    Event,
    History,
    Outage,
    Session,
    TimedMessage,
)

MAX_STALL_S = 2


def check_replies(history: History) -> None:
    """P1, P2: each reply is from this service, and covers exactly the requests sent before it."""
    for session in history.sessions:
        replies, crc32 = session.list_replies(), 0
        assert len(replies) <= len(session.sent), f"{session.name} has more replies than requests"
        for sequence, (request, reply) in enumerate(zip(session.sent, replies, strict=False), 1):
            crc32 = zlib.crc32(request.data, crc32)
            fields = reply.data.split(b" ", 5)
            expected = [b"%d" % sequence, b"%08x" % crc32, history.service_name.encode()]
            is_exact = [*fields[:2], *fields[3:4], *fields[5:]] == [*expected, request.data]
            assert is_exact, f"{session.name} received {reply.data[:80]!r}, expected {expected}"


def check_input_origin(history: History) -> None:
    """P1: instances get input only from this service's clients."""
    foreign = group_events(history, "input").keys() - {session.name for session in history.sessions}
    assert not foreign, f"{history.service_name} received input from {foreign}"


def check_active_intervals(history: History) -> None:
    """P1: service code runs only between its one activation and its stop."""
    transitions, start_ticks = defaultdict[int, list[str]](list), dict[int, int]()
    for event in history.select_events("start", "activate", "stop", "input", "output"):
        if event.kind == "start":
            # A new sidecar may have the pid of an earlier one.
            if start_ticks.get(event.pid, event.start_ticks) != event.start_ticks:
                transitions[event.pid].clear()
            start_ticks[event.pid] = event.start_ticks
        elif event.kind in ("activate", "stop"):
            transitions[event.pid].append(event.kind)
        else:
            assert transitions[event.pid] == ["activate"], f"{event} after {transitions[event.pid]}"


def check_single_holder(history: History) -> None:
    """P1: within a generation, no instance runs after a later one has activated."""
    holders: dict[int, Event] = {}
    for event in history.select_events("activate", "input", "output"):
        holder = holders.get(event.generation, event)
        assert event.pid == holder.pid or event.epoch > holder.epoch, f"{event} after {holder}"
        holders[event.generation] = event


def check_fencing(history: History) -> None:
    """P1: a request sent after a generation has started never reaches an older generation."""
    inputs, activations = group_events(history, "input"), history.select_events("activate")
    for session in history.sessions:
        generations = {event.generation for event in inputs[session.name]}
        assert len(generations) <= 1, f"{session.name} reached generations {generations}"
        for request, event in zip(session.sent, inputs[session.name], strict=False):
            for activation in activations:
                is_fenced = activation.generation > event.generation
                assert not is_fenced or request.time < activation.time, f"{event} is fenced"


def check_state_lineage(history: History) -> None:
    """P2: within a generation, no move loses or repeats a change of the service's state."""
    totals = defaultdict[int, int](int)
    for event in history.select_events("input"):
        totals[event.generation] += 1
        assert event.total == totals[event.generation], f"{event}, expected total {totals}"


def check_delivery(history: History) -> None:
    """P2: each side received a prefix of what the other sent, and all of it unless reset."""
    inputs, outputs = group_events(history, "input"), group_events(history, "output")
    for session in history.sessions:
        service_input = [event.crc32 for event in inputs[session.name]]
        service_output = [event.crc32 for event in outputs[session.name]]
        for receiver, sent, received in [
            ("service", compute_checksums(session.sent), service_input),
            ("client", service_output, compute_checksums(session.received)),
        ]:
            expected = sent if session.end == "completed" else sent[: len(received)]
            assert received == expected, f"the {receiver} of {session.name} got altered messages"


def check_session_ends(history: History) -> None:
    """P2, P4: a session completes, or is reset by a takeover or by its gateway's crash."""
    inputs = group_events(history, "input")
    for session in history.sessions:
        is_valid = session.end == "completed" or (
            session.end == "reset" and is_reset_allowed(history, session, inputs[session.name])
        )
        assert is_valid, f"{session.name} is {session.end}: {session.error}"


def check_takeover_cause(history: History) -> None:
    """A fault that leaves the holder reachable does not cost the service its state."""
    assert history.is_takeover_allowed or not history.has_takeover(), (
        f"unexpected takeover of {history.service_name}: {history.routes}"
    )


def check_route_order(history: History) -> None:
    """P3: no read is older than an earlier read or acknowledged write."""
    for earlier, later in itertools.pairwise(history.routes):
        is_ordered = all(old <= new for old, new in zip(earlier, later, strict=True))
        assert is_ordered, f"{later} was read after {earlier}"


def check_counter_order(history: History) -> None:
    """P1, P7: without a takeover, the totals in all replies come from one linearizable counter."""
    if history.has_takeover():
        return
    observations = [
        (message.time, message is reply, int(reply.data.split(b" ", 3)[2]))
        for session in history.sessions
        for request, reply in zip(session.sent, session.list_replies(), strict=False)
        for message in (request, reply)
    ]
    totals = [total for _, is_received, total in observations if is_received]
    assert len(totals) == len(set(totals)), f"{history.service_name} repeated a total"
    max_total = 0
    for _, is_received, total in sorted(observations):
        if is_received:
            max_total = max(max_total, total)
        else:
            assert total > max_total, f"{history.service_name} counted {total} after {max_total}"


def check_stall(history: History) -> None:
    """P5, P8: with the data path intact, the p99 latency is below `MAX_STALL_S`."""
    latencies = sorted(history.list_latencies())
    p99_s = latencies[len(latencies) * 99 // 100]
    assert p99_s < MAX_STALL_S, f"{history.service_name} has a p99 latency of {p99_s:.2f} s"


def check_paced_drain(history: History, drain: Outage) -> None:
    """A drained session gets the output from before `drain`, and a WebSocket then status 1012."""
    outputs = group_events(history, "output")
    for session in history.sessions:
        is_established = session.received and session.received[0].time < drain.start_time
        if session.gateway == drain.gateway and is_established and session.end != "completed":
            output_count = sum(event.time < drain.start_time for event in outputs[session.name])
            assert len(session.received) >= output_count, f"{session.name} lost pending output"
            if session.kind in WEBSOCKET_KINDS:
                assert SERVICE_RESTART_ERROR in session.error, f"{session.name}: {session.error}"


CLIENT_CHECKS = (
    check_replies,
    check_counter_order,
    check_takeover_cause,
    check_session_ends,
    check_route_order,
)
INSTANCE_CHECKS = (
    check_input_origin,
    check_active_intervals,
    check_single_holder,
    check_fencing,
    check_state_lineage,
    check_delivery,
)


def is_reset_allowed(history: History, session: Session, inputs: list[Event]) -> bool:
    has_gateway_crashed = any(
        outage.gateway == session.gateway
        and (outage.kinds is None or session.kind in outage.kinds)
        and session.start_time < outage.end_time
        and outage.start_time < session.end_time
        for outage in history.gateway_outages
    )
    is_current = any(event.generation == history.routes[-1].generation for event in inputs)
    return has_gateway_crashed or (history.has_takeover() and not is_current)


def group_events(history: History, kind: str) -> defaultdict[str, list[Event]]:
    """Return the events of `kind`, keyed by session name."""
    events = defaultdict[str, list[Event]](list)
    for event in history.select_events(kind):
        for session_name in event.sessions:
            events[session_name].append(event)
    return events


def compute_checksums(messages: list[TimedMessage]) -> list[int]:
    return [zlib.crc32(message.data) for message in messages]
