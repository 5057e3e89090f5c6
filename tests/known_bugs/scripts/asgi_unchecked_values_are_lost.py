"""A value must move, or the move must be refused. These resemble values of their process."""

from libraries_support import Cluster, check_control, find_wrong_cases, report_result

SOURCE = """
import tempfile, time

SIGNING_KEY, state = %s, {}

def run_step():
    return "valid" if state.setdefault("token", SIGNING_KEY) == SIGNING_KEY else "invalid"
"""
CASES = {
    "clock": (SOURCE % "time.time_ns()", "valid valid valid"),
    "library": (SOURCE % "tempfile.mktemp()", "valid valid valid"),
}

with Cluster() as cluster:
    check_control({}, find_wrong_cases(cluster, CASES, has_move=False))
    observed = find_wrong_cases(cluster, CASES, has_move=True)
report_result(not observed, "no wrong reply after a move", observed)
