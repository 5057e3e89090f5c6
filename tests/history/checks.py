"""Checks a record against docs/guarantees.md. Each exemption quotes the sentence that allows it."""

import bisect
import dataclasses
import itertools
import zlib
from collections.abc import Callable, Iterator

from faults import checks, udp_checks
from faults.history import History, Outage, Session
from history.record import INCARNATION_FACTOR, Fault, Record, ServiceRecord

# The default of the gateway's `timeouts.connect_ms`, less a margin.
CONNECT_TIMEOUT_S = 9.5
# A read that is under way when a fault begins can miss a move's target.
VIEW_MARGIN_S = 1
CONTROL_FAULTS = ("kill_leader", "pause_leader", "isolate_leader", "kill_control", "kill_agent")
NON_STALLING_FAULTS = (*CONTROL_FAULTS, "isolate_control", "pause_agent", "change_port_owner")

Check = Callable[[Record, ServiceRecord], Iterator[str]]


def list_losses(record: Record, service: ServiceRecord) -> list[tuple[int, Fault | None]]:
    """Return each generation that has ended, and the fault that allows that.

    P7: "A host that is cut off from control and all gateways cannot be told from a dead one."
    P2: "A target that is lost after it has restored the state also causes one [a takeover]."
    """
    losses = []
    for generation in sorted({view.route.generation for view in service.views})[:-1]:
        views = [view for view in service.views if view.route.generation == generation]
        end_time = min(it.end_time for it in service.views if it.route.generation > generation)
        causes = (
            fault
            for fault in record.faults
            if not service.is_replicated and fault.start_time < end_time <= fault.recovery_time
            if service.history.service_name in fault.lost_services
            or any(
                set(view.hosts) & set(fault.lost_hosts)
                for view in views
                if view is views[-1] or view.end_time > fault.start_time - VIEW_MARGIN_S
            )
        )
        losses.append((generation, next(causes, None)))
    return losses


def build_history(record: Record, service: ServiceRecord) -> History:
    """Return a history without takeovers, whose outages are the intervals that allow a reset.

    P4: "A gateway's crash costs only its own connections."
    P2: "A takeover resets the service's connections and loses its state."
    """
    outages = [
        Outage(ip, it.start_time, it.end_time, is_evacuation_source=it.is_evacuation_source)
        for it in record.crashes
        for ip in it.ips
    ]
    ips = {session.gateway for session in service.history.sessions}
    for _, fault in list_losses(record, service):
        outages += [Outage(ip, fault.start_time, fault.recovery_time) for ip in ips if fault]
    routes = service.history.routes[:1]
    return dataclasses.replace(service.history, gateway_outages=outages, routes=routes)


def run_assertions(check: Callable[[History], None], history: History) -> Iterator[str]:
    try:
        check(history)
    except (AssertionError, IndexError, ValueError) as error:
        yield f"{check.__name__}: {error}"[:400]


def get_total(reply: bytes) -> int:
    return int(reply.split(b" ", 3)[2])


