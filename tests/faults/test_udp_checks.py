"""Each check of a UDP history fails on the violation that it is for."""

import zlib

import pytest

from faults.history import Event, History, Outage, RouteVersion, Session, TimedMessage
from faults.udp_checks import check_datagram_delivery, check_flows


def build_history(*flows: list[int]) -> History:
    """Return one session of five datagrams, in which each flow answers the given indexes."""
    session = Session("client", "udp", "gateway", 0, end="completed")
    session.sent = [TimedMessage(index, b"client %d" % index) for index in range(5)]
    history = History("game", [session], routes=[RouteVersion(1, 1, 1)])
    for indexes in flows:
        crc32 = 0
        for sequence, index in enumerate(indexes, 1):
            data, total = session.sent[index].data, len(history.events) + 1
            crc32 = zlib.crc32(data, crc32)
            reply = b"%d %08x %d game 7 %s" % (sequence, crc32, total, data)
            session.received.append(TimedMessage(index + 0.5, reply))
            event = Event("input", index, 7, 1, 1, ["client"], zlib.crc32(data), total)
            history.events.append(event)
    return history


def test_loss_is_allowed_only_across_a_crash() -> None:
    check_flows(build_history([0, 1, 2, 3, 4]))
    history = build_history([0, 1], [3, 4])
    history.gateway_outages.append(Outage("gateway", 2, 3))
    check_flows(history)
    check_datagram_delivery(history)


@pytest.mark.parametrize("flows", [[[0, 1, 3, 4]], [[1, 2]], [[0, 1], [2, 3]], [[0, 1, 1, 2]]])
def test_lost_datagram_or_flow_is_found(flows: list[list[int]]) -> None:
    with pytest.raises(AssertionError):
        check_flows(build_history(*flows))


def build_evacuation_history(*flows: list[int]) -> History:
    """Return a history whose evacuation's source is down while datagram 2 arrives."""
    history = build_history(*flows)
    history.gateway_outages.append(Outage("gateway", 1.9, 2.1, is_evacuation_source=True))
    return history


@pytest.mark.parametrize("flows", [[[0, 1, 3, 4]], [[0, 1], [3, 4]], [[0, 1, 2, 3, 4]]])
def test_flow_continues_or_restarts_after_a_crash_of_its_source(flows: list[list[int]]) -> None:
    check_flows(build_evacuation_history(*flows))


@pytest.mark.parametrize(
    "outage",
    [
        Outage("gateway", 1.9, 2.1),
        Outage("other", 1.9, 2.1, is_evacuation_source=True),
        Outage("gateway", 0.6, 1.4, is_evacuation_source=True),
        Outage("gateway", 3.6, 5, is_evacuation_source=True),
    ],
)
def test_gap_in_a_flow_is_found_without_a_crash_of_its_source(outage: Outage) -> None:
    history = build_history([0, 1, 3, 4])
    history.gateway_outages.append(outage)
    with pytest.raises(AssertionError):
        check_flows(history)


@pytest.mark.parametrize("indexes", [[0, 1, 1], [0, 1, 3, 2], [0, 1, 2, 4]])
def test_crash_of_the_source_excuses_no_repetition_or_later_gap(indexes: list[int]) -> None:
    with pytest.raises(AssertionError):
        check_flows(build_evacuation_history(indexes))


def test_crash_of_the_source_excuses_no_lost_reply() -> None:
    history = build_evacuation_history([0, 1, 2, 3, 4])
    del history.sessions[0].received[2]
    with pytest.raises(AssertionError, match="expected"):
        check_flows(history)


def test_crash_of_the_source_excuses_no_wrong_checksum() -> None:
    history = build_evacuation_history([0, 1, 3])
    history.sessions[0].received[2] = TimedMessage(3.5, b"3 00000000 3 game 7 client 3")
    with pytest.raises(AssertionError, match="expected"):
        check_flows(history)


@pytest.mark.parametrize("indexes", [[0, 1, 1], [0, 2, 1]])
def test_repeated_or_reordered_datagram_is_found(indexes: list[int]) -> None:
    with pytest.raises(AssertionError, match="follows"):
        check_datagram_delivery(build_history(indexes))


def test_datagram_in_a_fenced_generation_is_found() -> None:
    history = build_history([0, 1, 2])
    history.events.append(Event("activate", 1.5, 8, generation=2))
    with pytest.raises(AssertionError, match="fenced"):
        check_datagram_delivery(history)
