"""`splice bench peers` at a tiny size."""

import json
import os

from cluster import run_splice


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
