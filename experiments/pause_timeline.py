"""Prints where the pauses of a benchmark run spent their time. See journal/stall.md.

SPLICE_LOG=splice_sdk=debug splice bench run FILE --quick --directory DIR
python3 experiments/pause_timeline.py DIR
"""

import re
import statistics
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path

STEP_PATTERN = re.compile(
    r"(?P<time>\S+) .*service=(?P<service>[^}]+)}.*: "
    r"(?P<verb>pausing|encoded|applied|released|activating)[a-z ]* "
    r"(kind=(?P<kind>Tunnels|Streams|Snapshot)|epoch=(?P<epoch>\d+))"
)


def read_timelines(directory: Path) -> list[dict[str, float]]:
    """Return the time in ms of each step of each completed move."""
    timelines: dict[tuple[str, str], dict[str, float]] = defaultdict(dict)
    for log_file in directory.rglob("*.log"):
        steps = {}
        for match in filter(None, map(STEP_PATTERN.match, log_file.read_text().splitlines())):
            name = f"{match['verb']} {match['kind'] or ''}".strip()
            steps[name] = 1000 * datetime.fromisoformat(match["time"]).timestamp()
            if name in ("released", "activating"):
                timelines[match["service"], match["epoch"]].update(steps)
                steps = {}
    return [steps for steps in timelines.values() if {"pausing", "activating"} <= steps.keys()]


def main() -> None:
    delays = defaultdict(list)
    for steps in read_timelines(Path(sys.argv[1])):
        start_time = steps.pop("pausing")
        for name, time in steps.items():
            delays[name].append(time - start_time)
    print("ms since the pause began: median, worst")
    for name, values in sorted(delays.items(), key=lambda item: statistics.median(item[1])):
        print(f"{name:17}{statistics.median(values):7.2f}{max(values):7.2f}")


if __name__ == "__main__":
    main()
