"""Named operators, viewers, and matchmakers with their templates."""

import copy
import json
import os
import signal
import socket
from pathlib import Path

import pytest

from cluster import LEDGER_COMMAND, SPLICE_BINARY, Cluster, run_splice, wait_until
from node_maintenance import rotate_authority

LEDGER = ["--", *LEDGER_COMMAND]


def issue_key(cluster: Cluster, subject: str) -> Cluster:
    """Return a handle whose commands use a new key of `subject`."""
    result = run_splice("key", "issue", subject, f"--directory={cluster.directory}", "--json")
    user = copy.copy(cluster)
    user.operator_config = json.loads(result.stdout)["config_file"]
    return user


def get_error(user: Cluster, command: str, *arguments: str) -> str:
    result = user.run_command(*command.split(), *arguments, check=False)
    return result.stderr if result.returncode else ""


def test_viewer_reads_no_secret_and_changes_nothing(cluster: Cluster, tmp_path: Path) -> None:
    alice, viewer = issue_key(cluster, "operator/alice"), issue_key(cluster, "viewer/bob")
    command = ["sh", "-c", 'echo hunter2; exec "$0" example ledger 2>/dev/null', SPLICE_BINARY]
    alice.create_service("private", "tcp", command=command)
    holder = viewer.get_holder("private")
    os.kill(holder["pid"], signal.SIGKILL)
    viewer.wait_for_new_holder("private", holder)
    assert alice.run_command("service", "get", "private").stdout.count("hunter2") == 2
    assert "operator/alice" in viewer.run_command("audit").stdout
    for read in [
        "service get private",
        "service list",
        "status",
        "top",
        "audit",
        "moves list",
        "dashboard",
    ]:
        assert "hunter2" not in str(viewer.run_json(*read.split()))

    manifest = tmp_path / "services.yaml"
    manifest.write_text("services: [{name: a, listen: ['tcp://0.0.0.0:9']}]")
    for refused in [
        f"backup {tmp_path}/backup",
        "service logs private",
        f"apply --dry-run -f {manifest}",
        "move private",
        "service delete private",
    ]:
        assert "needs the operator" in get_error(viewer, refused)


def test_matchmaker_is_limited_to_its_templates(cluster: Cluster, tmp_path: Path) -> None:
    lobby, other = issue_key(cluster, "matchmaker/lobby"), issue_key(cluster, "matchmaker/other")
    cluster.create_service("match-manual", "tcp")
    options = [
        "--listen=tcp://0.0.0.0:{port}",
        "--ports=11000-11001",
        "--matchmaker=lobby",
        "--env=TOKEN=hunter2-{name}",
    ]
    cluster.run_command("template", "set", "match", *options, *LEDGER)
    assert "hunter2" not in str(cluster.run_json("template", "list"))

    for name in ["match-1", "match-2"]:
        service = lobby.run_json("service", "create", name, "--template=match")
        assert (
            f"TOKEN=hunter2-{name}" in Path(f"/proc/{service['holder']['pid']}/environ").read_text()
        )
        ip = lobby.run_json("service", "endpoints", name)["gateways"][0]["public_ips"][0]
        port = int(service["listen"][0].rpartition(":")[2])
        with socket.create_connection((ip, port), timeout=30) as client:
            client.sendall(b"hello\n")
            assert name.encode() in client.recv(100)
    assert [item["name"] for item in lobby.run_json("service", "list")] == ["match-1", "match-2"]
    assert other.run_json("service", "list") == []
    assert "are in use" in get_error(lobby, "service create match-3 --template=match")
    assert "must start with" in get_error(lobby, "service create www --template=match")
    assert "lists matchmaker" in get_error(other, "service create match-3 --template=match")
    assert "needs the operator" in get_error(
        lobby, "service create match-3 --listen=tcp://0.0.0.0:9", *LEDGER
    )
    assert "cannot be used with" in get_error(
        lobby, "service create match-3 --template=match --env=A=b"
    )
    for verb in ["get", "endpoints", "delete"]:
        assert "lists matchmaker" in get_error(lobby, f"service {verb} match-manual")
        assert "lists matchmaker" in get_error(other, f"service {verb} match-1")

    lobby.run_command("service", "delete", "match-1")
    cluster.run_command("template", "set", "match", *options, "--max-services=1", *LEDGER)
    assert "max_services" in get_error(lobby, "service create match-3 --template=match")
    assert "still has" in get_error(cluster, "template delete match")
    lobby.run_command("service", "delete", "match-2")
    cluster.run_command("backup", str(tmp_path / "backup"))
    cluster.run_command("template", "delete", "match")
    assert cluster.run_json("template", "list") == {}
    cluster.run_command("restore", str(tmp_path / "backup"))
    lobby.run_command("service", "create", "match-3", "--template=match")


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("--listen=tcp://0.0.0.0:9", "needs {name} or {port}"),
        ("--listen=tcp://0.0.0.0:{port}", "need each other"),
        ("--listen=tcp://0.0.0.0:{port} --ports=9-8", "must ascend"),
        ("--listen=tcp://0.0.0.0:{name}", "invalid listen URL"),
    ],
)
def test_unusable_template_is_refused(cluster: Cluster, options: str, expected: str) -> None:
    assert expected in get_error(cluster, f"template set broken {options}", *LEDGER)


def test_keys_survive_a_rotation_and_end_with_a_revocation(isolated_cluster: Cluster) -> None:
    cluster = isolated_cluster
    users = {
        subject: issue_key(cluster, subject)
        for subject in ["operator/a", "viewer/b", "matchmaker/c"]
    }
    assert "is not operator/NAME" in get_error(
        cluster, f"key issue control/a --directory={cluster.directory}"
    )
    rotate_authority(cluster)
    for subject, user in users.items():
        user.run_command("service", "list")
        cluster.run_command("key", "revoke", subject)
    wait_until(
        lambda: all("is revoked" in get_error(user, "service list") for user in users.values()),
        "the revocations",
    )
