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
from faults.history import History, Outage, Session


def check_flows(history: History) -> None:
    """P1, P2: a flow answers consecutive datagrams. Only a takeover or a crash begins another.

    P11: a flow that has moved continues after a crash of the evacuation's source, without the
    datagrams that the source had to forward. It loses no reply, and nothing else.
    """
    for session in history.sessions:
        assert session.end == "completed", f"{session.name} is {session.end}"
        indexes = {request.data: index for index, request in enumerate(session.sent)}
        sequence, crc32, index, pid, reply_time = 0, 0, -1, b"", session.start_time
        for reply in session.received:
            fields = reply.data.split(b" ", 5)
            next_index = indexes.get(fields[5], -1)
            assert next_index > index, f"{session.name} received {reply.data!r} after {index=}"
            outages = list_outages(history, session, reply_time, reply.time)
            is_gap_allowed = any(outage.is_evacuation_source for outage in outages)
            if int(fields[0]) != sequence + 1 or (next_index != index + 1 and not is_gap_allowed):
                is_takeover = history.has_takeover() and fields[4] != pid
                assert is_takeover or outages, (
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


def list_outages(
    history: History, session: Session, start_time: float, end_time: float
) -> list[Outage]:
    """Return the outages of the gateway of `session` that overlap the interval."""
    return [
        outage
        for outage in history.gateway_outages
        if outage.gateway == session.gateway
        and start_time < outage.end_time
        and outage.start_time < end_time
    ]


UDP_CLIENT_CHECKS = (check_flows, check_takeover_cause, check_route_order)
UDP_INSTANCE_CHECKS = (
    check_input_origin,
    check_active_intervals,
    check_single_holder,
    check_state_lineage,
    check_datagram_delivery,
)
