"""A move must keep a client whose connection listener awaits a module's interval.

The control case has no move.
"""

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = (
    WS_PRELUDE
    + """
const ready = new Promise((resolve) => setInterval(resolve, 50));
wss.on("connection", async (socket) => {
  socket.on("message", async () => socket.send(await ready.then(() => "reply")));
  await ready;
});
await serve();
"""
)

with NodeCluster() as cluster:
    service = cluster.create_service("match", SOURCE)
    client = service.connect_client()
    check_control_case("no move", "reply", client.send_request("", 30))
    service.move_service()
    observed = client.send_request("", 30)
report_result(observed == "reply", f"expected reply; observed {observed}")
