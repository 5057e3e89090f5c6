"""A move that a slow TypeScript `handleFreeze` aborts must stall a replicated service for under 2 s."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BASE_PORT, BINARY, Cluster, report_result
from libraries_support import LineClient, check_control

SOURCE = """
const { serve } = await import("%s");
await serve((context) => ({
  snapshot: () => "",
  restore() {},
  handleFreeze: () => new Promise(() => {}),
  handleData: (stream, data) => context.send(stream, data),
}));
"""

with Cluster("--control-nodes=1", "--gateways=1", "--hosts=4") as cluster:
    program = cluster.root / "echo.mjs"
    program.write_text(SOURCE % os.environ["SPLICE_NODE_SDK"])
    options = [f"--listen=tcp://0.0.0.0:{BASE_PORT}", "--replicas=1"]
    command = [BINARY, "sidecar", "--", "node", program]
    cluster.run_command("service", "create", "echo", *options, "--", *command)
    client = LineClient((cluster.nodes["gateway-1"]["public_ip"], BASE_PORT))
    client.connection.settimeout(60)
    check_control("a", client.send_request("a"))
    stall_s = 0.0
    with ThreadPoolExecutor() as executor:
        move = executor.submit(cluster.run_command, "move", "echo", check=False)
        while not move.done():
            start_time = time.monotonic()
            assert client.send_request("a") == "a"
            stall_s = max(stall_s, time.monotonic() - start_time)
            time.sleep(0.01)
print(f"longest stall: {stall_s:.2f} s")
report_result(stall_s < 2, f"expected a stall under 2 s; observed is_stalled={stall_s >= 2}")
