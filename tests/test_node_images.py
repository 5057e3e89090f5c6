"""A program under a Node adapter moves as an image, and takes a rollout only by its option."""

import contextlib
import json
import os
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from websockets.exceptions import ConnectionClosed, InvalidHandshake
from websockets.sync.client import ClientConnection, connect

from chat_servers import create_chat_service, run_chat_clients
from cluster import Cluster, run_dev_cluster, wait_until
from shutdowns import DEPARTURE_CAUSES, cause_departure
from sidecar_commands import SDK_DIRECTORY, build_node_command, wrap_in_sidecar
from store_client import build_join_environment

TIMEOUT_S = 60
ADVICE = "add allowsRollouts: true to the adapter's options"
LISTENER_LINE = "the connection listener has run"
TRAFFIC = {"clientCount": 3, "roomSize": 3, "senderCount": 1, "windowSize": 1}
NO_NAMESPACES = "--env=SPLICE_NAMESPACES=off"


def build_command(**options: Any) -> list[str]:
    return wrap_in_sidecar([*build_node_command("test/undeclared-service.js"), json.dumps(options)])


def evaluate(client: ClientConnection, expression: str) -> Any:
    client.send(expression)
    return json.loads(client.recv(TIMEOUT_S))


@contextlib.contextmanager
def run_service(
    cluster: Cluster, name: str, *create_options: str, **options: Any
) -> Iterator[ClientConnection]:
    """Yield a client whose first message has changed declared and undeclared state."""
    port = cluster.allocate_port()
    listen = f"--listen=ws://0.0.0.0:{port}"
    command = build_command(**options)
    cluster.run_command("service", "create", name, listen, *create_options, "--", *command)
    try:
        with connect(f"ws://{cluster.gateways[0].public_ip}:{port}", proxy=None) as client:
            assert evaluate(client, "++state.count") == 1
            yield client
    finally:
        cluster.run_command("service", "delete", name, check=False)


def count_messages(client: ClientConnection) -> list[int]:
    """Return the declared and the undeclared count, both with this message."""
    return list(evaluate(client, "[++state.count, messageCount]"))


def roll_out(
    cluster: Cluster, name: str, *arguments: str, **options: Any
) -> subprocess.CompletedProcess[str]:
    cluster.run_command("service", "update", name, "--", *build_command(**options))
    return cluster.run_command("rollout", "start", f"--service={name}", *arguments, check=False)


def test_undeclared_state_and_work_continue(cluster: Cluster) -> None:
    unchanging_values = """started.then(() => [
        counts, key, state.bytes[0], state.date.getTime(), Object.isFrozen(state.rules),
        socket.game === state, isRecovered(socket), table.get(7), getPhase(),
        Math.abs(Date.now() - performance.now() - origin) < 1000])"""
    with run_service(cluster, "undeclared") as client:
        evaluate(
            client,
            """void (socket.game = state, table.get(7).price = 2, scope.getPhase = () => "game",
            scope.origin = Date.now() - performance.now(),
            job.promise.then(() => proxy.score += 10),
            scope.sleepEnd = sleep(1).then(() => sleep(3000)).then(() => performance.now()),
            scope.sleepStart = performance.now())""",
        )
        wait_until(lambda: evaluate(client, "counts.interval") == 3, "the module's interval")
        expected = evaluate(client, unchanging_values)
        assert expected[0] == {"interval": 3, "loop": 3, "timeout": 1, "connection": 1}
        first_epoch, blocks = evaluate(client, "instance.epoch"), set()
        for move_index, options in enumerate([[], ["--force"], []]):
            cluster.run_command("move", "undeclared", "--max-attempts=1", *options)
            assert evaluate(client, unchanging_values) == expected
            assert evaluate(client, "proxy.score++") == move_index
            blocks.add(evaluate(client, "cipher.update('message').toString('hex')"))
        assert len(blocks) == 3
        assert evaluate(client, "instance.epoch") > first_epoch
        assert evaluate(client, "sleep(1, job.resolve()).then(() => proxy.score)") == 13
        assert evaluate(client, "sleepEnd.then((time) => time - sleepStart)") >= 3000


