"""`splice demo` and `splice bench`, on one machine and with separate roles."""

import json
import subprocess
from pathlib import Path

import pytest

from cluster import COMMAND_TIMEOUT_S, REPOSITORY_ROOT, SPLICE_BINARY, run_splice

pytestmark = pytest.mark.exclusive

FAULT_WORKLOAD = str(REPOSITORY_ROOT / "tests/workloads/faults.toml")
HOST_FAULT_WORKLOAD = str(REPOSITORY_ROOT / "tests/workloads/host_faults.toml")
FAULT_KIND_COUNT = 13
REPORT_FIELDS = {
    *("valid", "gates_passed", "goal_met", "skipped_fields", "completion_s", "resets"),
    *("stall_p50_ms", "stall_p99_ms", "stall_p999_ms", "stall_max_ms", "bystander_p99_ms"),
    *("wrong_bytes", "gateway_peak_memory_bytes", "recovery_p99_ms"),
}
ECHO_WORKLOAD = """
name = "echo"
seed = 1
[profile.echo]
protocols = { tls = 1 }
flows = [{ kind = "echo", arrival = "periodic", per_s = 10, bytes = 64 }]
[small]
ramp_s = 2
duration_s = 4
drain_s = 2
gateways = 1
hosts = 2
control_nodes = 1
services = 4
connections = 8
groups = [{ name = "all", profile = "echo", services = 4, connections = 8 }]
moves = [{ at_s = 2, select = "all", deadline_s = 10 }]
"""
ECHO_MESSAGE_COUNT = 8 * 10 * 2 * 4


def create_logging_binary(path: Path) -> Path:
    """Write a wrapper of the binary, and return the file in which it lists its subcommands."""
    log_file = path.with_suffix(".log")
    path.write_text(f'#!/bin/sh\necho "$1" >>"{log_file}"\nexec "{SPLICE_BINARY}" "$@"\n')
    path.chmod(0o755)
    return log_file


def test_cost_per_message_is_measured_for_other_binaries(tmp_path: Path) -> None:
    workload_file = tmp_path / "echo.toml"
    workload_file.write_text(ECHO_WORKLOAD)
    node_log, service_log = (create_logging_binary(tmp_path / name) for name in ["node", "service"])
    options = [f"--node-binary={tmp_path}/node", f"--service-binary={tmp_path}/service"]

    result = run_splice("bench", "run", str(workload_file), "--quick", "--json", *options)

    assert set(node_log.read_text().split()) == {"init", "control", "gateway", "agent"}
    assert set(service_log.read_text().split()) == {"bench"}
    report = json.loads(result.stdout)
    message_count = report["runs"][0]["traffic"]["measured_message_count"]
    assert message_count == pytest.approx(ECHO_MESSAGE_COUNT, rel=0.1), "the ramp does not count"
    # At this rate nearly every message is a packet of its own, and some are acknowledged alone.
    assert 0.8 < report["link_packets_per_message"] < 3
    assert report["gateway_cpu_us_per_message"] > 0
    assert report["instance_cpu_us_per_message"] > 0


def test_demo_passes_with_1024_descriptors(tmp_path: Path) -> None:
    script = 'ulimit -n 1024 && TMPDIR="$1" exec "$0" demo'
    command = ["sh", "-c", script, SPLICE_BINARY, str(tmp_path)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)

    assert result.returncode == 0, result.stdout + result.stderr
    assert "Moving Redis, unmodified" in result.stdout
    assert "correct replies on one connection" in result.stdout
    assert " 0 wrong bytes" in result.stdout
    assert "Killed host-" in result.stdout
    assert "\n  0 were reset;" in result.stdout
    assert all(f" {protocol} " in result.stdout for protocol in ["tcp", "tls", "ws", "wss", "quic"])
    assert not list(tmp_path.iterdir()), "only a failed run keeps its logs"


def test_every_fault_kind_fires_and_every_gate_holds(tmp_path: Path) -> None:
    options = ["--quick", "--json", f"--directory={tmp_path}"]
    report = json.loads(run_splice("bench", "run", FAULT_WORKLOAD, *options).stdout)

    assert report.keys() >= REPORT_FIELDS
    assert report["gates_passed"]
    assert report["skipped_fields"] == []
    assert report["resets"] > 0
    (run,) = report["runs"]
    assert run["unfired_faults"] == []
    assert len({fault["kind"] for fault in run["faults"]}) == FAULT_KIND_COUNT
    assert run["history"]["call_count"] > 0
    assert all(moves["completed_count"] > 0 for moves in run["moves"])


