"""An evacuation with faults while its hook runs, a stateful firewall, and a zone's dry run."""

import contextlib
import json
import socket
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cluster import LEDGER_COMMAND, Node, wait_until
from gateway_evacuation import EvacuationLab, run_evacuation_lab, wrap_command
from ledger_clients import Ledger
from network_helper import restart_helper_without_root
from test_gateway_evacuation import connect_client, exchange_line, expect_refusal

# Like the lab's hook. It waits while the file `blocked` exists.
HOOK_SCRIPT = """
cd "$0"
echo "$1" >> calls
while [ -e blocked ]; do sleep 0.05; done
if [ "$1" = remove ]; then exec ip address flush dev lo to "$2"; fi
namespace=$(ip netns identify)
link_ip=$(ip -4 -brief address show public | awk '{ split($3, parts, "/"); print parts[1] }')
ip address replace "$2" dev lo
ip -n "${namespace%gateway-*}router" route replace "$2" via "$link_ip"
"""


@dataclass
class Hook:
    directory: Path

    def get_option(self) -> str:
        command = ["sh", "-ec", HOOK_SCRIPT, str(self.directory)]
        return f"--set=gateway.evacuation.address_hook={json.dumps(command)}"

    def list_calls(self) -> list[str]:
        path = self.directory / "calls"
        return path.read_text().split() if path.exists() else []

    @contextlib.contextmanager
    def block_calls(self) -> Iterator[None]:
        (self.directory / "blocked").touch()
        try:
            yield
        finally:
            (self.directory / "blocked").unlink()


def evacuate_until_hook(machines: EvacuationLab, hook: Hook) -> None:
    options = ["--to=gateway-2", "--timeout=1"]
    wait_until(lambda: expect_refusal(machines, *options) and hook.list_calls(), "the hook")


def wait_for_log(gateway: Node, text: str) -> None:
    wait_until(lambda: text in Path(gateway.log_file).read_text(), f"{text!r} in the log", 60)


def add_stateful_firewall(machines: EvacuationLab, gateway: Node) -> None:
    chain = "chain input { type filter hook input priority 0; ct state invalid drop; }"
    with machines.lab.enter_namespace(gateway.name):
        subprocess.run(["nft", f"table inet test {{ {chain}; }}"], check=True)


def test_forwarding_resumes_after_a_partition_while_the_hook_hangs(tmp_path: Path) -> None:
    hook = Hook(tmp_path)
    with run_evacuation_lab(tmp_path / "lab", "--hosts=1", hook.get_option()) as machines:
        lab, (source, _) = machines.lab, machines.lab.gateways
        client, checker = connect_client(machines.create_ledgers(1)[0], source.public_ip)
        with client:
            client.settimeout(30)
            with hook.block_calls():
                evacuate_until_hook(machines, hook)
                lab.add_partition("--from=gateway-1", "--to=gateway-2")
                wait_for_log(source, "lost the connection to the target")
                lab.heal_partitions()
                exchange_line(client, checker)
            wait_for_log(source, "evacuated the gateway")
            exchange_line(client, checker)
        assert hook.list_calls() == ["add", "remove"]


def test_rebooted_source_leaves_an_address_that_has_moved_on(tmp_path: Path) -> None:
    hook = Hook(tmp_path)
    # The target's session expires after twice this timeout, and the source gives up after it.
    options = ["--gateways=3", "--hosts=1", "--set=gateway.timeouts.tunnel_ms=10000"]
    with run_evacuation_lab(tmp_path / "lab", *options, hook.get_option()) as machines:
        lab, (source, target, _) = machines.lab, machines.lab.gateways
        client, checker = connect_client(machines.create_ledgers(1)[0], source.public_ip)
        with client:
            with hook.block_calls():
                evacuate_until_hook(machines, hook)
                source.kill()
                machines.kill_helper(source)
                machines.run_ip(source.name, "address", "delete", source.public_ip, "dev", "lo")
            wait_for_log(target, "the evacuation has ended")
            lab.run_command("gateway", "evacuate", "gateway-2", "--to=gateway-3")
            calls = hook.list_calls()
            machines.start_helper(source)
            machines.start_gateway(source)
            plan_file = Path(source.data_directory, "evacuation.json")
            wait_until(lambda: not plan_file.exists(), "the resumed evacuation to end", 60)
            exchange_line(client, checker)
        assert hook.list_calls() == calls
        machines.assert_no_remains(source)


