"""Instances and standbys find control after a change that control could not announce to them."""

from pathlib import Path

from cluster import run_dev_cluster, run_splice, wait_until
from node_maintenance import reload_node, restart_node, set_key
from store_client import run_joined_store
from test_recovery import connect_to_new_service


def test_instance_follows_its_agent_to_a_new_address_and_authority(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, "--control-nodes=1", "--gateways=1", "--hosts=2") as cluster:
        [control], client = cluster.control_nodes, connect_to_new_service(cluster, "ledger")
        control.kill()
        for step in ("trust", "switch"):
            run_splice("rotate-ca", step, f"--directory={tmp_path}")
        address = f"{control.ip}:7410"
        set_key(control.config_file, "listen_address", address)
        set_key(cluster.operator_config, "control_addresses", [address])
        run_splice("control", f"--config={control.config_file}", "--force-new-cluster")
        cluster.restart_node(control)
        for node in (*cluster.gateways, *cluster.agents):
            set_key(node.config_file, "control_addresses", [address])
            assert reload_node(node).startswith("reloaded")
        cluster.run_command("service", "get", "ledger", "--timeout=50")
        cluster.run_command("move", "ledger")
        client.verify_request()


def test_standby_follows_new_members_and_a_new_authority(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, "--control-nodes=2", "--gateways=1", "--hosts=1") as cluster:
        old, new = cluster.control_nodes
        listen = f"--listen=ws://0.0.0.0:{cluster.allocate_port()}"
        cluster.run_command("service", "create", "store", listen, "--external")
        token = cluster.run_command("service", "token", "store").stdout.strip()
        with run_joined_store(cluster, token):
            wait_until(lambda: cluster.get_holder("store"), "the holder")
            with run_joined_store(cluster, token, lambda _: f"{old.ip}:7400") as standby:
                wait_until(
                    lambda: 'path="/v1/join",status="409"' in old.fetch_page("/metrics"),
                    "the standby's first call",
                )
                cluster.run_command("member", "remove", old.name)
                old.kill()
                for step in ("trust", "switch"):
                    run_splice("rotate-ca", step, f"--directory={tmp_path}")
                    for node in (*cluster.gateways, *cluster.agents, new):
                        assert reload_node(node).startswith("reloaded")
                restart_node(cluster, new)
                cluster.run_command("move", "store", "--timeout=50")
                assert cluster.get_holder("store")["pid"] == standby.pid
