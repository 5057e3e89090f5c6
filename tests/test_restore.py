"""A restore changes nothing that is alive, unless the operator forces it."""

import contextlib
import os
import shutil
import signal
import ssl
import time
import urllib.error
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster, run_splice, wait_until
from forwarded_server import build_evaluating_command, create_tcp_service
from test_move_hooks import Bank
from test_recovery import connect_to_new_service

SHUTDOWN_PATH = "/v1/agent/shutdown-status"


def test_restore_keeps_live_settings_until_it_is_forced(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--control-nodes=1") as cluster:
        client, backup_file = connect_to_new_service(cluster, "lobby"), str(tmp_path / "backup")
        cluster.run_command("backup", backup_file)
        cluster.run_command("service", "update", "lobby", "--set-env=TOKEN=secret-value")
        cluster.run_command("reshuffle", "policy", "--interval=60000")
        for options in (["--dry-run", "--force"], []):
            output = cluster.run_command("restore", backup_file, *options).stdout
            assert "TOKEN" in output
            assert "secret-value" not in output
            assert cluster.run_json("reshuffle", "policy")["policy"]
        assert len(cluster.run_json("restore", backup_file, "--force")["applied"]) == 2
        assert cluster.run_json("reshuffle", "policy")["policy"] is None
        client.verify_request()


def test_holders_and_revocations_outlast_stale_gateways_and_lost_disks(tmp_path: Path) -> None:
    options = ["--control-nodes=1", "--hosts=2", "--gateways=1"]
    with run_dev_cluster(tmp_path / "cluster", *options) as cluster:
        [control], [gateway], backup_file = (
            cluster.control_nodes,
            cluster.gateways,
            tmp_path / "backup",
        )
        clients = [connect_to_new_service(cluster, "moved")]
        issue = ["key", "issue", "operator/former", f"--directory={tmp_path / 'cluster'}"]
        former_status = [f"--config={cluster.run_json(*issue)['config_file']}", "status"]
        run_splice(*former_status)
        cluster.run_command("backup", str(backup_file))
        cluster.run_command("key", "revoke", "operator/former")
        clients.append(connect_to_new_service(cluster, "created"))
        cluster.run_command("move", "moved")
        if cluster.get_holder("moved")["host"] == cluster.get_holder("created")["host"]:
            cluster.run_command("move", "created")
        diskless_agent = cluster.get_node(cluster.get_holder("moved")["host"])

        # Control drops the watch of the paused gateway at its restart, so the gateway stays stale.
        os.kill(gateway.pid, signal.SIGSTOP)
        control.kill()
        cluster.restart_node(control)
        epoch = cluster.run_json("readdress", "moved")["epoch"]
        for node in (control, *cluster.agents):
            node.kill()
        for node in (control, diskless_agent):
            shutil.rmtree(node.data_directory)
        override = ["--force-new-cluster", f"--backup={backup_file}"]
        run_splice("control", f"--config={control.config_file}", *override)
        os.kill(gateway.pid, signal.SIGCONT)
        for node in (control, *cluster.agents):
            cluster.restart_node(node)

        wait_until(lambda: cluster.get_holder("moved"), "the adoption")
        assert cluster.run_json("service", "get", "moved")["epoch"] == epoch
        for name, client in zip(("moved", "created"), clients, strict=True):
            client.verify_request()
            cluster.run_command("move", name)
            client.verify_request()
        assert "is revoked" in run_splice(*former_status, check=False).stderr


def start_empty_control(cluster: Cluster, directory: Path) -> None:
    [control], [gateway] = cluster.control_nodes, cluster.gateways
    nodes = [f"--control={control.ip}", f"--gateway={gateway.ip}", f"--host={cluster.agents[0].ip}"]
    run_splice("init", f"--directory={directory}", *nodes)
    shutil.rmtree(Path(control.config_file).with_name("run"))
    shutil.rmtree(control.data_directory)
    shutil.copytree(directory / "nodes/control-1/data", control.data_directory)
    cluster.restart_node(control)


def test_abort_is_repeated_for_a_restored_cluster(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--control-nodes=1", "--gateways=1") as cluster:
        bank, backup_file = Bank(cluster, "python", tmp_path), str(tmp_path / "backup")
        bank.start_service("slow_drain")
        cluster.run_command("backup", backup_file)
        cluster.run_command("move", bank.name, "--no-wait")
        bank.wait_until_blocked()
        service = cluster.run_json("service", "get", bank.name)
        cluster.control_nodes[0].kill()
        os.kill(service["target"]["pid"], signal.SIGKILL)
        start_empty_control(cluster, tmp_path / "new")
        logs = Path(cluster.get_node(service["holder"]["host"]).data_directory, "logs")
        wait_until(
            lambda: any("aborted the handover" in it.read_text() for it in logs.glob("*.log")),
            "the abort",
        )
        bank.unblock_service()
        wait_until(cluster.control_nodes[0].is_ready, "the empty cluster")
        time.sleep(5)  # The source's report reaches the empty cluster, which discards it.
        cluster.run_command("restore", backup_file)
        cluster.run_command("move", bank.name, "--timeout=60")
        assert cluster.get_holder(bank.name)["instance_id"] != service["holder"]["instance_id"]


def test_empty_control_cluster_stops_nothing_before_its_restore(tmp_path: Path) -> None:
    options = ["--control-nodes=1", "--hosts=1", "--gateways=1"]
    with run_dev_cluster(tmp_path / "cluster", *options) as cluster:
        [control], [agent], [gateway] = cluster.control_nodes, cluster.agents, cluster.gateways
        client, backup_file = connect_to_new_service(cluster, "lobby"), str(tmp_path / "backup")
        cluster.run_command("backup", backup_file)
        lost_version = cluster.run_json("status")["map_version"]
        control.kill()
        agent.kill()
        start_empty_control(cluster, tmp_path / "new")
        cluster.restart_node(agent)
        wait_until(control.is_ready, "the empty cluster")
        wait_until(lambda: cluster.run_json("host", "list"), "the agent's registration")
        # The gateway's version no longer shows that this is another cluster.
        while cluster.run_json("host", "uncordon", agent.name)["version"] < lost_version + 10:
            client.verify_request()
        wait_until(
            lambda: all("lost control" in Path(it.log_file).read_text() for it in (agent, gateway)),
            "the refusals of the empty map",
        )
        cluster.run_command("restore", backup_file)
        cluster.run_command("readdress", "lobby")
        client.verify_request()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write to another user's directory")
def test_override_by_root_leaves_the_directory_of_another_user_alone(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--control-nodes=1") as cluster:
        [control] = cluster.control_nodes
        control.kill()
        os.chown(control.data_directory, 65534, -1)
        files = set(Path(control.data_directory).iterdir())
        for override in ("--trust-disk", "--force-new-cluster"):
            result = run_splice("control", f"--config={control.config_file}", override, check=False)
            assert "user id 65534" in result.stderr
        assert set(Path(control.data_directory).iterdir()) == files


def test_dashboard_waits_for_the_revocations_of_a_restore(tmp_path: Path) -> None:
    options = ["--control-nodes=1", "--hosts=1", "--gateways=1"]
    with run_dev_cluster(tmp_path / "cluster", *options) as cluster:
        [control], backup_file = cluster.control_nodes, str(tmp_path / "backup")
        cluster.run_command("backup", backup_file)
        for node in (control, *cluster.agents, *cluster.gateways):
            node.kill()
        shutil.rmtree(control.data_directory)
        override = ["--force-new-cluster", f"--backup={backup_file}"]
        run_splice("control", f"--config={control.config_file}", *override)
        cluster.restart_node(control)

        def is_overview_deferred() -> bool:
            try:
                cluster.call_api("/dashboard/overview")
            except OSError as error:
                return isinstance(error, urllib.error.HTTPError) and b"revoked keys" in error.read()
            pytest.fail("the overview was served before any node had listed the revoked keys")

        wait_until(is_overview_deferred, "the refusal of the overview")


def test_restore_does_not_wait_for_an_external_service_to_start(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--control-nodes=1") as cluster:
        listen, backup_file = f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}", tmp_path / "map"
        cluster.run_command("service", "create", "pod", listen, "--external")
        cluster.create_service("ledger", "tcp")
        cluster.run_command("backup", str(backup_file))
        cluster.run_command("service", "delete", "ledger")
        cluster.run_command("restore", str(backup_file), "--timeout=30")
        assert cluster.get_holder("ledger")


@pytest.mark.parametrize("is_override", [True, False])
def test_revoked_key_waits_while_no_node_answers(tmp_path: Path, is_override: bool) -> None:
    options = ["--control-nodes=1", "--hosts=1", "--gateways=1"]
    options += ["--set=control.scheduler.outage_timeout_ms=500"]
    with run_dev_cluster(tmp_path / "cluster", *options) as cluster:
        [control], backup_file = cluster.control_nodes, str(tmp_path / "backup")

        def issue_key(subject: str) -> str:
            directory = f"--directory={tmp_path / 'cluster'}"
            return f"--config={cluster.run_json('key', 'issue', subject, directory)['config_file']}"

        def read_error(config: str) -> str:
            return run_splice(config, "--timeout=3", "status", check=False).stderr

        stolen = issue_key("operator/stolen")
        cluster.run_command("backup", backup_file)
        cluster.run_command("key", "revoke", "operator/stolen")
        revocations = Path(cluster.agents[0].data_directory, "revocations.json")
        wait_until(lambda: "stolen" in revocations.read_text(), "the agent's record")
        for node in (control, *cluster.agents, *cluster.gateways):
            node.kill()
        shutil.rmtree(control.data_directory)
        if not is_override:
            empty = tmp_path / "empty"
            nodes = [f"--control={control.ip}", "--gateway=127.0.0.2", "--host=127.0.0.3"]
            run_splice("init", f"--directory={empty}", *nodes)
            shutil.copytree(empty / "nodes/control-1/data", control.data_directory)
        override = ["--force-new-cluster", f"--backup={backup_file}"]
        run_splice(
            "control",
            f"--config={control.config_file}",
            *(override if is_override else ["--trust-disk"]),
        )
        cluster.restart_node(control)
        if not is_override:
            cluster.run_command("restore", backup_file, "--no-wait")
            cluster.run_command("service", "list")
        wait_until(lambda: "revoked keys" in read_error(stolen), "the wait for the nodes")
        run_splice(
            issue_key("operator/new"), "gateway", "remove", cluster.gateways[0].name, "--force"
        )
        assert read_error(stolen)
        cluster.restart_node(cluster.agents[0])
        wait_until(lambda: "is revoked" in read_error(stolen), "the agent's answer")
        cluster.run_command("service", "list")


def restore_control(cluster: Cluster, backup_file: Path) -> None:
    [control] = cluster.control_nodes
    control.kill()
    shutil.rmtree(control.data_directory)
    override = ["--force-new-cluster", f"--backup={backup_file}"]
    run_splice("control", f"--config={control.config_file}", *override)
    cluster.restart_node(control)


def test_restored_cluster_learns_that_a_holder_is_an_unmodified_server(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--control-nodes=1", "--gateways=1") as cluster:
        create_tcp_service(cluster, "server", build_evaluating_command())
        cluster.run_command("backup", str(tmp_path / "backup"))
        cluster.run_command("move", "server")
        holder_id = cluster.get_holder("server")["instance_id"]
        restore_control(cluster, tmp_path / "backup")
        cluster.run_command("service", "update", "server", "--set-env=SECRET=new")

        def is_rollout_refused(*options: str) -> bool:
            result = cluster.run_command("rollout", "start", *options, check=False)
            return "an unmodified server cannot" in result.stdout + result.stderr

        wait_until(lambda: is_rollout_refused("--dry-run"), "the holder's report")
        assert is_rollout_refused()
        assert cluster.get_holder("server")["instance_id"] == holder_id


def test_shutdown_waits_during_an_adoption(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--control-nodes=1", "--gateways=1") as cluster:
        connect_to_new_service(cluster, "lobby")
        cluster.run_command("backup", str(tmp_path / "backup"))
        agent = cluster.get_node(cluster.get_holder("lobby")["host"])
        cluster.gateways[0].kill()
        restore_control(cluster, tmp_path / "backup")
        directory = Path(agent.config_file).parent
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")

        def read_answer() -> str | None:
            connection = HTTPSConnection(cluster.control_nodes[0].ip, 7400, context=context)
            with contextlib.suppress(OSError), contextlib.closing(connection):
                connection.request(
                    "POST", SHUTDOWN_PATH, "[]", {"Content-Type": "application/json"}
                )
                response = connection.getresponse()
                text = f"{response.status} {response.read().decode()}"
                return text if response.status == 200 or "restore" in text else None
            return None

        # Any state would make the command stop the holder after 25 s.
        assert wait_until(read_answer, "an answer").startswith("503")
