"""Checks a library against the sidecar protocol: python3 conformance.py COMMAND..."""

import sys
import traceback

import async_cases
import http_cases
import protocol_cases
from fake_sidecar import start_service

CASES = [
    case
    for module in (protocol_cases, async_cases, http_cases)
    for name, case in vars(module).items()
    if name.startswith("check_")
]


def run_cases(command: list[str]) -> int:
    """Run each case on a new process, and return the number of failures."""
    failure_count = 0
    for case in CASES:
        try:
            with start_service(command, case.__module__ == http_cases.__name__) as sidecar:
                case(sidecar)
            print("ok    ", case.__name__)
        except Exception:
            failure_count += 1
            print("FAILED", case.__name__, traceback.format_exc())
    return failure_count


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]) > 0 if sys.argv[1:] else __doc__)
