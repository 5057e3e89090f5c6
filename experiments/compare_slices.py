"""Prints the CPU time of each variant of `udp-path-variants.patch`, relative to variant 0.

Usage: compare_slices.py LOG. Each line of LOG has a variant, and a slice's CPU and wall time in ns.
"""

import statistics
import sys
from pathlib import Path

rows = [list(map(int, line.split())) for line in Path(sys.argv[1]).read_text().splitlines()]
count = len({variant for variant, _, _ in rows})
cycles = [
    {variant: cpu_ns / wall_ns for variant, cpu_ns, wall_ns in rows[index : index + count]}
    for index in range(0, len(rows) - count, count)
]
typical_share = statistics.median(cycle[0] for cycle in cycles)
cycles = [cycle for cycle in cycles if min(cycle.values()) > typical_share / 2]
print(f"{len(cycles)} cycles, {typical_share:.0%} of a core")
for variant in list(cycles[0])[1:]:
    ratios = [cycle[variant] / cycle[0] for cycle in cycles]
    error = 1.25 * statistics.stdev(ratios) / len(ratios) ** 0.5
    print(f"{variant}: {statistics.median(ratios):.3f} ± {error:.3f}")
