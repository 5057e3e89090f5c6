"""A move must not repeat the output of a module's timeout that has also started a timer.

The control case has no move.
"""

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = (
    WS_PRELUDE
    + """
setTimeout(() => {
  for (const client of wss.clients) client.send("started");
  setInterval(() => {}, 1000);
}, 1);
wss.on("connection", (socket) => socket.on("message", async () => socket.send(await sleep(5, "reply"))));
await serve();
"""
)

with NodeCluster() as cluster:
    service = cluster.create_service("match", SOURCE)
    # The timeout has fired once the first client has its reply.
    first_client = service.connect_client()
    first_client.send_request("", 30)
    client = service.connect_client()
    check_control_case("no move", "reply", client.send_request("", 30))
    service.move_service()
    observed = client.send_request("", 30)
report_result(observed == "reply", f"expected the message reply; observed the message {observed}")
