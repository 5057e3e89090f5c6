"""Replies to messages that a TCP FIN directly follows must arrive, as on the stock server.

The control cases are the stock server and a synchronous listener. No case has a move.
"""

import socket

from harness import report_result
from node_support import WS_PRELUDE, NodeCluster, check_control_case

SOURCE = """
wss.on("connection", (socket) => socket.on("message", async (data) => { %s socket.send(`${data}`); }));
await serve();
"""
CONNECTION_COUNT = 100
UPGRADE_REQUEST = (
    b"GET / HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n"
)
# Text frames with the payload "a". That of the client has a zero mask.
REQUEST_FRAME, REPLY_FRAME = b"\x81\x81\0\0\0\0a", b"\x81\x01a"


def receives_reply(address):
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), 60) as client, client.makefile("rb") as reader:
        client.sendall(UPGRADE_REQUEST)
        assert b" 101 " in reader.readline()
        while reader.readline().strip():
            pass
        # MSG_MORE puts the frame and the FIN in one segment.
        client.sendall(REQUEST_FRAME, socket.MSG_MORE)
        client.shutdown(socket.SHUT_WR)
        return reader.read(len(REPLY_FRAME)) == REPLY_FRAME


def has_lost_reply(service):
    return not all(receives_reply(service.address) for _ in range(CONNECTION_COUNT))


with NodeCluster() as cluster:
    source = WS_PRELUDE + SOURCE % "await null;"
    check_control_case("stock", False, has_lost_reply(cluster.start_stock_server("stock", source)))
    control_service = cluster.create_service("control", WS_PRELUDE + SOURCE % "")
    check_control_case("synchronous", False, has_lost_reply(control_service))
    is_lost = has_lost_reply(cluster.create_service("match", source))
report_result(not is_lost, f"expected every reply; observed is_lost={is_lost}")
