"""Known (journal-j-z.md, row 5): a move must await a listener's work, or be refused.

- callback: a query on a pooled connection that takes a callback and creates no promise.
- promise: a promise that the listener does not return, and that is over 5 s old.

In the control cases the listener returns a promise for the same work.
"""

import time

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

CALLBACK = (
    WS_PRELUDE
    + """
import { createPool } from "callback-pool";
const pool = createPool(Number(process.argv[2]));
wss.on("connection", (socket) => socket.on("message", (data) => {
  if (`${data}` === "unreturned") pool.query("BLPOP empty 3", () => socket.send("done"));
  else return new Promise((resolve) => pool.query("BLPOP empty 3", resolve)).then(() => socket.send("done"));
}));
await serve();
"""
)
PROMISE = (
    WS_PRELUDE
    + """
import { runJob } from "callback-pool";
wss.on("connection", (socket) => socket.on("message", (data) => {
  const job = runJob().then(() => socket.send("done"));
  if (`${data}` !== "unreturned") return job;
}));
await serve();
"""
)
PACKAGE = """
const { connect } = require("node:net");
exports.createPool = (port) => {
  const callbacks = [];
  const socket = connect(port, "127.0.0.1").on("data", (reply) => callbacks.shift()(reply));
  return { query(command, callback) { callbacks.push(callback); socket.write(`${command}\\r\\n`); } };
};
// A job of another thread, which takes 9 s.
exports.runJob = async () => { await Atomics.waitAsync(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 9000).value; };
"""
CASES = {"callback": (CALLBACK, 0.1), "promise": (PROMISE, 6)}
EXPECTED = dict.fromkeys(CASES, "done")


def run_case(name, mode):
    source, delay_s = CASES[name]
    service = cluster.create_service(f"{name}-{mode}", source, redis_port)
    client = service.connect_client()
    client.send_message(mode)
    time.sleep(delay_s)
    service.move_service()
    return client.receive_message(7)


with NodeCluster() as cluster:
    (cluster.root / "node_modules/callback-pool").mkdir()
    (cluster.root / "node_modules/callback-pool/index.js").write_text(PACKAGE)
    redis_port, _ = cluster.start_redis()
    check_control_case(
        "returned promises", EXPECTED, {name: run_case(name, "returned") for name in CASES}
    )
    observed = {name: run_case(name, "unreturned") for name in CASES}
report_result(observed == EXPECTED, f"expected {EXPECTED}; observed {observed}")
