"""A module's second `sleep` must keep its deadline through a move."""

import time

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster

SOURCE = (
    WS_PRELUDE
    + """
const state = {};
const started = sleep(1);
const ended = started.then(() => sleep(6000));
wss.on("connection", (socket) => socket.on("message", async (data) => {
  await (String(data) === "start" ? started : ended);
  state.startTime ??= Date.now();
  socket.send(Date.now() - state.startTime);
}));
await serve({ state });
"""
)
MOVE_DELAY_S, MAX_DURATION_MS = 3, 8000

with NodeCluster() as cluster:
    service = cluster.create_service("match", SOURCE)
    client = service.connect_client()
    client.send_request("start", 30)
    time.sleep(MOVE_DELAY_S)
    service.move_service()
    duration_ms = int(client.send_request("end", 60))
report_result(
    duration_ms < MAX_DURATION_MS, f"expected 6000 ms; observed a sleep of {duration_ms} ms"
)
