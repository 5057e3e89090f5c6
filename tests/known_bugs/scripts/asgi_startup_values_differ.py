"""A module's state must move, or the move must be refused. These values resemble per-process ones."""

from libraries_support import Cluster, check_control, find_wrong_cases, report_result

CASES = {
    "derived-key": (
        """
import secrets

SIGNING_KEY = secrets.token_hex()
KEY_BYTES, state = SIGNING_KEY.encode(), {}

def run_step():
    return "valid" if state.setdefault("token", KEY_BYTES) == KEY_BYTES else "invalid"
""",
        "valid valid valid",
    ),
    "cached-instance": (
        """
import functools

class Room:
    message_count = 0

@functools.cache
def get_room(name):
    return Room()

def run_step():
    get_room("lobby").message_count += 1
    return get_room("lobby").message_count
""",
        "1 2 3",
    ),
}

with Cluster() as cluster:
    check_control({}, find_wrong_cases(cluster, CASES, has_move=False))
    observed = find_wrong_cases(cluster, CASES, has_move=True)
report_result(not observed, "no wrong reply after a move", observed)
