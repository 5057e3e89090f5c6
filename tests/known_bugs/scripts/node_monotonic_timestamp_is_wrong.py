"""The age of a `performance.now()` timestamp in `state` must equal its age by the wall clock.

The control case has no move.
"""

import time

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = (
    WS_PRELUDE
    + """
const state = {};
// The minimum discards each sample that the scheduler has interrupted.
const getOrigin = () => Math.min(...Array.from({ length: 9 }, () => -performance.now() + Date.now()));
wss.on("connection", (socket) => socket.on("message", () => {
  state.origin ??= getOrigin();
  socket.send(`${Math.abs(getOrigin() - state.origin) < 1000}`);
}));
await serve({ state });
"""
)

with NodeCluster() as cluster:
    service = cluster.create_service("match", SOURCE)
    client = service.connect_client()
    check_control_case("no move", "true", client.send_request("", 30))
    time.sleep(2)  # The error is the source's uptime.
    service.move_service()
    is_steady = client.send_request("", 30)
report_result(is_steady == "true", f"expected a steady clock; observed is_steady={is_steady}")
