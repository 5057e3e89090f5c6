"""A new host or gateway joins with a token, while the root key is offline."""

import contextlib
import json
import os
import shutil
import signal
import socket
import stat
import subprocess
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import LEDGER_COMMAND, SPLICE_BINARY, Cluster, Node, run_splice, wait_until
from node_maintenance import reload_node


def create_token(cluster: Cluster, role: str, *options: str) -> str:
    return cluster.run_command("key", "token", f"--role={role}", *options).stdout.strip()


def join_cluster(token: str, directory: Path, *options: str) -> subprocess.CompletedProcess[str]:
    arguments = ["init", f"--join={token}", f"--directory={directory}", *options]
    return run_splice(*arguments, check=False)


def assert_refused(result: subprocess.CompletedProcess[str], expected: str) -> None:
    assert result.returncode == 1
    assert expected in result.stderr


def replace_machine(cluster: Cluster, node: Node, token: str, *options: str) -> str:
    """Remove `node`, and start a node that has joined on its IP. Return the new name."""
    noun = "host" if node.role == "agent" else "gateway"
    node.kill()
    cluster.run_command(noun, "remove", node.name, "--force")
    name = f"{noun}-{node.ip.replace('.', '-')}"
    directory = cluster.directory / "nodes" / name
    command = [SPLICE_BINARY, "init", "--join=-", f"--directory={directory}", f"--ip={node.ip}"]
    subprocess.run([*command, *options], input=token + "\n", text=True, check=True)
    assert stat.S_IMODE((directory / "key.pem").stat().st_mode) == 0o600
    config_file = str(directory / f"{node.role}.toml")
    node.command = [it.replace(node.config_file, config_file) for it in node.command]
    cluster.restart_node(node)
    wait_until(node.is_ready, f"{name} to be ready")
    return name


def test_joined_host_and_gateway_serve_a_client_until_their_removal(
    isolated_cluster: Cluster,
) -> None:
    cluster = isolated_cluster
    agent, gateway = cluster.agents[2], cluster.gateways[1]
    shutil.rmtree(cluster.directory / "authority")
    tokens = [create_token(cluster, role) for role in ["agent", "gateway"]]
    cluster.get_leader().kill()
    host = replace_machine(cluster, agent, tokens[0], "--set=agent.failure_domain=zone-b")
    public_ips = f"--set=gateway.public_ips=['{gateway.public_ip}']"
    gateway_name = replace_machine(cluster, gateway, tokens[1], public_ips)

    port = cluster.allocate_port()
    definition = [f"--listen=tcp://0.0.0.0:{port}", f"--host={host}"]
    cluster.run_command("service", "create", "ledger", *definition, "--", *LEDGER_COMMAND)
    assert cluster.get_holder("ledger")["host"] == host
    with socket.create_connection((gateway.public_ip, port), 60) as client:
        client.sendall(b"first\n")
        assert client.recv(200).startswith(b"1 ")
        cluster.run_command("host", "evacuate", host)
        client.sendall(b"second\n")
        assert client.recv(200).startswith(b"2 ")
    assert "zone-b" in cluster.run_command("host", "list").stdout
    joined_nodes = [token["joined_nodes"] for token in cluster.run_json("key", "list-tokens")]
    assert [host] in joined_nodes
    assert [gateway_name] in joined_nodes
    audit = cluster.run_command("audit").stdout
    assert f"join agent/{host} with key" in audit
    logs = [Path(node.log_file).read_text() for node in cluster.nodes]
    assert not any(token in text for token in tokens for text in [audit, *logs])

    agent.kill()
    cluster.run_command("host", "remove", host, "--force")
    keys = [key for key in cluster.run_json("key", "list") if key["subject"] == f"agent/{host}"]
    assert [key["is_revoked"] for key in keys] == [True]


def test_concurrent_joins_do_not_exceed_max_uses(cluster: Cluster, tmp_path: Path) -> None:
    token = create_token(cluster, "agent", "--max-uses=3")

    def join_as(name: str) -> subprocess.CompletedProcess[str]:
        return join_cluster(token, tmp_path / name, f"--name={name}")

    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(join_as, [f"racer-{index}" for index in range(8)]))
    refusals = [result for result in results if result.returncode != 0]
    assert len(refusals) == 5
    for refusal in refusals:
        assert_refused(refusal, "no use left")


