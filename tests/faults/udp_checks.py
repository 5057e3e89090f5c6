"""Checks a history of UDP clients. UDP has no reset, so a session may span several flows."""

import itertools
import zlib

from faults.checks import (
    check_active_intervals,
    check_input_origin,
    check_route_order,
    check_single_holder,
    check_state_lineage,
    check_takeover_cause,
    compute_checksums,
    group_events,
)
from faults.history import History, Session


def check_flows(history: History) -> None:
    """P1, P2: a flow answers consecutive datagrams. Only a takeover or a crash begins another."""
    for session in history.sessions:
        assert session.end == "completed", f"{session.name} is {session.end}"
        indexes = {request.data: index for index, request in enumerate(session.sent)}
        sequence, crc32, index, pid, reply_time = 0, 0, -1, b"", session.start_time
        for reply in session.received:
            fields = reply.data.split(b" ", 5)
            next_index = indexes.get(fields[5], -1)
            assert next_index > index, f"{session.name} received {reply.data!r} after {index=}"
            if (int(fields[0]), next_index) != (sequence + 1, index + 1):
                is_takeover = history.has_takeover() and fields[4] != pid
                assert is_takeover or has_crashed(history, session, reply_time, reply.time), (
                    f"{session.name} lost its flow or a datagram before {reply.data!r}"
                )
                sequence, crc32 = 0, 0
            sequence, crc32 = sequence + 1, zlib.crc32(fields[5], crc32)
            expected = [b"%d" % sequence, b"%08x" % crc32, history.service_name.encode()]
            assert [*fields[:2], fields[3]] == expected, (
                f"{session.name} received {reply.data!r}, expected {expected}"
            )
            index, pid, reply_time = next_index, fields[4], reply.time


def check_datagram_delivery(history: History) -> None:
    """P1, P2: a datagram reaches one instance at most, in order, and no fenced generation."""
    inputs, activations = group_events(history, "input"), history.select_events("activate")
    for session in history.sessions:
        indexes = {crc32: index for index, crc32 in enumerate(compute_checksums(session.sent))}
        arrivals = sorted(inputs[session.name], key=lambda event: (event.generation, event.total))
        assert all(event.crc32 in indexes for event in arrivals), f"{session.name} was altered"
        for earlier, later in itertools.pairwise(arrivals):
            assert indexes[earlier.crc32] < indexes[later.crc32], f"{later} follows {earlier}"
        for event, activation in itertools.product(arrivals, activations):
            is_fenced = activation.generation > event.generation
            send_time = session.sent[indexes[event.crc32]].time
            assert not is_fenced or send_time < activation.time, f"{event} is fenced"


def has_crashed(history: History, session: Session, start_time: float, end_time: float) -> bool:
    """Return whether the gateway of `session` was down at any time in the interval."""
    return any(
        outage.gateway == session.gateway
        and start_time < outage.end_time
        and outage.start_time < end_time
        for outage in history.gateway_outages
    )


UDP_CLIENT_CHECKS = (check_flows, check_takeover_cause, check_route_order)
UDP_INSTANCE_CHECKS = (
    check_input_origin,
    check_active_intervals,
    check_single_holder,
    check_state_lineage,
    check_datagram_delivery,
)
