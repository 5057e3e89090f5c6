"""A stall of the private network deposes no holder that reaches control.

In these seeds of the simulator, the holder acknowledges control's query over 75 ms after its replica.
"""

import os
import subprocess
from pathlib import Path

from harness import report_result

SIMULATOR = Path(os.environ["SPLICE_BINARY"]).with_name("splice-sim")
SEEDS = [3076, 3621]
FAILURE_MESSAGE = "a delay deposed a holder that reaches control"

deposed_count = 0
for seed in SEEDS:
    command = [str(SIMULATOR), "--replicas", f"--seed={seed}"]
    result = subprocess.run(command, capture_output=True, text=True)
    is_deposed = FAILURE_MESSAGE in result.stderr
    assert is_deposed or result.returncode == 0, result.stderr
    deposed_count += is_deposed
report_result(deposed_count == 0, f"expected no failover; observed {deposed_count=}")
