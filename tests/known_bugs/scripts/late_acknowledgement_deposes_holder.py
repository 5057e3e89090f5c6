"""A stall of the private network deposes no holder that reaches control.

In the simulator's first two seeds, the holder acknowledges control's query over 75 ms after its replica.
In the third, its host's outage has ended 2 s before the failover.
"""

import os
import subprocess
from pathlib import Path

from harness import report_result

SIMULATOR = Path(os.environ["SPLICE_BINARY"]).with_name("splice-sim")
LATE_MESSAGE = "a delay deposed a holder that reaches control"
CASES = [
    (["--seed=3076"], LATE_MESSAGE),
    (["--seed=3621"], LATE_MESSAGE),
    (["--seed=40030154", "--move-faults"], "the holder was heard within its timeout"),
]

deposed_count = 0
for options, message in CASES:
    command = [str(SIMULATOR), "--replicas", *options]
    result = subprocess.run(command, capture_output=True, text=True)
    is_deposed = message in result.stderr
    assert is_deposed or result.returncode == 0, result.stderr
    deposed_count += is_deposed
report_result(deposed_count == 0, f"expected no failover; observed {deposed_count=}")
