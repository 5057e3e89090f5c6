"""A changed module that the program imports by a literal name is a replaced program, which
the reshuffle policy must not deploy.

Each service's module is overwritten with a build that exits at its first message. The policy must then only
readdress. The programs are an entry script without an extension, as pip writes them, a parenthesized import
with a comment, and an import with a continuation line. The control case is `python main.py` with a plain import.
"""

import socket
import sys
import time

from harness import BASE_PORT, BINARY, Cluster, report_result

MODULE = """
import os
from splice_sdk import Service, run

class Echo(Service):
    def snapshot(self):
        return b""

    def restore(self, snapshot):
        pass

    def handle_data(self, stream, data):
        {statement}

def main():
    run(Echo)
"""
# Each program's file name and import statement.
PROGRAMS = {
    "plain": ("main.py", "from game import room"),
    "entry-script": ("room-server", "from game import room"),
    "comment": ("main.py", "from game import (\n    settings,  # Loaded first.\n    room,\n)"),
    "continuation": ("main.py", "from game import settings, \\\n    room"),
}


def is_echoed(client):
    try:
        client.sendall(b"ping")
        return client.recv(16) == b"ping"
    except OSError:
        return False


def survives_policy(cluster, name, port):
    file_name, statement = PROGRAMS[name]
    package = cluster.root / name / "game"
    package.mkdir(parents=True)
    (package / "__init__.py").touch()
    (package / "settings.py").touch()
    (package / "room.py").write_text(MODULE.format(statement="self.context.send(stream, data)"))
    program = package.parent / file_name
    program.write_text(f"#!{sys.executable}\n{statement}\nroom.main()\n")
    program.chmod(0o755)
    command = [BINARY, "sidecar", "--", *([sys.executable] if program.suffix else []), program]
    cluster.run_command(
        "service", "create", name, "--listen", f"tcp://0.0.0.0:{port}", "--", *command
    )
    client = socket.create_connection((cluster.nodes["gateway-1"]["public_ip"], port), 5)
    assert is_echoed(client)
    (package / "room.py").write_text(MODULE.format(statement="os._exit(1)"))
    cluster.run_command("reshuffle", "policy", "--interval=2", f"--service={name}")
    time.sleep(7)
    cluster.run_command("reshuffle", "policy", "--disable")
    print(
        name,
        [
            move["mode"]
            for move in cluster.get_json("moves", "list", f"--service={name}")
            if move["outcome"] == "completed"
        ],
    )
    return is_echoed(client)


with Cluster("--control-nodes=1", "--gateways=1", "--hosts=2") as cluster:
    assert survives_policy(cluster, "plain", BASE_PORT), (
        "control case: the policy deployed the replaced module"
    )
    print("control case: with a plain import in main.py, the policy only readdresses")
    names = list(PROGRAMS)[1:]
    lost_names = [
        name
        for port, name in enumerate(names, BASE_PORT + 1)
        if not survives_policy(cluster, name, port)
    ]
report_result(
    not lost_names,
    f"expected only readdresses; observed the untried build deployed, and the clients reset, for {lost_names}",
)
