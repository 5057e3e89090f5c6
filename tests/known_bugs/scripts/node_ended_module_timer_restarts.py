"""A move must not restart a module's cleared interval or ended loop. The control case has no move.

Each of them increments its count three times.
"""

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = (
    WS_PRELUDE
    + """
const state = { intervalCount: 0, loopCount: 0 };
const interval = setInterval(() => { if (++state.intervalCount === 3) clearInterval(interval); }, 5);
const loop = (async () => {
  for (let round = 0; round < 3; round++) await sleep(5), state.loopCount++;
})();
wss.on("connection", (socket) => socket.on("message", async () => {
  await loop;
  do await sleep(20); while (state.intervalCount < 3);
  socket.send(`${state.intervalCount},${state.loopCount}`);
}));
await serve({ state });
"""
)
EXPECTED = "3,3"

with NodeCluster() as cluster:
    service = cluster.create_service("match", SOURCE)
    client = service.connect_client()
    check_control_case("no move", EXPECTED, client.send_request("", 30))
    service.move_service()
    observed = client.send_request("", 30)
report_result(observed == EXPECTED, f"expected {EXPECTED}; observed the counts {observed}")