def test_refused_or_interrupted_join_costs_no_use(cluster: Cluster, tmp_path: Path) -> None:
    token, directory = create_token(cluster, "agent"), tmp_path / "node"
    for option, expected in [
        ("--set=agent.no_such_key=1", "no_such_key"),
        ("--name=../host", "node name"),
        ("--name=host-1", "host host-1 exists"),
    ]:
        assert_refused(join_cluster(token, directory, option), expected)
    # This copy is the directory of a command that was killed before it read the response.
    shutil.copytree(directory, tmp_path / "interrupted")
    for name in ["node", "interrupted"]:
        assert join_cluster(token, tmp_path / name, "--name=new").returncode == 0
        run_splice("agent", f"--config={tmp_path / name / 'agent.toml'}", "--check")
    assert_refused(join_cluster(token, directory, "--name=new"), "is not empty")
    assert_refused(join_cluster(token, tmp_path / "other", "--name=new"), "no use left")


def test_ended_or_damaged_token_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    expired = cluster.run_json("key", "token", "--role=gateway", "--lifetime=0.001")
    wait_until(
        lambda: expired["token_id"] not in cluster.run_command("key", "list-tokens").stdout,
        "the expiry",
    )
    revoked = cluster.run_json("key", "token", "--role=gateway")
    cluster.run_command("key", "revoke-token", revoked["token_id"])
    tokens = [expired["token"], revoked["token"]]

    for role in ["operator", "viewer"]:
        issue = ["key", "issue", f"{role}/eve", f"--directory={cluster.directory}"]
        config_file = cluster.run_json(*issue)["config_file"]
        result = run_splice("key", "token", "--role=agent", f"--config={config_file}", check=False)
        if role == "viewer":
            assert_refused(result, "needs the operator role")
        else:
            assert result.returncode == 0
            tokens.append(result.stdout.strip())
    cluster.run_command("key", "revoke", "operator/eve")

    for token in tokens:
        assert_refused(join_cluster(token, tmp_path / "node"), "unknown, expired or revoked")
    assert_refused(join_cluster(tokens[0][:-40], tmp_path / "node"), "truncated or damaged")
    assert_refused(join_cluster("secret", tmp_path / "node"), "splice key token")
    too_long = cluster.run_command("key", "token", "--role=agent", "--lifetime=86401", check=False)
    assert_refused(too_long, "lifetime_ms")


def test_token_may_have_a_byte_order_mark_and_crlf(cluster: Cluster, tmp_path: Path) -> None:
    contents = f"{create_token(cluster, 'agent')}\r\n".encode("utf-8-sig")
    command = [SPLICE_BINARY, "init", "--join=-", f"--directory={tmp_path / 'node'}", "--name=bom"]
    subprocess.run(command, input=contents, check=True)


def test_token_expires_on_a_follower_that_applies_it_late(isolated_cluster: Cluster) -> None:
    """The follower must not set its clock back to the time of that proposal."""
    cluster = isolated_cluster
    leader = cluster.get_leader()
    follower = next(node for node in cluster.control_nodes if node is not leader)

    def fetch_tokens() -> str | None:
        with contextlib.suppress(urllib.error.HTTPError):
            return cluster.call_api("/v1/node-tokens", node=follower)
        return None

    for _ in range(2):
        os.kill(follower.pid, signal.SIGSTOP)
        try:
            create_token(cluster, "agent", "--lifetime=1.5")
            wait_until(lambda: not cluster.run_json("key", "list-tokens"), "the expiry")
        finally:
            os.kill(follower.pid, signal.SIGCONT)
        for _ in range(40):
            assert json.loads(wait_until(fetch_tokens, "the follower's response")) == []


def test_node_gets_the_root_that_a_rotation_has_added(
    isolated_cluster: Cluster, tmp_path: Path
) -> None:
    cluster = isolated_cluster
    token = create_token(cluster, "agent")
    run_splice("rotate-ca", "trust", f"--directory={cluster.directory}")
    for node in cluster.control_nodes:
        assert reload_node(node).startswith("reloaded")
    assert join_cluster(token, tmp_path / "node").returncode == 0
    assert (tmp_path / "node/ca.pem").read_text().count("BEGIN CERTIFICATE") == 2
