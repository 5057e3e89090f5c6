"""A data file that only a commented-out import names must not stop the reshuffle policy's moves.

The control case has no such comment.
"""

import os
import time

from harness import BASE_PORT, BINARY, Cluster, report_result, wait_until


def get_pid(name):
    return cluster.get_json("service", "get", name)["holder"]["pid"]


with Cluster("--control-nodes=1", "--gateways=1", "--hosts=2") as cluster:
    cases = {"control": "", "comment": "// Not require('./scores.json'), which caches."}
    for index, (name, line) in enumerate(cases.items()):
        directory = cluster.root / name
        directory.mkdir()
        (directory / "scores.json").write_text("[1]")
        (directory / "app.cjs").write_text(f"""{line}
import("{os.environ["SPLICE_NODE_SDK"]}").then(({{ serve }}) => serve(() => ({{ snapshot: () => new Uint8Array(), restore() {{}}, handleData() {{}} }})));
""")
        cluster.run_command(
            "service",
            "create",
            name,
            "--listen",
            f"tcp://0.0.0.0:{BASE_PORT + index}",
            "--",
            BINARY,
            "sidecar",
            "--",
            "node",
            directory / "app.cjs",
        )
        (directory / "scores.json").write_text("[1, 2]")
    pids = {name: get_pid(name) for name in cases}
    cluster.run_command("reshuffle", "policy", "--interval=5")
    wait_until(lambda: get_pid("control") != pids["control"], 120)
    time.sleep(10)
    has_moved = {name: get_pid(name) != pids[name] for name in cases}
assert has_moved["control"], has_moved
report_result(has_moved["comment"], f"moved: {has_moved}")
