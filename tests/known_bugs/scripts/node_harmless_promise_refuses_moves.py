"""A `then` that only cleans up after an answered message must not refuse moves.

The refusal starts once the promise is 5 s old.
"""

import time

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = (
    WS_PRELUDE
    + """
wss.on("connection", (socket) => {
  const closed = new Promise((resolve) => socket.once("close", resolve));
  socket.on("message", () => {
    const timer = setTimeout(() => socket.send("reply"), 1);
    closed.then(() => clearTimeout(timer));
  });
});
await serve();
"""
)

with NodeCluster() as cluster:
    service = cluster.create_service("match", SOURCE)
    client = service.connect_client()
    check_control_case("the message", "reply", client.send_request("", 30))
    time.sleep(6)
    result = cluster.run_command("move", "match", check=False)
report_result(
    result.returncode == 0, f"expected a move; observed {' '.join(result.stderr.split())}"
)
