"""A lab whose gateways can be evacuated, and clients that report how each connection ended."""

import asyncio
import contextlib
import os
import re
import signal
import subprocess
import threading
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from websockets import ConnectionClosedError

from cluster import LEDGER_COMMAND, Node, is_process_running, wait_until
from lab import Lab, run_lab
from ledger_clients import Ledger, LineChannel, ReplyChecker, WebSocketChannel, open_channel

TCP_SCHEMES = ("tcp", "tls", "ws", "wss")
REPLY_TIMEOUT_S = 60
REQUEST_INTERVAL_S = 0.1

# Names a connection by its client's port and its public port.
Ports = tuple[int, int]


class EvacuationLab:
    """Powers the machines of a lab's gateways off and on."""

    def __init__(self, lab: Lab) -> None:
        self.lab = lab
        self.helpers: list[subprocess.Popen[bytes]] = []

    def create_ledgers(
        self, count: int, *options: str, schemes: Sequence[str] = TCP_SCHEMES
    ) -> list[Ledger]:
        ledgers = []
        for index in range(count):
            ports = {scheme: self.lab.allocate_port() for scheme in schemes}
            ledgers.append(Ledger(f"ledger-{index}", ports, self.lab.ca_file))
            listen = [f"--listen={scheme}://0.0.0.0:{port}" for scheme, port in ports.items()]
            name = ledgers[-1].name
            self.lab.run_command(
                "service", "create", name, *listen, *options, "--", *LEDGER_COMMAND
            )
        return ledgers

    def kill_helper(self, gateway: Node) -> None:
        os.kill(gateway.helper_pid, signal.SIGKILL)
        wait_until(lambda: not is_process_running(gateway.helper_pid), "the helper to exit")

    def start_helper(self, gateway: Node, wrapper: Sequence[str] = ()) -> None:
        log_file = Path(gateway.log_file).with_name("network-helper.log")
        start_count = log_file.read_text().count("is ready")
        with open(log_file, "ab") as log:
            command = [*wrap_command(gateway, wrapper), "--network-helper"]
            self.helpers.append(subprocess.Popen(command, stderr=log))
        gateway.helper_pid = self.helpers[-1].pid
        wait_until(lambda: log_file.read_text().count("is ready") > start_count, "the helper")

    def start_gateway(self, gateway: Node) -> None:
        self.lab.restart_node(gateway)
        wait_until(gateway.is_ready, f"{gateway.name} to be ready")
        # Control chooses a target only after its first heartbeat.
        wait_until(lambda: self.get_advertised_ips(gateway) is not None, "its heartbeat")

    def get_advertised_ips(self, gateway: Node) -> list[str] | None:
        loads = {entry["name"]: entry["load"] for entry in self.lab.run_json("gateway", "list")}
        load = loads[gateway.name]
        return load["profile"]["public_ips"] if load else None

    def run_ip(self, member: str, *arguments: str) -> str:
        command = ["ip", "-n", self.lab.get_namespace(member), *arguments]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    def list_client_ports(self, gateway: Node, public_ip: str) -> set[Ports]:
        """Return the ports of each connection that the machine of `gateway` has."""
        command = ["ss", "-N", gateway.namespace, "-Htn", "state", "established", "src", public_ip]
        lines = subprocess.run(command, check=True, capture_output=True, text=True).stdout
        matches = re.findall(r":(\d+) +\S+:(\d+)", lines)
        return {(int(remote), int(local)) for local, remote in matches}

    def assert_no_remains(self, gateway: Node) -> None:
        """Check that an evacuation has left the machine as it was."""
        assert ": splice" not in self.run_ip(gateway.name, "link")
        assert "metric 7400" not in self.run_ip(gateway.name, "route", "show", "table", "local")
        assert not Path(gateway.data_directory, "evacuation.json").exists()


def wrap_command(gateway: Node, wrapper: Sequence[str]) -> list[str]:
    """Return the command of `gateway`, with `wrapper` inside its namespace."""
    index = gateway.command.index(gateway.namespace) + 1
    return [*gateway.command[:index], *wrapper, *gateway.command[index:]]


@contextlib.contextmanager
def run_evacuation_lab(directory: Path, *options: str) -> Iterator[EvacuationLab]:
    with run_lab(directory, "--evacuation", "--control-nodes=1", *options) as lab:
        machines = EvacuationLab(lab)
        sockets = [Path(it.data_directory, "network-helper.sock") for it in lab.gateways]
        wait_until(lambda: all(path.exists() for path in sockets), "the network helpers")
        try:
            yield machines
        finally:
            for helper in machines.helpers:
                helper.kill()
                helper.wait()


@contextlib.contextmanager
def repeat_in_thread(action: Callable[[], object], interval_s: float) -> Iterator[None]:
    is_stopped = threading.Event()

    def repeat_action() -> None:
        while not is_stopped.wait(interval_s):
            action()

    with ThreadPoolExecutor() as executor:
        result = executor.submit(repeat_action)
        try:
            yield
        finally:
            is_stopped.set()
        result.result()


@dataclass
class Load:
    """Verified clients. A wrong byte or a hang fails the test."""

    public_ip: str
    open_ports: set[Ports] = field(default_factory=set)
    reset_ports: set[Ports] = field(default_factory=set)
    is_stopping: bool = False

    async def run_client(self, ledger: Ledger, scheme: str) -> None:
        checker, ports = ReplyChecker(ledger), None
        try:
            async with open_channel(ledger, self.public_ip, scheme) as channel:
                assert isinstance(channel, LineChannel | WebSocketChannel)
                ports = channel.get_ports()
                while not self.is_stopping:
                    request = b"x" * (1 + checker.sequence * 37 % 3000)
                    await channel.send_request(request)
                    async with asyncio.timeout(REPLY_TIMEOUT_S):
                        checker.check_reply(request, await channel.receive_reply())
                    self.open_ports.add(ports)
                    await asyncio.sleep(REQUEST_INTERVAL_S)
                await channel.send_request(b"last")
                async with asyncio.timeout(REPLY_TIMEOUT_S):
                    checker.check_reply(b"last", await channel.receive_reply())
                    await channel.close_cleanly(checker.sequence)
        except (ConnectionError, ConnectionClosedError):
            if ports is None:
                raise
            self.reset_ports.add(ports)


@contextlib.asynccontextmanager
async def run_load(ledgers: list[Ledger], public_ip: str, count: int) -> AsyncIterator[Load]:
    """Keep `count` clients of each scheme and service busy, and close them cleanly at the end."""
    load = Load(public_ip)
    clients = [(ledger, scheme) for ledger in ledgers for scheme in ledger.ports] * count
    async with asyncio.TaskGroup() as tasks:
        for ledger, scheme in clients:
            tasks.create_task(load.run_client(ledger, scheme))
        await asyncio.to_thread(
            wait_until, lambda: len(load.open_ports) == len(clients), "every client's first reply"
        )
        yield load
        load.is_stopping = True