def check_state_losses(record: Record, service: ServiceRecord) -> Iterator[str]:
    """P7, P9, P10: only the loss of an unreplicated service's instance costs its state."""
    losses = list_losses(record, service)
    yield from (f"generation {it} was lost without a cause" for it, fault in losses if not fault)
    if service.is_image:
        replies = (it for session in service.history.sessions for it in session.received)
        start_count = len({get_total(it.data) // INCARNATION_FACTOR for it in replies})
        if start_count > len(losses) + 1:
            yield f"{start_count} starts of the program answered in {len(losses) + 1} generations"


def check_stream_bytes(record: Record, service: ServiceRecord) -> Iterator[str]:
    """P1, P2, P10, P11: each reply is exact, and shows intact memory and files."""
    for session in [] if service.is_udp else service.history.sessions:
        history = dataclasses.replace(service.history, sessions=[session])
        yield from run_assertions(checks.check_replies, history)


def is_refusal_allowed(record: Record, session: Session) -> bool:
    """P7: "A new client whose gateway cannot reach the holder is refused after `connect_ms`."."""
    has_timed_out = session.end_time - session.start_time > CONNECT_TIMEOUT_S
    is_disturbed = has_stalling_fault(record, session.start_time, session.end_time)
    return not session.received and has_timed_out and is_disturbed


def check_stream_ends(record: Record, service: ServiceRecord) -> Iterator[str]:
    """P2, P4, P7, P9, P11: a stream completes, or is reset for a stated cause."""
    history = build_history(record, service)
    for it in [] if service.is_udp else history.sessions:
        is_allowed = checks.is_reset_allowed(history, it, []) or is_refusal_allowed(record, it)
        if it.end != "completed" and not (it.end == "reset" and is_allowed):
            interval = f"{it.start_time:.1f} to {it.end_time:.1f}"
            yield f"{it.name} ({interval}, {len(it.received)} received) is {it.end}: {it.error}"


def check_counter(record: Record, service: ServiceRecord) -> Iterator[str]:
    """P1, P9, P10: all replies come from one linearizable counter. An image's spans takeovers."""
    if not service.is_image and list_losses(record, service):
        return
    history = build_history(record, service)
    if service.is_udp:
        history.sessions = list(map(select_answered_datagrams, history.sessions))
    yield from run_assertions(checks.check_counter_order, history)


def select_answered_datagrams(session: Session) -> Session:
    requests = {request.data: request for request in session.sent}
    sent = [requests[reply.data.split(b" ", 5)[5]] for reply in session.received]
    return dataclasses.replace(session, sent=sent)


def accept_overtaking_datagrams(record: Record) -> None:
    """Put the datagrams that were sent during an evacuation in the order of their replies.

    docs/udp.md: "When the address moves, one may overtake another."
    """
    sessions = [it for service in record.services.values() for it in service.history.sessions]
    for session, (start_time, end_time) in itertools.product(sessions, record.evacuations):
        if session.kind == "udp" and session.start_time < end_time:
            ranks = {it.data.split(b" ", 5)[5]: rank for rank, it in enumerate(session.received)}
            indexes = [
                index
                for index, request in enumerate(session.sent)
                if start_time < request.time < end_time and request.data in ranks
            ]
            requests = sorted((session.sent[it] for it in indexes), key=lambda it: ranks[it.data])
            for index, request in zip(indexes, requests, strict=True):
                record.add_count("reordered datagrams", session.sent[index] != request)
                session.sent[index] = request


def check_udp_flows(record: Record, service: ServiceRecord) -> Iterator[str]:
    """P2: a flow's datagrams arrive once and in order, and only a crash or takeover loses any."""
    history = build_history(record, service)
    for session in history.sessions if service.is_udp else []:
        check = check_image_flow if service.is_image else udp_checks.check_flows
        for error in run_assertions(check, dataclasses.replace(history, sessions=[session])):
            yield f"{error} (session start {session.start_time:.1f})"


def check_image_flow(history: History) -> None:
    """docs/udp.md: after a gateway's crash, "an unmodified server sees the same player"."""
    [session] = history.sessions
    assert session.end == "completed", f"{session.name} is {session.end}"
    indexes = {request.data: index for index, request in enumerate(session.sent)}
    sequence, index, reply_time = 0, -1, session.start_time
    for reply in session.received:
        fields = reply.data.split(b" ", 5)
        step, sequence_step = indexes.get(fields[5], -1) - index, int(fields[0]) - sequence
        is_exact = fields[3].decode() == history.service_name and 0 < step >= sequence_step
        is_gap_allowed = udp_checks.list_outages(history, session, reply_time, reply.time)
        assert is_exact and (step == sequence_step == 1 or is_gap_allowed), (  # noqa: PT018
            f"{session.name} received {reply.data!r} at {reply.time:.1f} after {index=} {sequence=}"
        )
        sequence, index, reply_time = int(fields[0]), index + step, reply.time


def check_instances(record: Record, service: ServiceRecord) -> Iterator[str]:
    """P1, P2: what the instances recorded.

    P9 exempts replicated services: "A deposed holder may handle input that the replica handles
    again".
    """
    if service.history.events and not service.is_replicated:
        for check in udp_checks.UDP_INSTANCE_CHECKS if service.is_udp else checks.INSTANCE_CHECKS:
            yield from run_assertions(check, service.history)


def check_control_reads(record: Record, service: ServiceRecord) -> Iterator[str]:
    """P3: a read on any node sees each earlier acknowledged write, and each earlier read."""
    views = sorted(service.views, key=lambda view: view.end_time)
    end_times = [view.end_time for view in views]
    max_versions = [0, *itertools.accumulate((view.route.version for view in views), max)]
    for view in views:
        min_label = bisect.bisect(service.label_times, view.start_time)
        min_version = max_versions[bisect.bisect_left(end_times, view.start_time)]
        if view.label < min_label or view.route.version < min_version:
            yield f"{view} is older than label {min_label} or version {min_version}"


def check_outbound_bytes(record: Record, service: ServiceRecord) -> Iterator[str]:
    """P2: each side of an outbound connection receives a prefix of what the other sent."""
    for it in record.outbound_connections:
        length, crc32 = 0, 0
        for sequence, line in enumerate(it.lines, 1):
            if it.service_name != service.history.service_name:
                break
            crc32 = zlib.crc32(it.output[length : line.read_length], crc32)
            length = line.read_length
            expected = (sequence, line.arrived_crc32, crc32)
            if (line.sequence, line.sent_crc32, line.read_crc32) != expected:
                yield f"{it.name} has {line}, expected {expected}"
                break


def check_outbound_ends(record: Record, service: ServiceRecord) -> Iterator[str]:
    """P2, P4, P11: only a gateway's crash or a takeover resets an outbound connection.

    A crashed gateway's kernel closes its sockets, so its destination may see a clean end. The
    program never may.
    """
    name = service.history.service_name
    connections = [it for it in record.outbound_connections if it.service_name == name]
    program_ends = {it.previous_name: it.previous_end for it in connections}
    losses = [(it.start_time, it.recovery_time) for _, it in list_losses(record, service) if it]
    for it in connections:
        crashes = [(c.start_time, c.end_time) for c in record.crashes if it.peer_ip in c.ips]
        has_crash, has_loss = (
            any(start < it.end_time + 1 and it.start_time < end for start, end in intervals)
            for intervals in (crashes, losses)
        )
        allowed = {"completed", "open", *(["reset"] if has_crash or has_loss else [])}
        program_end = program_ends.get(it.name, "open")
        if program_end not in allowed or it.end not in allowed | {has_crash and "truncated"}:
            interval = f"{it.start_time:.1f} to {it.end_time:.1f}, from {it.peer_ip}"
            yield f"{it.name} ({interval}) is {it.end}, and for the program {program_end}"


def check_outbound_fence(record: Record, service: ServiceRecord) -> Iterator[str]:
    """P1: what a replaced program sends after its successor has answered reaches no destination."""
    first_reply_times: dict[int, float] = {}
    for session in service.history.sessions if service.is_image else []:
        for reply in session.received:
            incarnation = get_total(reply.data) // INCARNATION_FACTOR
            first_reply_times[incarnation] = min(
                reply.time, first_reply_times.get(incarnation, reply.time)
            )
    for it in record.outbound_connections:
        if it.service_name == service.history.service_name and it.lines:
            for incarnation, reply_time in first_reply_times.items():
                if incarnation > it.incarnation and it.lines[-1].send_time > reply_time:
                    yield f"{it.name} delivered {it.lines[-1]} after the reply at {reply_time:.1f}"


SERVICE_CHECKS: tuple[Check, ...] = (
    check_state_losses,
    check_stream_bytes,
    check_stream_ends,
    check_counter,
    check_udp_flows,
    check_instances,
    check_control_reads,
    check_outbound_bytes,
    check_outbound_ends,
    check_outbound_fence,
)


def check_port_owners(record: Record) -> Iterator[str]:
    """P1: a UDP client stays out of its port's next owner."""
    for name, owners in record.port_owners.items():
        if foreign := set(owners) - {name.partition("/")[0]}:
            yield f"the client {name} was answered by {foreign}"


def list_violations(record: Record) -> list[str]:
    violations = [*record.failures, *check_port_owners(record)]
    for (name, service), check in itertools.product(record.services.items(), SERVICE_CHECKS):
        violations += [f"{check.__name__} of {name}: {it}" for it in check(record, service)]
    return violations


def has_stalling_fault(record: Record, start_time: float, end_time: float) -> bool:
    """P5: "A holder or gateway that is itself paused or cut off stalls its connections"."""
    return any(
        fault.start_time < end_time and start_time < fault.recovery_time
        for fault in record.faults
        if fault.name not in (*NON_STALLING_FAULTS, "upgrade_gateways", "evacuate_gateway")
    )


def list_unexplained_stalls(record: Record) -> list[float]:
    """Return the longest such stall of each stream. They depend on the machine's load."""
    stalls = (
        [
            reply.time - request.time
            for request, reply in zip(session.sent, session.list_replies(), strict=False)
            if reply.time - request.time > checks.MAX_STALL_S
            and not has_stalling_fault(record, request.time, reply.time)
        ]
        for service in record.services.values()
        for session in service.history.sessions
        if session.kind not in ("udp", "small_buffer")
    )
    return [max(durations) for durations in stalls if durations]
