"""An object of `state` that a handler has frozen must stay frozen.

The control case has no move.
"""

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = (
    WS_PRELUDE
    + """
const state = {};
wss.on("connection", (socket) => socket.on("message", () => {
  state.rules ??= Object.freeze({ limit: 1 });
  socket.send(`${Object.isFrozen(state.rules)}`);
}));
await serve({ state });
"""
)

with NodeCluster() as cluster:
    service = cluster.create_service("match", SOURCE)
    client = service.connect_client()
    check_control_case("no move", "true", client.send_request("", 30))
    service.move_service()
    is_frozen = client.send_request("", 30)
report_result(is_frozen == "true", f"expected a frozen object; observed is_frozen={is_frozen}")
