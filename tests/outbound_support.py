"""Destinations of an unmodified server's own connections, and what tests ask about those."""

import contextlib
import os
import select
import socket
import threading
from typing import Self

from cluster import Cluster, Node, wait_until
from forwarded_server import TIMEOUT_S, EvaluatingClient


class Destination:
    """A listener that closes the connections that it has accepted when it is closed."""

    def __init__(self, ip: str = "127.0.0.1", backlog: int = 128) -> None:
        family = socket.AF_INET6 if ":" in ip else socket.AF_INET
        self.listener = socket.create_server((ip, 0), family=family, backlog=backlog)
        self.listener.settimeout(TIMEOUT_S)
        self.address: tuple[str, int] = self.listener.getsockname()[:2]
        self.text = f"[{ip}]:{self.address[1]}" if ":" in ip else f"{ip}:{self.address[1]}"
        self.peers: list[socket.socket] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for it in [self.listener, *self.peers]:
            with contextlib.suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)
            it.close()

    def accept(self) -> socket.socket:
        self.peers.append(self.listener.accept()[0])
        self.peers[-1].settimeout(TIMEOUT_S)
        return self.peers[-1]

    def has_pending_connection(self) -> bool:
        return bool(select.select([self.listener], [], [], 0)[0])

    def open_connection(self, client: EvaluatingClient, name: str = "outbound") -> socket.socket:
        """Have the server connect its variable `name`, and return this end."""
        assert client.execute(f"{name} = socket.create_connection({self.address})") is None
        return self.accept()

    def exchange_bytes(
        self, client: EvaluatingClient, peer: socket.socket, name: str = "outbound"
    ) -> None:
        """Check both directions between `peer` and the server's variable `name`."""
        request, answer = os.urandom(8), os.urandom(8)
        assert client.execute(f"{name}.sendall({request!r})") is None
        assert peer.recv(99) == request
        peer.sendall(answer)
        assert client.evaluate(f"{name}.recv(99)") == answer

    def start_echo(self) -> None:
        """Answer each connection's whole input, one connection at a time."""

        def serve_connections() -> None:
            with contextlib.suppress(OSError):
                while True:
                    with self.listener.accept()[0] as peer, peer.makefile("rb") as reader:
                        peer.sendall(reader.read())

        threading.Thread(target=serve_connections, daemon=True).start()


def create_server(
    cluster: Cluster, name: str, command: list[str], *options: str
) -> tuple[str, int]:
    """Create a TCP service with `options`, and return its address on the first gateway."""
    port = cluster.allocate_port()
    listen = f"--listen=tcp://0.0.0.0:{port}"
    cluster.run_command("service", "create", name, listen, *options, "--", *command)
    return cluster.gateways[0].public_ip, port


def move_service(cluster: Cluster, name: str, *options: str) -> None:
    move = cluster.run_json("move", name, *options)
    assert (move["outcome"], move["mode"]) == ("completed", "move")
    assert not move.get("is_state_lost")


def find_carrier(cluster: Cluster, name: str) -> Node:
    """Return the gateway that has the service's outbound connections, once exactly one has any."""

    def find_only_name() -> str | None:
        names = list(cluster.run_json("service", "get", name)["outbound_connections"])
        return names[0] if len(names) == 1 else None

    return cluster.get_node(wait_until(find_only_name, f"the outbound connections of {name}"))
