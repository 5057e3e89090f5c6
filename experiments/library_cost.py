"""Compares libraries against a fake sidecar: python3 library_cost.py 'COMMAND' 'COMMAND'...

Each command runs the conformance service. This prints its CPU time for one echoed message, and its
time to answer a first `Freeze`, over alternating runs.
"""

import importlib
import shlex
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "sdk/conformance"))
fake_sidecar, fixtures = map(importlib.import_module, ["fake_sidecar", "fixtures"])

RUN_COUNT = 7
BATCH_COUNT = 5000
BATCH_SIZE = 100


def measure_costs(command: str) -> tuple[float, float]:
    """Return nanoseconds for each message, and microseconds for the freeze."""
    batch = fake_sidecar.Frame("BinaryMessage", 5, bytes(64)).encode() * BATCH_SIZE
    with fake_sidecar.start_service(shlex.split(command)) as sidecar:

        def read_cpu_ns() -> int:
            files = Path(f"/proc/{sidecar.process.pid}/task").glob("*/schedstat")
            return sum(int(file.read_text().split()[0]) for file in files)

        fixtures.activate_service(sidecar)
        reader, initial_ns = sidecar.connection.makefile("rb"), read_cpu_ns()
        for _ in range(BATCH_COUNT):
            sidecar.connection.sendall(batch)
            assert len(reader.read(len(batch))) == len(batch)
        message_ns = (read_cpu_ns() - initial_ns) / BATCH_COUNT / BATCH_SIZE
        fixtures.copy_ahead(sidecar, {})
        start = time.perf_counter()
        sidecar.send_frames(fake_sidecar.Frame("Freeze"))
        sidecar.expect_frames(fake_sidecar.Frame("Snapshot"))
        return message_ns, (time.perf_counter() - start) * 1e6


if __name__ == "__main__":
    runs = [[measure_costs(command) for command in sys.argv[1:]] for _ in range(RUN_COUNT)]
    for index, command in enumerate(sys.argv[1:]):
        print(command)
        for column, unit in enumerate(["ns per message", "us per freeze"]):
            values = [run[index][column] for run in runs]
            print(
                f"  {statistics.median(values):.0f} ({min(values):.0f} to {max(values):.0f}) {unit}"
            )
