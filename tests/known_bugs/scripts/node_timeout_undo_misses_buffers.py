"""A module's fired timeout must not change a typed array or a `Date` of `state` again.

The control case has no move.
"""

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = (
    WS_PRELUDE
    + """
const state = { bytes: new Uint8Array(1), date: new Date(0) };
const started = sleep(1).then(() => {
  state.bytes[0]++;
  state.date.setTime(state.date.getTime() + 1);
});
wss.on("connection", (socket) => socket.on("message", async () => {
  await started;
  socket.send(`${state.bytes[0]},${state.date.getTime()}`);
}));
await serve({ state });
"""
)
EXPECTED = "1,1"

with NodeCluster() as cluster:
    service = cluster.create_service("match", SOURCE)
    client = service.connect_client()
    check_control_case("no move", EXPECTED, client.send_request("", 30))
    service.move_service()
    observed = client.send_request("", 30)
report_result(observed == EXPECTED, f"expected {EXPECTED}; observed the counts {observed}")
