"""A move must keep the first change of a large table, or be refused.

The change follows the move's scan of variables. The option `snapshot`, which runs in the pause, stands for a
listener at that moment. The control case has a small table.

The checks also miss each of `STEP_CASES`, whose control cases have no move.
"""

from harness import BINARY, report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = (
    WS_PRELUDE
    + """
const table = new Map(Array.from({ length: Number(process.argv[2]) }, (_, index) => [index, { price: 1 }]));
process.on("sale", () => { table.get(7).price = 2; });
wss.on("connection", (socket) => socket.on("message", () => socket.send(`${table.get(7).price}`)));
await serve({ snapshot: () => process.emit("sale"), restore() {} });
"""
)
STEP_SOURCE = """
%s
wss.on("connection", (socket) => socket.on("message", (data) => socket.send(`${runStep(`${data}`)}`)));
await serve();
"""
STEP_CASES = {
    "cache": """
import { mkdtempSync } from "node:fs";
const createDirectory = () => mkdtempSync(process.argv[1]);
let directory;
function runStep() {
  if (!directory) directory = createDirectory();
  return directory;
}""",
    "package": 'import { runStep } from "settings";',
    "rollout": """
let getPhase = () => "lobby";
function runStep(text) {
  if (text === "set") getPhase = () => "game";
  return getPhase();
}""",
}
PACKAGE = """
let isSet = false;
exports.runStep = (text) => (isSet ||= text === "set");
"""


def list_changed_cases(has_move):
    """Returns the cases whose reply to "get" differs from their earlier reply to "set"."""
    changed_cases = []
    for case, code in STEP_CASES.items():
        name, source = f"{case}-{int(has_move)}", WS_PRELUDE + STEP_SOURCE % code
        service = cluster.create_service(name, source)
        client = service.connect_client()
        expected = client.send_request("set", 30)
        if has_move and case == "rollout":
            command = [BINARY, "sidecar", "--", "node", cluster.write_module("next", source)]
            cluster.run_command("service", "update", name, "--", *command)
            cluster.run_command("rollout", "start", "--service", name, check=False)
        elif has_move:
            service.move_service()
        if client.send_request("get", 30) != expected:
            changed_cases.append(case)
    return changed_cases


def get_price(row_count):
    service = cluster.create_service(f"table-{row_count}", SOURCE, row_count)
    client = service.connect_client()
    service.move_service()
    return client.send_request("price", 30)


with NodeCluster() as cluster:
    check_control_case("a small table", "2", get_price(10))
    (cluster.root / "node_modules/settings").mkdir()
    (cluster.root / "node_modules/settings/index.js").write_text(PACKAGE)
    check_control_case("no move", [], list_changed_cases(False))
    changed_cases, price = list_changed_cases(True), get_price(20_000)
report_result(
    not changed_cases and price == "2",
    f"expected no change and the price 2; changed: {changed_cases}; observed the price {price}",
)
