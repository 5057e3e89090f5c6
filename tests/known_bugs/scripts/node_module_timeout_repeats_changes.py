"""A move must not repeat the changes of a module's fired timeout. The control case has no move.

The code after a `sleep` increments a socket's property, the value of `snapshot`, a part, and after
a second `sleep` a property of `state`.
"""

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = (
    WS_PRELUDE
    + """
const state = { count: 0 }, bank = { count: 0 }, rooms = new Map([["a", { count: 0 }]]);
const parts = new Parts({
  list: () => rooms.keys(), snapshot: (it) => rooms.get(it), restore: (name, it) => rooms.set(name, it),
});
const started = sleep(1).then(async () => {
  for (const client of wss.clients) client.count++;
  bank.count++;
  rooms.get("a").count++;
  parts.markDirty("a");
  await sleep(2);
  state.count++;
});
wss.on("connection", (socket) => {
  socket.count ??= 1;
  socket.on("message", async () => {
    await started;
    socket.send([socket, bank, rooms.get("a"), state].map((it) => it.count).join());
  });
});
await serve({ state, parts, snapshot: () => bank.count, restore: (it) => { bank.count = it; } });
"""
)
EXPECTED = "1,1,1,1"

with NodeCluster() as cluster:
    service = cluster.create_service("match", SOURCE)
    # The timeouts have fired once the first client has its reply.
    first_client = service.connect_client()
    first_client.send_request("", 30)
    client = service.connect_client()
    check_control_case("no move", EXPECTED, client.send_request("", 30))
    service.move_service()
    observed = client.send_request("", 30)
report_result(observed == EXPECTED, f"expected {EXPECTED}; observed the counts {observed}")