def test_image_carries_the_input_of_a_blocked_program(cluster: Cluster) -> None:
    messages = [os.urandom(20_000) for _ in range(300)]
    with run_service(cluster, "blocked") as client:
        # Both directions of the sidecar's socket fill while the program waits for the file.
        client.send(
            """(() => { socket.send(Buffer.alloc(900_000, 1));
            const cell = new Int32Array(new SharedArrayBuffer(4));
            while (!fs.existsSync("go")) Atomics.wait(cell, 0, 0, 5); })()"""
        )
        sender = threading.Thread(target=lambda: list(map(client.send, messages)))
        sender.start()
        for _ in range(2):
            cluster.run_command("move", "blocked", "--max-attempts=1")
        Path(f"/proc/{cluster.get_holder('blocked')['pid']}/cwd/go").touch()
        assert client.recv(TIMEOUT_S) == b"\1" * 900_000
        replies = [client.recv(TIMEOUT_S) for _ in range(len(messages) + 1)]
        sender.join()
        assert [it for it in replies if it != "null"] == messages


def test_output_before_a_finish_and_an_exit_arrives(cluster: Cluster) -> None:
    with run_service(cluster, "exiting") as client:
        client.send(
            """(Array.from({ length: 8 }, () => socket.send(Buffer.alloc(500_000))),
            context.finishService(), process.exit())"""
        )
        with contextlib.suppress(ConnectionClosed):
            for _ in range(50):
                client.send("0")
        assert [len(it) for it in client] == [500_000] * 8


def test_each_departure_carries_the_running_image(tmp_path: Path) -> None:
    with (
        run_dev_cluster(tmp_path, "--control-nodes=1", "--gateways=1", "--hosts=4") as cluster,
        run_service(cluster, "chat", allowsRollouts=True) as client,
    ):
        cluster.run_command("service", "update", "chat", "--", "/missing/program")
        for count, cause in enumerate(DEPARTURE_CAUSES, start=2):
            holder = cluster.get_holder("chat")
            cause_departure(cluster, holder, cause)
            cluster.wait_for_new_holder("chat", holder)
            assert count_messages(client) == [count, count], cause


def test_rollout_needs_the_option_in_the_new_program(cluster: Cluster) -> None:
    with run_service(cluster, "deployed") as client:
        result = roll_out(cluster, "deployed", revision=2)
        assert result.returncode == 1
        assert ADVICE in result.stderr + result.stdout
        logs = cluster.run_command("service", "logs", "deployed").stdout
        assert logs.count(LISTENER_LINE) == 1
        cluster.run_command("move", "deployed")
        assert count_messages(client) == [2, 2]

        assert roll_out(cluster, "deployed", allowsRollouts=True).returncode == 0
        assert count_messages(client) == [3, 1]
        cluster.run_command("move", "deployed")
        assert count_messages(client) == [4, 2]


def test_rollout_never_interrupts_a_handler_unless_it_restarts_the_service(
    cluster: Cluster,
) -> None:
    with run_service(cluster, "busy", allowsRollouts=True) as client:
        client.send("job.promise")
        assert evaluate(client, "++state.count") == 2
        cluster.run_command("move", "busy", "--max-attempts=1")
        result = roll_out(cluster, "busy", allowsRollouts=True, revision=2)
        assert 'a listener of "message" on the WebSocket of' in result.stderr + result.stdout
        generation = cluster.run_json("service", "get", "busy")["generation"]
        assert count_messages(client) == [3, 4]

        assert roll_out(cluster, "busy", "--force", allowsRollouts=True, revision=3).returncode == 0
        assert cluster.run_json("service", "get", "busy")["generation"] > generation
        with pytest.raises(ConnectionClosed):
            client.recv(TIMEOUT_S)


