"""Builds the programs in sdk/go/testdata, and talks to a server of lines."""

import contextlib
import socket
import subprocess
from pathlib import Path

from sidecar_commands import SDK_DIRECTORY

TIMEOUT_S = 60


def build_go_program(directory: Path, name: str, *options: str) -> str:
    program = str(directory / name)
    command = ["go", "build", "-buildvcs=false", *options, "-o", program, f"./testdata/{name}"]
    subprocess.run(command, cwd=SDK_DIRECTORY / "go", check=True)
    return program


class LineClient:
    """Its methods are named as those of a WebSocket client."""

    def __init__(self, stack: contextlib.ExitStack, address: tuple[str, int]) -> None:
        self.socket = stack.enter_context(socket.create_connection(address, TIMEOUT_S))
        self.lines = stack.enter_context(self.socket.makefile())

    def send(self, line: str) -> None:
        self.socket.sendall(f"{line}\n".encode())

    def recv(self, timeout_s: float = TIMEOUT_S) -> str:
        self.socket.settimeout(timeout_s)
        return self.lines.readline().removesuffix("\n")

    def send_request(self, line: str) -> str:
        self.send(line)
        return self.recv()
