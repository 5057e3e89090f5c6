"""An unforced move stalls a replicated service's clients for as long as a move hook runs.

A move should stall a client for at most 2 s, or be refused. One service waits 3.5 s in `handle_drain`, which the
manual says runs "while clients are served". Another waits 10 s in `handle_freeze`, as for a slow database.
The control cases are the same services without a replica.
"""

import sys

from harness import BASE_PORT, Cluster
from known_support import (
    COUNTER_SERVICE_SOURCE,
    SDK_PATH_OPTION,
    LineClient,
    build_sidecar_command,
    create_service,
    get_output,
    measure_max_stall,
    report_failures,
    write_file,
)

MAX_STALL_S = 2
HOOK_DURATIONS_S = {"handle_drain": 3.5, "handle_freeze": 10}
SUBCLASS_SOURCE = """
class SlowCounter(Counter):
    async def %s(self):
        await asyncio.sleep(%s)
run(SlowCounter)
"""


def measure_move(hook, replica_count, port):
    name = f"{hook.replace('_', '-')}-{replica_count}"
    source = COUNTER_SERVICE_SOURCE + SUBCLASS_SOURCE % (hook, HOOK_DURATIONS_S[hook])
    program = [sys.executable, write_file(cluster.root, f"{name}.py", source)]
    options = [SDK_PATH_OPTION, f"--replicas={replica_count}"]
    client = LineClient(
        create_service(cluster, name, port, build_sidecar_command(program), *options), 40
    )
    result, stall_s = measure_max_stall(
        client, lambda: cluster.run_command("move", name, "--max-attempts=1", check=False)
    )
    print(f"{name}: stall of {stall_s} s: {get_output(result)}")
    return stall_s


with Cluster("--control-nodes=1", "--gateways=1", "--hosts=4") as cluster:
    for index, hook in enumerate(HOOK_DURATIONS_S):
        assert measure_move(hook, 0, BASE_PORT + index) < MAX_STALL_S, (
            f"control case: {hook} without a replica"
        )
    stalls_s = {
        hook: measure_move(hook, 1, BASE_PORT + index)
        for index, hook in enumerate(HOOK_DURATIONS_S, 2)
    }
report_failures(
    [
        f"{hook} stalled the client for {it} s, over {MAX_STALL_S} s"
        for hook, it in stalls_s.items()
        if it >= MAX_STALL_S
    ]
)
