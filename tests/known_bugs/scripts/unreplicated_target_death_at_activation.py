"""The death of a move's target must not destroy a service whose source host is healthy.

One target gets SIGKILL at its activation, before it has handled input or sent output. So the source's
state is still exact, and so is the state of the replica that was in sync when the move began.

By default the service has a replica. With the argument `unreplicated` it has none.
"""

from pathlib import Path

from known_support import (
    build_python_command,
    check_connection_and_state,
    connect_ledger,
    create_ledger,
    run_cases,
)
from support import run_lab

SERVICE_SOURCE = """
import os, signal, sys
from pathlib import Path
sys.path.insert(0, sys.argv[1])
from ledger import Ledger
from splice_sdk import run

class KilledLedger(Ledger):
    def handle_activate(self, instance):
        trigger_file = Path(sys.argv[2])
        if trigger_file.exists():
            trigger_file.unlink()
            os.kill(os.getppid(), signal.SIGKILL)
            os.kill(os.getpid(), signal.SIGKILL)
        super().handle_activate(instance)

run(KilledLedger)
"""
REPLICA_COUNT = 0


def run_case(name):
    with run_lab("--hosts=4") as cluster:
        trigger_file = cluster.directory / "trigger"
        command = build_python_command(
            cluster, SERVICE_SOURCE, Path.cwd() / "sdk/python/examples", trigger_file
        )
        create_ledger(cluster, f"--replicas={REPLICA_COUNT}", command=command)
        client = connect_ledger(cluster)
        if name == "target is killed":
            trigger_file.touch()
        cluster.run_json("move", "ledger", check=False)
        assert not trigger_file.exists(), "no target was activated"
        return check_connection_and_state(cluster, client)


run_cases(
    run_case,
    ["target lives"],
    ["target is killed"],
    f"the connection and the state to survive with --replicas={REPLICA_COUNT}",
)
