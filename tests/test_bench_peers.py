"""`splice bench peers` at a tiny size."""

import json
import os
import subprocess

import pytest

from cluster import COMMAND_TIMEOUT_S, SPLICE_BINARY, run_splice

FLEET_OPTIONS = ["bench", "peers", "--json", "--step-ms=300", "--connections=50", "--rate=600"]


def test_each_installed_proxy_relays_exact_bytes() -> None:
    options = ["--cases=game_ticks,new_connections", "--connections=40", "--rate=2000"]
    result = run_splice("bench", "peers", "--json", "--step-ms=100", *options)
    cases = json.loads(result.stdout)["cases"]
    assert [case["name"] for case in cases] == ["game_ticks", "new_connections"]
    for case in cases:
        assert {"unit", "splice", "haproxy", "nginx", "ratio"} <= case.keys()
        assert case["splice"] is not None
        if os.environ.get("CI"):
            assert None not in (case["haproxy"], case["nginx"])


@pytest.mark.parametrize(
    ("case_name", "options"),
    [("fleet_chat_spread", []), ("fleet_game_affinity", ["--quic"])],
)
def test_fleet_case_reports_the_cost_of_each_proxy(case_name: str, options: list[str]) -> None:
    result = run_splice(*FLEET_OPTIONS, f"--cases={case_name}", *options)
    (case,) = json.loads(result.stdout)["cases"]
    assert case["name"] == case_name
    if os.environ.get("CI"):
        assert case["runs"].keys() == {"splice", *(["quinn"] if options else ["haproxy", "nginx"])}
        assert case["network"] == "veth", result.stderr
    for proxy in case["runs"]:
        assert case["cpu_us_per_message"][proxy] > 0
        assert 0 < case["link_packets_per_message"][proxy] < 3


def test_forward_case_adds_the_cpu_time_of_the_sidecars() -> None:
    result = run_splice(*FLEET_OPTIONS, "--cases=hot_echo", "--forward")
    (case,) = json.loads(result.stdout)["cases"]
    costs, figures = case["cpu_us_per_message"], case["runs"]["splice"][0]["reference"]
    expected = figures["cpu_us_per_message"] + figures["instance_cpu_us_per_message"]
    assert costs["splice"] == pytest.approx(expected)
    if os.environ.get("CI") or "nginx_plaintext_backend" in costs:
        assert case["forward_cpu_ratio"] == pytest.approx(
            expected / costs["nginx_plaintext_backend"]
        )


def test_udp_case_compares_with_nginx() -> None:
    result = run_splice(*FLEET_OPTIONS, "--cases=fleet_game_affinity", "--udp")
    (case,) = json.loads(result.stdout)["cases"]
    if os.environ.get("CI"):
        assert case["runs"].keys() == {"splice", "nginx"}
    for [sample] in case["runs"].values():
        assert sample["reference"]["messages_per_s"] > 300


def test_fleet_case_reports_loopback_if_it_cannot_create_namespaces() -> None:
    command = [SPLICE_BINARY, *FLEET_OPTIONS, "--cases=fleet_echo_spread", "--proxies=splice"]
    environment = {**os.environ, "PATH": "/nonexistent"}
    output = subprocess.check_output(command, env=environment, timeout=COMMAND_TIMEOUT_S)
    assert json.loads(output)["cases"][0]["network"] == "loopback"
