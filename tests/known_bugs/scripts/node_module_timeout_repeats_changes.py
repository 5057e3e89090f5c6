"""A move must not repeat the changes of a module's fired timeout. The control case has no move.

The code after a `sleep` increments the value of `snapshot` after a second `sleep`, and a property of
`state` after I/O.
"""

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = (
    WS_PRELUDE
    + """
import { stat } from "node:fs/promises";
const state = { count: 0 }, bank = { count: 0 };
const started = sleep(1).then(async () => {
  await sleep(2);
  bank.count++;
  await stat("/");
  state.count++;
});
wss.on("connection", (socket) => socket.on("message", async () => {
  await started;
  socket.send([bank.count, state.count].join());
}));
await serve({ state, snapshot: () => bank.count, restore: (it) => { bank.count = it; } });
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
