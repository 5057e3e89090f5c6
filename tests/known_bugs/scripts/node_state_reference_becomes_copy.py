"""A reference to `state` must stay one in a program without parts. The control case has no move."""

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = (
    WS_PRELUDE
    + """
const state = { count: 0 };
wss.on("connection", (socket) => socket.on("message", () => {
  socket.game ??= state;
  socket.send(`${socket.game === state}`);
}));
await serve({ state });
"""
)

with NodeCluster() as cluster:
    service = cluster.create_service("match", SOURCE)
    client = service.connect_client()
    check_control_case("no move", "true", client.send_request("", 30))
    service.move_service()
    is_same = client.send_request("", 30)
report_result(is_same == "true", f"expected one object; observed is_same={is_same}")
