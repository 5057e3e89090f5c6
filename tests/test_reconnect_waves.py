"""A wave far above `limits.max_handshakes` is served to its last client."""

import json
import subprocess

import pytest

from cluster import SPLICE_BINARY

pytestmark = pytest.mark.exclusive

CLIENT_COUNT = 1500


@pytest.mark.parametrize("options", [[], ["--quic", "--round-trip-ms=30"]], ids=["tls", "quic"])
def test_wave_is_served_and_established_clients_stay(options: list[str]) -> None:
    command = [SPLICE_BINARY, "bench", "wave", "--json", f"--clients={CLIENT_COUNT}", *options]
    command += ["--client-processes=2", "--set=gateway.limits.max_handshakes=128"]
    wave = json.loads(subprocess.check_output(command))["wave"]
    assert wave["served_count"] == CLIENT_COUNT
    for established in wave["tls"], wave["quic"]:
        assert established["during"]["sample_count"] > 0
        assert established["failure_count"] == 0
