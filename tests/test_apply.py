"""Declarative definitions, and edits of a service's environment."""

import json
import socket
from pathlib import Path

from cluster import SPLICE_BINARY, Cluster


def read_variables(cluster: Cluster, name: str) -> set[str]:
    """Return the variables of the service's holder that start with APP_."""
    entries = Path(f"/proc/{cluster.get_holder(name)['pid']}/environ").read_text().split("\0")
    return {entry for entry in entries if entry.startswith("APP_")}


def test_apply_creates_and_changes_a_service_without_showing_secrets(
    cluster: Cluster, tmp_path: Path
) -> None:
    port, manifest = cluster.allocate_port(), tmp_path / "services.yaml"
    (tmp_path / "server").symlink_to(SPLICE_BINARY)
    manifest.write_text(f"""
services:
- name: applied
  listen: [tcp://0.0.0.0:{port}]
  command: [./server, example, ledger]
  host: host-2
  environment: {{APP_KEY: secret-one, APP_OLD: secret-two}}
""")
    apply = ["apply", "-f", str(manifest)]
    assert "applied created (dry run)" in cluster.run_command(*apply, "--dry-run").stdout
    output = cluster.run_command(*apply, "--wait").stdout
    assert "1 created" in output
    with socket.create_connection((cluster.gateways[0].public_ip, port), timeout=30) as client:
        client.sendall(b"hello\n")
        assert client.recv(100).endswith(b" hello\n")
    assert cluster.run_json(*apply) == {"changes": [], "unchanged_count": 1}

    manifest.write_text(manifest.read_text().replace("one, APP_OLD", "new, APP_NEW"))
    [change] = cluster.run_json(*apply, "--dry-run")["changes"]
    assert change["diff"] == [
        '- environment "APP_OLD"',
        '+ environment "APP_NEW"',
        '~ environment "APP_KEY"',
    ]
    output += cluster.run_command(*apply).stdout + cluster.run_command("audit").stdout
    assert "secret-" not in output
    cluster.run_command("rollout", "start", "--service=applied", "--min-healthy=0")
    assert read_variables(cluster, "applied") == {"APP_KEY=secret-new", "APP_NEW=secret-two"}


def test_apply_and_template_warn_of_an_ignored_parameter(cluster: Cluster, tmp_path: Path) -> None:
    ignored_url = f"tcp://0.0.0.0:{cluster.allocate_port()}?server_name=admin.test"
    listen = [ignored_url, f"tls://0.0.0.0:{cluster.allocate_port()}?server_name=admin.test"]
    manifest = tmp_path / "services.json"
    manifest.write_text(json.dumps({"services": [{"name": "warned", "listen": listen}]}))
    [warning] = cluster.run_command("apply", "-f", str(manifest), "--dry-run").stderr.splitlines()
    assert f"server_name is ignored in {ignored_url}" in warning
    url = f"--listen=ws://0.0.0.0:{cluster.allocate_port()}/{{name}}?alpn=h2"
    result = cluster.run_command("template", "set", "warned", url, "--", "true")
    assert "alpn is ignored" in result.stderr


def test_apply_waits_no_longer_for_a_broken_command(cluster: Cluster, tmp_path: Path) -> None:
    listen = [f"tcp://0.0.0.0:{cluster.allocate_port()}"]
    service = {"name": "broken", "listen": listen, "command": ["no-such-program"]}
    (tmp_path / "broken.json").write_text(json.dumps({"services": [service]}))
    result = cluster.run_command("apply", "-f", str(tmp_path), "--wait", check=False)
    assert result.returncode == 1
    assert "no-such-program" in result.stderr
    result = cluster.run_command("apply", "-f", str(tmp_path), "--wait", "--json", check=False)
    assert "no-such-program" in json.loads(result.stdout)["message"]


def test_fleet_that_shares_an_anchor_is_applied_in_one_commit(
    isolated_cluster: Cluster, tmp_path: Path
) -> None:
    lines = ["services:"]
    for index in range(4_000):
        labels = "*labels" if index else "&labels {tier: game}"
        listen = f"[ws://0.0.0.0:10000/room/{index}]"
        lines.append(f"- {{name: room-{index}, listen: {listen}, labels: {labels}}}")
    (tmp_path / "fleet.yaml").write_text("\n".join(lines))
    isolated_cluster.run_command("apply", "-f", str(tmp_path / "fleet.yaml"))
    services = isolated_cluster.run_json("service", "list")
    assert [service["labels"] for service in services] == [{"tier": "game"}] * 4_000
    assert len({service["version"] for service in services}) == 1


def test_update_sets_and_unsets_single_variables(cluster: Cluster) -> None:
    cluster.create_service("edited", "tcp")
    update = ["service", "update", "edited"]
    cluster.run_command(*update, "--env=APP_A=1", "--env=APP_B=1", "--env=APP_C=1")
    cluster.run_command(*update, "--set-env=APP_A=x=y", "--unset-env=APP_B", "--set-env=APP_D=")
    for options, expected_message in [
        (["--set-env=APP_C=2", "--unset-env=APP_C"], "both set and unset"),
        (["--unset-env=APP_C=1"], "not KEY=VALUE"),
        ([], "no change is given"),
    ]:
        assert expected_message in cluster.run_command(*update, *options, check=False).stderr
    cluster.run_command("move", "edited")
    assert read_variables(cluster, "edited") == {"APP_A=x=y", "APP_C=1", "APP_D="}
