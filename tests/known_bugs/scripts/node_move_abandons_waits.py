"""A move must keep what a Node server waits for, or be refused. The control cases have no move.

- job: a package's own promise, which no listener has returned or awaited, and which is over 5 s old.
- listener, sleep: the same with your own `then`, in a connection listener or beside a `sleep`.
- close: a message of a client that has not answered the server's Close frame within 500 ms.
"""

import contextlib

from harness import report_result, wait_until
from node_support import WS_PRELUDE, NodeCluster, check_control_case
from websockets.frames import Close, Frame, Opcode

SOURCE = (
    WS_PRELUDE
    + """
import { finishJobs, startJob, waitForJobs } from "jobs";
const state = { results: [], closeCount: 0 };
const addJob = (name) => void waitForJobs().then(() => state.results.push(name));
wss.on("connection", (socket, request) => {
  if (request.url === "/listener" && !isRecovered(socket)) addJob("listener");
  if (request.url === "/sleep") (async () => { for (;;) await sleep(1000); })();
  socket.on("close", () => state.closeCount++);
  socket.on("message", async (data) => {
    if (`${data}` === "close") return socket.close(4000);
    if (`${data}` === "late") return state.results.push("close");
    if (`${data}` === "start") startJob(() => state.results.push("job"));
    if (`${data}` === "finish") await finishJobs();
    if (`${data}` === "sleep") addJob("sleep");
    const closingCount = [...wss.clients].filter((it) => it.readyState === it.CLOSING).length;
    socket.send(`${data}` === "results" ? `${state.results.toSorted()}` : `${closingCount} ${state.closeCount}`);
  });
});
await serve({ state });
"""
)
PACKAGE = """
const finished = new Promise((resolve) => { exports.finishJobs = resolve; });
exports.waitForJobs = () => new Promise((resolve) => finished.then(resolve));
exports.startJob = (callback) => { finished.then(callback); };
"""
EXPECTED = "close,job,listener,sleep"


def run_case(name, has_move):
    service = cluster.create_service(name, SOURCE)
    client, closing = service.connect_client(), service.connect_client().connection
    client.send_request("start", 30)
    waiting_clients = [service.connect_client(path) for path in ("/listener", "/sleep")]
    waiting_clients[1].send_request("sleep", 30)
    # The client's reader would answer the server's Close frame at once.
    with closing.protocol_mutex:
        closing.socket.sendall(Frame(Opcode.TEXT, b"close").serialize(mask=True))
        assert wait_until(lambda: client.send_request("count", 30) == "1 0", 30)
        if has_move:
            service.move_service()
        client.send_request("finish", 30)
        frames = [Frame(Opcode.TEXT, b"late"), Frame(Opcode.CLOSE, Close(4000, "").serialize())]
        with contextlib.suppress(OSError):
            closing.socket.sendall(b"".join(it.serialize(mask=True) for it in frames))
        assert wait_until(lambda: client.send_request("count", 30) == "0 1", 30)
    return client.send_request("results", 30)


with NodeCluster() as cluster:
    (cluster.root / "node_modules/jobs").mkdir()
    (cluster.root / "node_modules/jobs/index.js").write_text(PACKAGE)
    check_control_case("no move", EXPECTED, run_case("control", False))
    observed = run_case("trigger", True)
report_result(
    observed == EXPECTED, f"expected the results {EXPECTED!r}; observed the results {observed!r}"
)
