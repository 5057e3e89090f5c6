"""Single recovery scenarios, with the load and the checks of the fault matrix."""

import signal
import socket
import time
from pathlib import Path

import pytest

from cluster import Cluster, is_process_running, run_dev_cluster, wait_until
from faults.handover import hold_handover, signal_group
from faults.load import run_checked_load
from faults.matrix import DURATIONS_S
from faults.service import LedgerService, RecordedService
from lab import Lab, run_lab

REDIRECT_TIMEOUT_S = 2
CERTIFICATE_LIFETIME_S = 6
IDLE_SERVICE_COUNT = 60

pytestmark = pytest.mark.full_matrix


def test_replies_broadcasts_and_timers_are_exact_through_100_moves(cluster: Cluster) -> None:
    service = RecordedService(cluster, "mixed-output")
    with run_checked_load(service):
        for _ in range(100):
            service.run_move()
    print(service.history.format_summary())
    cluster.run_command("service", "delete", service.name)


def test_old_instance_that_wakes_late_does_not_affect_the_next_move(lab: Lab) -> None:
    service = RecordedService(lab, "recorded")
    with run_checked_load(service):
        with hold_handover(lab, service, "release") as handover:
            old_pid = handover.instances["source"]["pid"]
            signal_group(old_pid, signal.SIGSTOP)
        time.sleep(DURATIONS_S["long"])
        assert is_process_running(old_pid)
        signal_group(old_pid, signal.SIGCONT)
        service.run_move()


def test_paused_gateway_catches_up_across_several_moves(lab: Lab) -> None:
    service, gateway = RecordedService(lab, "recorded"), lab.gateways[0]
    with run_checked_load(service) as load:
        signal_group(gateway.pid, signal.SIGSTOP)
        for command in ("move", "readdress", "move", "move"):
            lab.run_command(command, service.name, "--address=return")
            load.wait_for_progress(gateway=lab.gateways[1])
        signal_group(gateway.pid, signal.SIGCONT)


def test_isolated_gateway_learns_a_deletion_and_a_move_after_compaction(tmp_path: Path) -> None:
    with run_lab(tmp_path, "--set=control.snapshot_interval_entries=20") as lab:
        moved, deleted = LedgerService(lab, "moved"), LedgerService(lab, "deleted")
        gateway = lab.gateways[0]
        with run_checked_load(moved):
            lab.add_partition(f"--from={gateway.name},{lab.control_nodes[-1].name}")
            lab.run_command("service", "delete", deleted.name)
            moved.run_move()
            leader = lab.get_leader()
            entry_counts = [leader.read_metrics()["splice_control_log_entries"]]

            def write_and_check_compaction() -> bool:
                """The purge is asynchronous, so the count may also fall between two calls."""
                moved.write_label()
                entry_counts.append(leader.read_metrics()["splice_control_log_entries"])
                return entry_counts[-1] < entry_counts[-2]

            wait_until(write_and_check_compaction, "the compaction of the log")
            wait_until(lambda: gateway.read_metrics()["splice_gateway_map_stale"], "a stale map")
            lab.heal_partitions()
            heal_time, version = time.monotonic(), moved.read_route()["version"]
            wait_until(
                lambda: gateway.read_metrics()["splice_gateway_map_version"] >= version,
                "the current map",
            )
            print(f"the gateway caught up in {time.monotonic() - heal_time:.2f} s")
        with pytest.raises(ConnectionError):
            socket.create_connection((gateway.public_ip, deleted.endpoint.ports["tcp"]), 30).recv(1)


def test_takeover_waits_while_a_gateway_is_isolated_with_the_holder(lab: Lab) -> None:
    service, gateway = RecordedService(lab, "recorded"), lab.gateways[0]
    service.history.is_takeover_allowed = True
    with run_checked_load(service) as load:
        host = service.read_route()["holder"]["host"]
        lab.add_partition(f"--from={gateway.name},{host}")
        expected = f"on host {host} to stop, or gateway {gateway.name} ("
        wait_until(lambda: expected in lab.run_command("status").stdout, "the fence")
        time.sleep(DURATIONS_S["short"])
        load.wait_for_progress(gateway=gateway)
        assert service.read_route()["holder"] is None
        lab.heal_partitions()


def test_gateway_without_a_link_finds_a_service_that_moved_without_control(lab: Lab) -> None:
    service = RecordedService(lab, "recorded")
    with hold_handover(lab, service, "grant") as handover:
        for node in lab.control_nodes:
            node.kill()
    service.wait_for_event(handover.instances["target"]["pid"], "activate")
    time.sleep(2 * REDIRECT_TIMEOUT_S)
    with run_checked_load(service):
        for node in lab.control_nodes:
            lab.restart_node(node)


def test_instance_outlives_its_first_certificate(tmp_path: Path) -> None:
    setting = f"--set=control.certificate_lifetime_s={CERTIFICATE_LIFETIME_S}"
    with run_dev_cluster(tmp_path, setting) as cluster:
        service = LedgerService(cluster, "ledger")
        time.sleep(CERTIFICATE_LIFETIME_S + 1)
        with run_checked_load(service):
            cluster.run_command("readdress", service.name)
            service.run_move()


def test_clients_reach_a_new_instance_after_a_crash(lab: Lab) -> None:
    service = RecordedService(lab, "recorded")
    service.history.is_takeover_allowed = True
    with run_checked_load(service):
        signal_group(service.read_route()["holder"]["pid"], signal.SIGKILL)
        crash_time = time.monotonic()
    reconnects = [
        session for session in service.history.sessions if session.start_time > crash_time
    ]
    reply_time = min(session.received[0].time for session in reconnects if session.received)
    print(f"a reconnect had a reply {reply_time - crash_time:.2f} s after the crash")


def test_gateway_that_restarts_without_a_quorum_serves_nothing(lab: Lab) -> None:
    service, gateway = LedgerService(lab, "ledger"), lab.gateways[0]
    for node in (*lab.control_nodes[1:], gateway):
        node.kill()
    lab.restart_node(gateway)
    time.sleep(DURATIONS_S["long"])
    assert not gateway.is_ready()
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection((gateway.public_ip, service.endpoint.ports["tcp"]), 30)
    lab.restart_node(lab.control_nodes[1])
    wait_until(gateway.is_ready, "the gateway to be ready")
    with run_checked_load(service):
        pass


def test_idle_holders_survive_the_loss_of_their_agent_in_a_control_outage(tmp_path: Path) -> None:
    """No gateway has a link to these holders, and their retries to control have backed off."""
    with run_dev_cluster(tmp_path, "--control-nodes=5", "--hosts=3") as cluster:
        services = [LedgerService(cluster, f"idle-{index}") for index in range(IDLE_SERVICE_COUNT)]
        for node in (*cluster.control_nodes, cluster.agents[0]):
            node.kill()
        time.sleep(DURATIONS_S["long"])
        for node in cluster.control_nodes[:3]:
            cluster.restart_node(node)
        time.sleep(3 * DURATIONS_S["long"])
        for service in services:
            service.read_route()
        assert not [service.name for service in services if service.history.has_takeover()]


def test_idle_holder_that_is_cut_off_only_from_control_keeps_its_service(lab: Lab) -> None:
    """The gateways can reach the holder, but no client has made them dial it."""
    service = LedgerService(lab, "ledger")
    lab.add_partition(f"--from={service.read_route()['holder']['host']}", "--to=control")
    time.sleep(2 * DURATIONS_S["long"])
    with run_checked_load(service):
        lab.heal_partitions()
