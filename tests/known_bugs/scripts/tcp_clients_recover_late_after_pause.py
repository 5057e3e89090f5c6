"""TCP clients that keep sending during a holder's pause are served within 2 s of its end."""

import re
import subprocess
import tempfile
from pathlib import Path

from harness import BINARY, report_result

WORKLOAD = Path(__file__).with_name("tcp_holder_pause.toml").read_text()


def run_workload(workload):
    """Returns whether every gate passed, and the number of late messages."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as workload_file:
        workload_file.write(workload)
        workload_file.flush()
        command = [BINARY, "bench", "run", workload_file.name, "--quick"]
        output = subprocess.run(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ).stdout
    match = re.search(r"late_recoveries is (\d+)", output)
    return "gates passed: true" in output, int(match[1]) if match else 0


assert run_workload(re.sub(r"(?m)^faults = .*", "", WORKLOAD)) == (True, 0), (
    "control case: a gate fails without the pause"
)
has_passed, late_count = run_workload(WORKLOAD)
report_result(
    has_passed,
    f"expected every gate to pass; observed gates_passed={has_passed}, with {late_count} late messages",
)