def test_host_faults_excuse_only_their_services_and_give_a_recovery_time() -> None:
    report = json.loads(run_splice("bench", "run", HOST_FAULT_WORKLOAD, "--quick", "--json").stdout)

    assert report["gates_passed"]
    (run,) = report["runs"]
    host_faults = [fault for fault in run["faults"] if fault["targets"]["nodes"]]
    assert [fault["kind"] for fault in host_faults] == ["host_pause", "host_crash"]
    services = [fault["targets"]["services"] for fault in run["faults"] if fault not in host_faults]
    assert len(services) == 4, "each fault hits the two services of one host"
    assert report["resets"] == 40
    assert run["traffic"]["recovery_from_retry"]["sample_count"] == 40
    assert run["traffic"]["recovery"]["sample_count"] >= 80
    assert run["traffic"]["recovery"]["p50_ms"] > 500
    assert report["recovery_p99_ms"] < 60_000, "a client that is never served counts as infinite"


def test_clients_give_up_on_a_silent_gateway_after_their_reply_timeout(tmp_path: Path) -> None:
    workload = ECHO_WORKLOAD.replace("[small]", "reply_timeout_s = 1\nreconnect_ms = 10\n[small]")
    workload = workload.replace("gateways = 1", "gateways = 2").partition("moves =")[0]
    workload += 'faults = [{ kind = "gateway_pause", at_s = 0.5, for_s = 3 }]'
    (tmp_path / "pause.toml").write_text(workload)

    result = run_splice("bench", "run", str(tmp_path / "pause.toml"), "--quick", "--json")

    traffic = json.loads(result.stdout)["runs"][0]["traffic"]
    assert traffic["resets"]["excused"] == traffic["recovery_from_retry"]["sample_count"] == 4


def test_separate_roles_merge_into_one_report_despite_a_missing_file(tmp_path: Path) -> None:
    prepared, output_directory = f"--prepared={tmp_path}/prepared", tmp_path / "results"
    addresses = ["--driver=127.7.0.9", "--control=127.7.0.1", "--gateways=127.7.0.2-127.7.0.3"]
    addresses += ["--hosts=127.7.0.3,127.7.0.4", "--clients=127.7.0.5"]
    run_splice("bench", "prepare", FAULT_WORKLOAD, "--size=small", prepared, *addresses)
    options = [prepared, f"--output={output_directory}"]
    command = [SPLICE_BINARY, "bench", "machine", *options]
    machines = [
        subprocess.Popen([*command, f"--ip=127.7.0.{number}", f"--directory={tmp_path}/{number}"])
        for number in range(1, 6)
    ]
    try:
        run_splice("bench", "driver", *options)
        assert [machine.wait(COMMAND_TIMEOUT_S) for machine in machines] == [0] * len(machines)
    finally:
        for machine in machines:
            machine.terminate()
    complete_report = json.loads(
        run_splice("bench", "merge", "--json", str(output_directory)).stdout
    )
    (output_directory / "machine-127.7.0.4.json").unlink()

    report = json.loads(run_splice("bench", "merge", "--json", str(output_directory)).stdout)

    assert report["gates_passed"]
    assert report["resets"] > 0
    assert report["skipped_fields"] == ["faults[0]", "faults[4].on", "faults[7].on", "faults[9].on"]
    assert report["runs"][0]["missing_nodes"] == ["host-2"]
    for cost in ["gateway_cpu_us", "instance_cpu_us", "link_packets"]:
        assert complete_report[f"{cost}_per_message"] > 0
        assert report[f"{cost}_per_message"] is None


def test_udp_workload_loses_no_datagram_to_its_moves(tmp_path: Path) -> None:
    fields = "{ udp = 1 }\nsession_mean_s = 3\nclose = { clean = 0.8, abort = 0.2 }"
    (tmp_path / "udp.toml").write_text(ECHO_WORKLOAD.replace("{ tls = 1 }", fields))
    result = run_splice("bench", "run", str(tmp_path / "udp.toml"), "--quick", "--json")
    report = json.loads(result.stdout)
    assert report["gates_passed"]
    assert (report["datagram_loss"], report["resets"]) == (0, 0)
    assert report["runs"][0]["traffic"]["measured_message_count"] > ECHO_MESSAGE_COUNT / 2
