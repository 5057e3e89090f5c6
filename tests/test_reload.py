"""SIGHUP, rotation of the certificate authority, and replacement of every control node."""

import asyncio
import os
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster, run_dev_cluster, run_splice, wait_until
from ledger_clients import SCHEMES, Ledger
from ledger_load import run_clients
from node_maintenance import reload_node, restart_node, rotate_authority, set_key
from test_recovery import connect_to_new_service


def run_under_load(cluster: Cluster, action: Callable[[], None]) -> None:
    ledger = Ledger("ledger", cluster.create_service("ledger", *SCHEMES), cluster.ca_file)

    async def run_action() -> None:
        async with run_clients([ledger], cluster.gateways[0]):
            await asyncio.to_thread(action)

    asyncio.run(run_action())
    assert sorted(ledger.totals) == list(range(1, len(ledger.totals) + 1))


def test_reload_applies_a_valid_file_and_refuses_others(isolated_cluster: Cluster) -> None:
    cluster = isolated_cluster

    def reload_each_role() -> None:
        for node in [cluster.get_leader(), cluster.gateways[0], cluster.agents[0]]:
            config_file = Path(node.config_file)
            for file, old, new, cause in [
                (config_file, "metrics_address", "metric_address", "unknown field"),
                (
                    config_file,
                    'metrics_address = "127',
                    'metrics_address = "126',
                    "cannot change metrics_address",
                ),
                (config_file.with_name("ca.pem"), "CERTIFICATE", "X", "CA certificate"),
            ]:
                original = file.read_text()
                file.write_text(original.replace(old, new))
                assert cause in reload_node(node)
                assert node.read_metrics()["splice_config_reload_failed"] == 1
                result = run_splice("reload", str(node.pid), check=False)
                assert (result.returncode, "previous configuration" in result.stderr) == (1, True)
                file.write_text(original)
            run_splice("reload", str(node.pid))
            assert reload_node(node).startswith("reloaded")
            assert node.read_metrics()["splice_config_reload_failed"] == 0
        cluster.run_command("move", "ledger")

        agent = next(a for a in cluster.agents if a.name != cluster.get_holder("ledger")["host"])
        set_key(agent.config_file, "pool", f"{agent.ip}:9001-9001")
        assert reload_node(agent).startswith("reloaded")
        cluster.run_command("move", "ledger", f"--to={agent.name}")
        assert cluster.get_holder("ledger")["private_address"] == f"{agent.ip}:9001"

    run_under_load(cluster, reload_each_role)


def test_rotation_waits_for_a_holder_without_a_connection(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, "--control-nodes=1", "--gateways=1", "--hosts=2") as cluster:
        [control], client = cluster.control_nodes, connect_to_new_service(cluster, "ledger")
        pid = cluster.get_holder("ledger")["pid"]

        def count_old_issuers() -> float:
            return control.read_metrics()["splice_control_old_issuer_connections"]

        def is_holder_logged() -> bool:
            return 'services=["ledger"]' in Path(control.log_file).read_text()

        os.kill(pid, signal.SIGSTOP)
        try:
            for step in ("trust", "switch"):
                run_splice("rotate-ca", step, f"--directory={tmp_path}")
                for node in cluster.nodes:
                    assert reload_node(node).startswith("reloaded")
            # The restart ends the holder's connection.
            restart_node(cluster, control)
            wait_until(is_holder_logged, "the warning about the paused holder", 90)
            wait_until(lambda: count_old_issuers() == 1, "the renewal of each node", 60)
        finally:
            os.kill(pid, signal.SIGCONT)
        wait_until(lambda: count_old_issuers() == 0, "the holder's renewal", 60)
        run_splice("rotate-ca", "finish", f"--directory={tmp_path}")
        for node in cluster.nodes:
            assert reload_node(node).startswith("reloaded")
        cluster.run_command("move", "ledger")
        client.verify_request()


def test_rotating_the_authority_costs_no_connection(
    isolated_cluster: Cluster, tmp_path: Path
) -> None:
    cluster = isolated_cluster
    old_operator = shutil.copytree(Path(cluster.operator_config).parent, tmp_path / "old")

    def rotate_and_move() -> None:
        rotate_authority(cluster)
        # The instance predates the rotation, and both commands make new handshakes with it.
        cluster.run_command("readdress", "ledger")
        cluster.run_command("move", "ledger")

    run_under_load(cluster, rotate_and_move)
    new_root = Path(cluster.operator_config).with_name("ca.pem").read_text()
    assert new_root.count("BEGIN") == 1
    with (old_operator / "ca.pem").open("a") as bundle:
        bundle.write(new_root)
    result = run_splice(
        f"--config={old_operator}/operator.toml", "status", "--timeout=1", check=False
    )
    assert "UnknownCA" in result.stderr


def test_replacing_every_control_node_costs_no_connection(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, "--control-nodes=2") as cluster:
        old, new = cluster.control_nodes
        cluster.run_command("member", "remove", new.name)
        for node in [new, *cluster.gateways, *cluster.agents]:
            node.kill()
            Path(node.data_directory, "control-members.json").unlink(missing_ok=True)
            set_key(node.config_file, "control_addresses", [f"{old.ip}:7400", "empty..label:1"])
        shutil.rmtree(new.data_directory)
        cluster.reissue_key(new)
        for node in [new, *cluster.gateways, *cluster.agents]:
            cluster.restart_node(node)
        for node in [*cluster.gateways, *cluster.agents]:
            wait_until(node.is_ready, node.name)

        def replace_and_move() -> None:
            cluster.run_command("member", "add", new.name, f"{new.ip}:7400")
            cluster.run_command("member", "remove", old.name)
            old.kill()
            cluster.run_command("move", "ledger")
            for node in [cluster.gateways[1], *cluster.agents]:
                node.kill()
                cluster.restart_node(node)
                wait_until(node.is_ready, f"{node.name} to find the new control node")
            cluster.run_command("move", "ledger")

        run_under_load(cluster, replace_and_move)


def test_node_that_is_added_during_a_rotation_trusts_both_roots(tmp_path: Path) -> None:
    directory = f"--directory={tmp_path}"
    init = ["init", directory, "--control=127.8.0.1", "--gateway=127.8.0.1", "--host=127.8.0.1"]
    run_splice(*init)
    for index, (step, root_count) in enumerate([("trust", 2), ("switch", 2), ("finish", 1)], 2):
        run_splice("rotate-ca", step, directory)
        expected = (tmp_path / "nodes/control-1/ca.pem").read_text()
        assert expected.count("BEGIN CERTIFICATE") == root_count
        init.append(f"--control=127.8.0.{index}")
        run_splice(*init)
        for member in [f"nodes/control-{index}", "operator"]:
            assert (tmp_path / member / "ca.pem").read_text() == expected, f"after {step}"


def test_switch_after_an_interrupted_trust_changes_nothing(tmp_path: Path) -> None:
    directory = f"--directory={tmp_path}"
    run_splice("init", directory, "--control=127.8.0.1", "--gateway=127.8.0.1", "--host=127.8.0.1")
    bundle_file = tmp_path / "nodes/control-1/ca.pem"
    old_bundle = bundle_file.read_text()
    run_splice("rotate-ca", "trust", directory)
    bundle_file.write_text(old_bundle)
    result = run_splice("rotate-ca", "switch", directory, check=False)
    assert f"{bundle_file} lacks the new root" in result.stderr
    for step in ["trust", "switch", "finish"]:
        run_splice("rotate-ca", step, directory)
