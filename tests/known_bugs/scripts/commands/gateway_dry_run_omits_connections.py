"""`gateway evacuate --dry-run` counts neither UDP flows nor outbound connections, although the evacuation does.

It needs iproute2 for `splice lab`. The control case has only a TCP client.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import BASE_PORT, BINARY, report_result
from trial_support import EVALUATING_SERVER, SIDECAR_COMMAND

OUTBOUND_COUNT = 5
DESTINATION = f"import socket, time; listener = socket.create_server(('10.0.0.1', {BASE_PORT + 1})); time.sleep(180)"
CLIENT = """
import socket, sys
connection = socket.create_connection((sys.argv[1], int(sys.argv[2])))
reader = connection.makefile()
for line in sys.stdin:
    connection.sendall(line.encode())
    print(reader.readline().strip(), flush=True)
"""
CONNECT = (
    f"import socket; pool = [socket.create_connection(('10.0.0.1', {BASE_PORT + 1})) "
    f"for _ in range({OUTBOUND_COUNT})]"
)

with tempfile.TemporaryDirectory() as root:
    directory, processes = Path(root) / "lab", []
    execute_command = [BINARY, "lab", "exec", "--directory", directory]

    def run_command(*arguments):
        command = [*execute_command, "operator", "--", BINARY, *arguments]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    def evaluate_code(code):
        print(repr(code), file=client.stdin, flush=True)
        reply = client.stdout.readline().strip()
        assert reply == "None", f"the server answered {reply!r} to {code!r}"

    def count_connections(gateway):
        """Returns the counts that the dry run and then the evacuation of `gateway` report."""
        time.sleep(2)
        outputs = [
            run_command("gateway", "evacuate", gateway, *options) for options in (["--dry-run"], [])
        ]
        return [int(re.search(r"(\d+) connection", output)[1]) for output in outputs]

    subprocess.run(
        [
            BINARY,
            "lab",
            "up",
            "--directory",
            directory,
            "--control-nodes",
            "1",
            "--hosts",
            "1",
            "--evacuation",
            "--outbound-addresses",
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    try:
        nodes = {
            node["name"]: node
            for node in json.loads((directory / "cluster.json").read_text())["nodes"]
        }
        processes.append(
            subprocess.Popen(
                [*execute_command, "operator", "--", sys.executable, "-c", DESTINATION]
            )
        )
        run_command(
            "service",
            "create",
            "game",
            "--listen",
            f"tcp://0.0.0.0:{BASE_PORT}",
            "--",
            *SIDECAR_COMMAND,
            "--",
            sys.executable,
            "-c",
            EVALUATING_SERVER,
        )
        client = subprocess.Popen(
            [
                *execute_command,
                "clients-1",
                "--",
                sys.executable,
                "-c",
                CLIENT,
                nodes["gateway-1"]["public_ip"],
                str(BASE_PORT),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        processes.append(client)
        evaluate_code("pass")
        predicted_count, moved_count = count_connections("gateway-1")
        assert predicted_count == moved_count == 1, (
            f"control case: predicted {predicted_count}, moved {moved_count}"
        )

        evaluate_code(CONNECT)
        run_command("gateway", "uncordon", "gateway-1")
        predicted_count, moved_count = count_connections("gateway-2")
    finally:
        for process in processes:
            process.kill()
            process.wait()
        subprocess.run(
            [BINARY, "lab", "down", "--directory", directory], check=True, stdout=subprocess.DEVNULL
        )
report_result(
    predicted_count == moved_count,
    f"with 1 client and {OUTBOUND_COUNT} outbound connections, the dry run would pass {predicted_count} connections, "
    f"and the evacuation has passed {moved_count}",
)