def test_address_of_two_gateways_does_not_move_to_a_third(tmp_path: Path) -> None:
    """A target that crashes while its hook runs gets the address, and the source keeps it."""

    def list_duplicate_addresses() -> list[str]:
        problems = lab.run_json("status")["problems"]
        return [it["subject"] for it in problems if it["kind"] == "duplicate_address"]

    def try_evacuation(source_name: str, target_name: str) -> bool:
        """A gateway refuses while it runs the hook to reconcile its addresses."""
        arguments = ["gateway", "evacuate", source_name, f"--to={target_name}"]
        result = lab.run_command(*arguments, check=False)
        assert result.returncode == 0 or "running evacuation.address_hook" in result.stderr
        return result.returncode == 0

    hook = Hook(tmp_path)
    options = ["--gateways=3", "--hosts=1", hook.get_option()]
    with run_evacuation_lab(tmp_path / "lab", *options) as machines:
        lab, (source, target, _) = machines.lab, machines.lab.gateways
        (ledger,), public_ip = machines.create_ledgers(1), source.public_ip
        with hook.block_calls():
            evacuate_until_hook(machines, hook)
            target.kill()
        # Without its helper, the source does not give the address up by itself.
        machines.kill_helper(source)
        machines.start_gateway(target)
        wait_for_log(source, "the evacuation has failed")
        wait_until(lambda: public_ip in (machines.get_advertised_ips(target) or []), "the address")
        wait_until(lambda: list_duplicate_addresses() == [public_ip], "the problem")
        client, checker = connect_client(ledger, public_ip)
        with client:
            assert f"gateway-2 has {public_ip} too" in expect_refusal(machines)
            machines.start_helper(source)
            wait_until(lambda: try_evacuation("gateway-1", "gateway-2"), "the repair")
            wait_until(lambda: list_duplicate_addresses() == [], "the problem to end")
            wait_until(lambda: try_evacuation("gateway-2", "gateway-3"), "the next evacuation")
            exchange_line(client, checker)


def test_dry_run_of_a_zone_names_the_blockers_of_its_gateways(tmp_path: Path) -> None:
    with run_evacuation_lab(tmp_path, "--hosts=1", "--set=gateway-1.failure_domain=a") as machines:
        lab, arguments = machines.lab, ["zone", "evacuate", "a", "--dry-run"]
        machines.create_ledgers(1)
        assert "1 gateways would pass on" in lab.run_command(*arguments).stdout
        machines.kill_helper(lab.gateways[1])
        result = lab.run_command(*arguments, check=False)
        assert result.returncode == 1
        assert "gateway-2 cannot take the connections" in result.stderr
        assert "1 gateways would drain" in lab.run_command(*arguments, "--close-over=1").stdout


def test_half_closed_connection_passes_a_stateful_firewall(tmp_path: Path) -> None:
    with run_evacuation_lab(tmp_path, "--hosts=1") as machines:
        lab, (source, target) = machines.lab, machines.lab.gateways
        add_stateful_firewall(machines, target)
        with socket.socket() as client:
            # The unread reply keeps the connection open at the gateway.
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            client.settimeout(60)
            client.connect((source.public_ip, machines.create_ledgers(1)[0].ports["tcp"]))
            request = b"x" * 30_000
            client.sendall(request + b"\n")
            client.shutdown(socket.SHUT_WR)
            assert client.recv(1, socket.MSG_PEEK)
            assert lab.run_json("gateway", "evacuate", source.name)["moved_connection_count"] == 1
            reply, last_line = client.makefile("rb").read().splitlines()
        assert reply.endswith(request)
        assert last_line == b"end 1"


