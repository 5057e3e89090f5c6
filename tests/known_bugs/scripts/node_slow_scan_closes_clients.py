"""A forced move must keep the clients of a program whose large table never changes.

A table of millions of rows exceeds the scan's 6 s. This program reaches that limit with a smaller one
on any machine, because it blocks between the scan's slices. The control case has no move.
"""

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = (
    WS_PRELUDE
    + """
const table = Array.from({ length: 300_000 }, (_, index) => ({ index }));
wss.on("connection", (socket) => socket.on("message", () => socket.send(table[5].index)));
function blockProcess(count) {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 200);
  if (count > 0) setImmediate(blockProcess, count - 1);
}
const list = () => (setImmediate(blockProcess, 34), []);
await serve({ parts: new Parts({ list, snapshot() {}, restore() {} }) });
"""
)

with NodeCluster() as cluster:
    service = cluster.create_service("match", SOURCE)
    client = service.connect_client()
    check_control_case("no move", "5", client.send_request("", 30))
    service.move_service("--force")
    observed = client.send_request("", 30)
report_result(observed == "5", f"expected the index 5; observed {observed}")
