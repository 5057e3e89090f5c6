"""A move must keep the first change of a large table, or be refused.

The change follows the move's scan of variables. The option `snapshot`, which runs in the pause, stands for a
listener at that moment. The control case has a small table.
"""

from harness import report_result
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


def get_price(row_count):
    service = cluster.create_service(f"table-{row_count}", SOURCE, row_count)
    client = service.connect_client()
    service.move_service()
    return client.send_request("price", 30)


with NodeCluster() as cluster:
    check_control_case("a small table", "2", get_price(10))
    observed = get_price(20_000)
report_result(observed == "2", f"expected the price 2; observed the price {observed}")