def test_only_the_option_moves_a_program_without_namespaces(cluster: Cluster) -> None:
    with run_service(cluster, "plain", NO_NAMESPACES) as client:
        cause = wait_until(
            lambda: cluster.run_json("service", "get", "plain")["move_refusal"], "the refusal"
        )
        assert ADVICE in cause
        assert "SPLICE_NAMESPACES is off" in cause
        assert ADVICE in cluster.run_command("move", "plain", check=False).stderr
        assert count_messages(client) == [2, 2]
    with run_service(cluster, "declared", NO_NAMESPACES, allowsRollouts=True) as client:
        cluster.run_command("move", "declared")
        assert count_messages(client) == [2, 1]


def test_policy_deploys_no_replaced_program_on_a_host_without_namespaces(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    source = f"import {json.dumps(str(SDK_DIRECTORY / 'typescript/test/undeclared-service.js'))};"
    (program := tmp_path / "program.mjs").write_text(source)
    command = wrap_in_sidecar(["node", str(program), '{"allowsRollouts": true}'])
    options = "--control-nodes=1", "--gateways=1", "--hosts=2"
    with run_dev_cluster(tmp_path / "cluster", *options) as cluster:
        port = cluster.create_service("chat", "ws", command=command)["ws"]
        host = cluster.get_holder("chat")["host"]
        target = next(agent for agent in cluster.agents if agent.name != host)
        monkeypatch.setenv("SPLICE_NAMESPACES", "off")
        target.kill()
        cluster.restart_node(target)
        wait_until(target.is_ready, "the restarted agent")
        with connect(f"ws://{cluster.gateways[0].public_ip}:{port}", proxy=None) as client:
            assert count_messages(client) == [1, 1]
            program.write_text(source + "// Another program.")
            cluster.run_command("reshuffle", "policy", "--interval=0.5")
            wait_until(
                lambda: "completed" in cluster.run_command("moves", "list").stdout, "a move", 90
            )
            assert count_messages(client) == [2, 2]
            program.write_text(source)
            cluster.run_command("host", "evacuate", host)
            assert cluster.get_holder("chat")["host"] == target.name
            assert count_messages(client) == [3, 1]


def test_evacuation_deploys_no_replaced_program_without_namespaces(tmp_path: Path) -> None:
    source = f"import {json.dumps(str(SDK_DIRECTORY / 'typescript/test/undeclared-service.js'))};"
    (program := tmp_path / "program.mjs").write_text(source)
    command = wrap_in_sidecar(["node", str(program), '{"allowsRollouts": true}'])
    options = "--control-nodes=1", "--gateways=1", "--hosts=2"
    with run_dev_cluster(tmp_path / "cluster", *options) as cluster:
        command = ["env", "SPLICE_NAMESPACES=off", *command]
        port = cluster.create_service("chat", "ws", command=command)["ws"]
        host = cluster.get_holder("chat")["host"]
        with connect(f"ws://{cluster.gateways[0].public_ip}:{port}", proxy=None) as client:
            assert count_messages(client) == [1, 1]
            program.write_text(source + "// Another program.")
            result = cluster.run_command("host", "evacuate", host, check=False)
            assert result.returncode != 0
            assert "is not the running one" in result.stdout + result.stderr
            assert count_messages(client) == [2, 2]
            program.write_text(source)
            cluster.run_command("host", "evacuate", host)
            assert count_messages(client) == [3, 1]


def test_refused_image_falls_back_to_declared_state_only_if_forced(
    cluster: Cluster, tmp_path: Path
) -> None:
    with run_service(cluster, "watching", allowsRollouts=True) as client:
        os.mkfifo(tmp_path / "pipe")
        evaluate(client, f"fs.openSync({json.dumps(str(tmp_path / 'pipe'))}, 'r+')")
        assert "named pipe" in cluster.run_command("move", "watching", check=False).stderr
        assert count_messages(client) == [2, 3]
        cluster.run_command("move", "watching", "--force")
        assert count_messages(client) == [3, 1]


@pytest.mark.parametrize("allows_rollouts", [False, True])
def test_standby_takes_the_image_unless_it_allows_rollouts(
    cluster: Cluster, allows_rollouts: bool
) -> None:
    name, port = f"pod-{int(allows_rollouts)}", cluster.allocate_port()
    cluster.run_command("service", "create", name, "--external", f"--listen=ws://0.0.0.0:{port}")
    token = cluster.run_json("service", "token", name)["token"]
    with contextlib.ExitStack() as stack:

        def start_sidecar() -> subprocess.Popen[bytes]:
            command = build_command(allowsRollouts=allows_rollouts)
            environment = build_join_environment(cluster, token)
            process = stack.enter_context(subprocess.Popen(command, env=environment))
            stack.callback(process.kill)
            return process

        def connect_client() -> ClientConnection | None:
            with contextlib.suppress(OSError, InvalidHandshake):
                return connect(f"ws://{cluster.gateways[0].public_ip}:{port}", proxy=None)
            return None

        holder = start_sidecar()
        client = stack.enter_context(wait_until(connect_client, "the holder", TIMEOUT_S))
        assert count_messages(client) == [1, 1]
        start_sidecar()
        holder.terminate()
        assert holder.wait(TIMEOUT_S) == 0
        assert count_messages(client) == [2, 1 if allows_rollouts else 2]
    cluster.run_command("service", "delete", name, check=False)


def test_swap_of_listen_urls_lets_running_matches_finish(cluster: Cluster, tmp_path: Path) -> None:
    public_port, spare_port = cluster.allocate_port(), cluster.allocate_port()
    server = build_node_command("examples/unmodified-ws.js")
    url = f"ws://{cluster.gateways[0].public_ip}:{public_port}"

    def apply_services(**ports: int) -> None:
        command = wrap_in_sidecar(server, "--forward=127.0.0.1:0")
        services = [
            {"name": name, "listen": [f"ws://0.0.0.0:{port}"], "command": command}
            for name, port in ports.items()
        ]
        (tmp_path / "services.json").write_text(json.dumps({"services": services}))
        cluster.run_command("apply", "-f", str(tmp_path / "services.json"), "--wait")

    def count_connections() -> list[int]:
        counts = {it["service"]: it["connection_count"] for it in cluster.run_json("top")}
        return [counts.get(name, -1) for name in ("blue", "green")]

    apply_services(blue=public_port, green=spare_port)
    with connect(url, proxy=None) as old_client:
        apply_services(blue=spare_port, green=public_port)
        with connect(url, proxy=None) as new_client:
            cluster.run_command("move", "blue")
            for client in (old_client, new_client):
                client.send("turn")
                assert "turn" in str(client.recv(TIMEOUT_S))
            wait_until(lambda: count_connections() == [1, 1], "one client of each version")
            old_client.close()
            wait_until(lambda: count_connections() == [0, 1], "the end of the old match")
            cluster.run_command("service", "delete", "blue")
            new_client.send("turn")
            assert "turn" in str(new_client.recv(TIMEOUT_S))
    cluster.run_command("service", "delete", "green")


@pytest.mark.parametrize("name", ["ws-chat", "socket-io-chat"])
def test_bundled_server_moves_and_takes_a_rollout(
    cluster: Cluster, tmp_path: Path, name: str
) -> None:
    package = SDK_DIRECTORY / "typescript"
    banner = "const require = (await import('node:module')).createRequire(import.meta.url);"
    bundle = tmp_path / "bundle.mjs"
    options = "--bundle", "--minify", "--platform=node", "--format=esm", f"--banner:js={banner}"
    source = build_node_command(f"dist/examples/adapters/{name}.js")[1]
    esbuild = package / "node_modules/.bin/esbuild"
    subprocess.run([esbuild, source, *options, f"--outfile={bundle}"], check=True)
    client_kind = "ws" if name == "ws-chat" else "socket.io"
    address = create_chat_service(cluster, name, client_kind, ["node", str(bundle)])
    with run_chat_clients(client_kind, address, TRAFFIC) as read_report:
        cluster.run_command("move", name)
        cluster.run_command("service", "update", name, "--set-env=REVISION=2")
        cluster.run_command("move", name)
        wait_until(lambda: read_report()["messageCount"], "new messages")
    cluster.run_command("service", "delete", name)
