"""`service restart` of a replicated service waits for the deployment after its failover."""

from pathlib import Path

from cluster import LEDGER_COMMAND, run_dev_cluster


def test_restart_waits_for_the_move_of_the_pending_revision(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--hosts=3", "--control-nodes=1") as cluster:
        for name, command, is_deployed in [
            ("good", ["env", *LEDGER_COMMAND], True),
            ("bad", ["false"], False),
        ]:
            listen = f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}"
            cluster.run_command(
                "service", "create", name, listen, "--replicas=1", "--", *LEDGER_COMMAND
            )
            cluster.run_command("service", "update", name, "--", *command)
            result = cluster.run_command("service", "restart", name, check=False)
            service = cluster.run_json("service", "get", name)
            assert (result.returncode == 0) == is_deployed, result.stderr
            assert (service["revision"], service["generation"]) == (1 + is_deployed, 1)
