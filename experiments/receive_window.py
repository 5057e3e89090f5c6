"""Counts the sockets that drop segments when a fixed receive buffer is not read."""

import contextlib
import socket
import struct

SOCKET_COUNT = 10
SO_MEMINFO = 55
BUFFER_BYTES = 64 << 10


def count_dropping_sockets(listener_limit: int, socket_limit: int, write_bytes: int) -> int:
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        if listener_limit:
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, listener_limit)
        pairs = []
        for _ in range(SOCKET_COUNT):
            client = stack.enter_context(socket.create_connection(listener.getsockname()))
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            client.setblocking(False)
            server = stack.enter_context(listener.accept()[0])
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
            server.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, socket_limit)
            for _ in range(100):
                client.send(bytes(write_bytes))
                server.recv(1 << 20)
            pairs.append((client, server))
        for client, server in pairs * (300_000 // write_bytes):
            with contextlib.suppress(BlockingIOError):
                client.send(bytes(write_bytes))
                server.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        statistics = (server.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, 36) for _, server in pairs)
        return sum(struct.unpack("9I", fields)[8] > 0 for fields in statistics)


for limits in [(0, 2 * BUFFER_BYTES), (0, BUFFER_BYTES), ((2 << 20) - 1, 2 * BUFFER_BYTES)]:
    sizes = (32, 100, 300, 1000, 1500, 4000)
    print(limits, {size: count_dropping_sockets(*limits, size) for size in sizes})
