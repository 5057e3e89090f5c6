"""A move must keep a module's random value and the contents of built-in objects, or be refused.

Each program answers "kept" from its second message on. The control cases have no move.
"""

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = """
import { createCipheriv, randomUUID } from "node:crypto";
const state = {};
%s
wss.on("connection", (socket) => socket.on("message", () => socket.send(isKept() ? "kept" : "lost")));
await serve({ state });
"""
CASES = {
    "random": "const KEY = randomUUID(), isKept = () => (state.key ??= KEY) === KEY;",
    "cipher": """
const cipher = createCipheriv("aes-128-ctr", Buffer.alloc(16), Buffer.alloc(16));
function isKept() {
  const text = cipher.update("message").toString("hex");
  return text !== (state.text ??= text);
}""",
    "proxy": "const game = new Proxy({ score: 0 }, {}), isKept = () => ++game.score > 1;",
}


def list_lost_cases(has_move):
    lost_cases = []
    for case, code in CASES.items():
        service = cluster.create_service(f"{case}-{int(has_move)}", WS_PRELUDE + SOURCE % code)
        client = service.connect_client()
        client.send_request("", 30)
        if has_move:
            service.move_service()
        if client.send_request("", 30) != "kept":
            lost_cases.append(case)
    return lost_cases


with NodeCluster() as cluster:
    check_control_case("no move", [], list_lost_cases(False))
    lost_cases = list_lost_cases(True)
report_result(not lost_cases, f"expected no loss; observed the lost cases {lost_cases}")
