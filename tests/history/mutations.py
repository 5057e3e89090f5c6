"""Corrupts a copy of a record in many ways. The check that is named for each must then fail."""

import dataclasses
import pickle
from collections.abc import Callable

from faults.history import Session
from history import checks
from history.record import INCARNATION_FACTOR, OutboundConnection, Record, ServiceRecord

Mutation = Callable[[Record, ServiceRecord], object]


def get_session(service: ServiceRecord) -> Session:
    """Return a long-lived session. Its first messages precede all faults."""
    return next(it for it in service.history.sessions if len(it.list_replies()) > 10)


def get_connection(record: Record, service: ServiceRecord) -> OutboundConnection:
    name = service.history.service_name
    return next(it for it in record.outbound_connections if it.service_name == name and it.lines)


def drop_reply(record: Record, service: ServiceRecord) -> None:
    session = get_session(service)
    session.received.remove(session.list_replies()[1])


def repeat_reply(record: Record, service: ServiceRecord) -> None:
    session = get_session(service)
    session.received.insert(0, session.list_replies()[0])


def swap_replies(record: Record, service: ServiceRecord) -> None:
    session = get_session(service)
    session.received.remove(second := session.list_replies()[1])
    session.received.insert(0, second)


def replace_field(service: ServiceRecord, index: int, value: bytes) -> None:
    session = get_session(service)
    reply = session.list_replies()[1]
    fields = reply.data.split(b" ", 5)
    fields[index] = value
    session.received[session.received.index(reply)] = reply._replace(data=b" ".join(fields))


def answer_from_other_service(record: Record, service: ServiceRecord) -> None:
    replace_field(service, 3, b"other")


def roll_back_total(record: Record, service: ServiceRecord) -> None:
    replace_field(service, 2, get_session(service).list_replies()[0].data.split()[2])


def restart_program(record: Record, service: ServiceRecord) -> None:
    replace_field(service, 2, b"%d" % INCARNATION_FACTOR)


def start_generation(record: Record, service: ServiceRecord) -> None:
    view = service.views[-1]
    route = view.route._replace(generation=view.route.generation + 1)
    service.views.append(view._replace(route=route, end_time=float("inf")))


def reset_session(record: Record, service: ServiceRecord) -> None:
    session = get_session(service)
    session.end, session.end_time = "reset", session.received[0].time


def truncate_session(record: Record, service: ServiceRecord) -> None:
    get_session(service).end = "truncated"


def deliver_to_two_instances(record: Record, service: ServiceRecord) -> None:
    event = dataclasses.replace(service.history.select_events("input")[0])
    event.pid = service.history.select_events("activate")[-1].pid
    service.history.events.append(event)


def drop_input(record: Record, service: ServiceRecord) -> None:
    service.history.events.remove(service.history.select_events("input")[0])


def lose_write(record: Record, service: ServiceRecord) -> None:
    service.views[-1] = service.views[-1]._replace(label=0)


def read_old_version(record: Record, service: ServiceRecord) -> None:
    view = service.views[-1]
    service.views[-1] = view._replace(route=view.route._replace(version=0))


def drop_outbound_line(record: Record, service: ServiceRecord) -> None:
    del get_connection(record, service).lines[1]


def alter_outbound_payload(record: Record, service: ServiceRecord) -> None:
    lines = get_connection(record, service).lines
    lines[0] = lines[0]._replace(arrived_crc32=lines[0].arrived_crc32 ^ 1)


def alter_outbound_reply(record: Record, service: ServiceRecord) -> None:
    get_connection(record, service).output[0] ^= 1


def reset_outbound_connection(record: Record, service: ServiceRecord) -> None:
    connection = get_connection(record, service)
    connection.end, connection.end_time = "reset", 0


def truncate_outbound_connection(record: Record, service: ServiceRecord) -> None:
    successor = OutboundConnection("", 0, service.history.service_name, previous_end="truncated")
    successor.previous_name = get_connection(record, service).name
    record.outbound_connections.append(successor)


def send_after_fence(record: Record, service: ServiceRecord) -> None:
    connection = get_connection(record, service)
    connection.incarnation -= 1
    connection.lines[-1] = connection.lines[-1]._replace(send_time=float("inf"))


def answer_from_next_owner(record: Record, service: ServiceRecord) -> None:
    next(iter(record.port_owners.values())).append("match-1")


ORDER_MUTATIONS = (drop_reply, repeat_reply, swap_replies, answer_from_other_service)
MUTATIONS: list[tuple[Mutation, str, checks.Check]] = [
    *((it, "image-1", checks.check_stream_bytes) for it in ORDER_MUTATIONS),
    *((it, "image-udp", checks.check_udp_flows) for it in ORDER_MUTATIONS),
    *((it, "replicated-udp", checks.check_udp_flows) for it in ORDER_MUTATIONS),
    *((roll_back_total, it, checks.check_counter) for it in ("image-1", "replicated-udp")),
    (restart_program, "image-1", checks.check_state_losses),
    *((start_generation, it, checks.check_state_losses) for it in ("image-1", "replicated")),
    (reset_session, "image-1", checks.check_stream_ends),
    (truncate_session, "replicated", checks.check_stream_ends),
    (deliver_to_two_instances, "recorded-udp", checks.check_instances),
    (drop_input, "recorded", checks.check_instances),
    (lose_write, "recorded", checks.check_control_reads),
    (read_old_version, "image-1", checks.check_control_reads),
    (drop_outbound_line, "image-1", checks.check_outbound_bytes),
    (alter_outbound_payload, "image-1", checks.check_outbound_bytes),
    (alter_outbound_reply, "image-1", checks.check_outbound_bytes),
    (reset_outbound_connection, "image-1", checks.check_outbound_ends),
    (truncate_outbound_connection, "image-1", checks.check_outbound_ends),
    (send_after_fence, "image-1", checks.check_outbound_fence),
    (answer_from_next_owner, "image-1", lambda record, _: checks.check_port_owners(record)),
]


def run_mutations(record: Record) -> bool:
    """Return whether each mutation is detected. `record` must have no violation."""
    missed, parts = [], {}
    for name in {name for _, name, _ in MUTATIONS}:
        part = dataclasses.replace(record, services={name: record.services[name]})
        parts[name] = pickle.dumps(part)
    for mutate, name, check in MUTATIONS:
        copy = pickle.loads(parts[name])
        mutate(copy, copy.services[name])
        if not any(check(copy, copy.services[name])):
            missed.append(f"{mutate.__name__} of {name}")
    print(f"mutations detected: {len(MUTATIONS) - len(missed)} of {len(MUTATIONS)}", *missed)
    return not missed