def test_helper_does_not_start_without_the_bind_capability(tmp_path: Path) -> None:
    with run_evacuation_lab(tmp_path, "--hosts=1") as machines:
        gateway = machines.lab.gateways[0]
        machines.kill_helper(gateway)
        command = wrap_command(gateway, ["setpriv", "--bounding-set=-all,+net_admin,+bpf"])
        result = subprocess.run(
            [*command, "--network-helper"], capture_output=True, text=True, timeout=60, check=False
        )
        assert result.returncode == 1
        assert "needs CAP_NET_BIND_SERVICE" in result.stderr


def test_evacuated_gateway_is_a_spare_and_no_problem(tmp_path: Path) -> None:
    def list_gateway_problems() -> list[tuple[str, str]]:
        problems = lab.run_json("status")["problems"]
        return [(it["kind"], it["severity"]) for it in problems if it["subject"] == source.name]

    with run_evacuation_lab(tmp_path, "--hosts=1") as machines:
        lab, (source, target) = machines.lab, machines.lab.gateways
        lab.run_command("gateway", "evacuate", source.name)
        wait_until(lambda: machines.get_advertised_ips(source) == [], "the source's heartbeat")
        wait_until(
            lambda: source.public_ip in (machines.get_advertised_ips(target) or []),
            "the target's heartbeat",
        )
        wait_until(lambda: list_gateway_problems() == [], "a status without the spare")
        rows = [line.split() for line in lab.run_command("gateway", "list").stdout.splitlines()]
        assert [row[0] for row in rows if source.public_ip in row] == [target.name]

        source.kill()
        wait_until(lambda: list_gateway_problems() == [("gateway_silent", "warning")], "silence")
        # No client can reach the group once its last gateway with an address is silent too.
        target.kill()
        wait_until(lambda: list_gateway_problems() == [("gateway_silent", "critical")], "an outage")


def test_connection_returns_through_a_firewall_with_the_privileges_of_the_shipped_unit(
    tmp_path: Path,
) -> None:
    """The first machine's conntrack still has the connection's old sequence numbers.

    The port is below 1024, so an import needs CAP_NET_BIND_SERVICE.
    """
    # The test sets the router's route, as a routing daemon would.
    script = "if [ $1 = add ]; then ip address replace $2 dev lo; else ip a flush dev lo to $2; fi"
    option = f"--set=gateway.evacuation.address_hook={json.dumps(['sh', '-c', script, 'hook'])}"

    def evacuate_gateway(source: Node, target: Node) -> None:
        with ThreadPoolExecutor() as executor:
            result = executor.submit(lab.run_command, "gateway", "evacuate", source.name)
            wait_until(
                lambda: result.done() or f"{ip}/32" in machines.run_ip(target.name, "address"),
                "the hook",
            )
            link_ip = target.public_ip.replace("198.20.", "198.18.")
            machines.run_ip("router", "route", "replace", ip, "via", link_ip)
            result.result()

    with run_evacuation_lab(tmp_path, "--hosts=1", option) as machines:
        lab, (first, second) = machines.lab, machines.lab.gateways
        for gateway in lab.gateways:
            add_stateful_firewall(machines, gateway)
            restart_helper_without_root(machines, gateway)
        ip, request = first.public_ip, b"x" * 10_000
        listen_option = "--listen=tcp://0.0.0.0:443"
        lab.run_command("service", "create", "ledger", listen_option, "--", *LEDGER_COMMAND)
        client, checker = connect_client(Ledger("ledger", {"tcp": 443}, lab.ca_file), ip)
        with client, client.makefile("rb") as replies:
            for source, target in [(first, second), (second, first)]:
                evacuate_gateway(source, target)
                # Moves the sequence numbers beyond the window of the source's entry.
                for _ in range(200):
                    client.sendall(request + b"\n")
                    checker.check_reply(request, replies.readline().removesuffix(b"\n"))
                machines.assert_no_remains(source)
