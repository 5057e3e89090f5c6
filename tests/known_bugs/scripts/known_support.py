"""Faults, clients and result reporting that several reproducers share."""

import collections
import concurrent.futures
import contextlib
import multiprocessing
import os
import subprocess
import sys
import time
from dataclasses import dataclass

from aioquic.quic.events import StreamDataReceived
from harness import LedgerClient
from quic_sender import QuicSender
from support import LEDGER_COMMAND, SPLICE_BINARY, wait_until

PORT = int(os.environ.get("SPLICE_BASE_PORT", "23100"))
LISTEN_OPTION = f"--listen=tcp://0.0.0.0:{PORT}"
# A program that needs 1 s to start, as a Python or Node.js service with dependencies does.
SLOW_LEDGER_COMMAND = ["sh", "-c", 'sleep 1; exec "$@"', "sh", *LEDGER_COMMAND]


@dataclass
class Outcome:
    is_correct: bool
    description: str


def run_in_subprocesses(run_case, case_names):
    """Run each case in its own process, because a lab changes the caller's network namespace."""
    context = multiprocessing.get_context("fork")
    with contextlib.ExitStack() as stack:
        executors = [
            stack.enter_context(concurrent.futures.ProcessPoolExecutor(1, context))
            for _ in case_names
        ]
        futures = [
            executor.submit(run_case, name)
            for executor, name in zip(executors, case_names, strict=False)
        ]
        return {name: future.result() for name, future in zip(case_names, futures, strict=False)}


def run_cases(run_case, control_cases, trigger_cases, expected):
    for name, outcome in run_in_subprocesses(run_case, control_cases).items():
        assert outcome.is_correct, f"control case: {name}: {outcome.description}"
        print(f"control case: {name}: {outcome.description}", flush=True)
    outcomes = run_in_subprocesses(run_case, trigger_cases)
    observed = " | ".join(
        f"{name} ({'correct' if outcome.is_correct else 'INCORRECT'}): {outcome.description}"
        for name, outcome in outcomes.items()
    )
    print(f"expected {expected}; observed {observed}".replace("\n", " "))
    sys.exit(0 if all(outcome.is_correct for outcome in outcomes.values()) else 1)


def build_python_command(cluster, source, *arguments, sidecar_options=()):
    path = cluster.directory / "service.py"
    path.write_text(source)
    return [
        SPLICE_BINARY,
        "sidecar",
        *sidecar_options,
        "--",
        sys.executable,
        str(path),
        *map(str, arguments),
    ]


@contextlib.contextmanager
def block_peer(cluster, name, peer_name):
    """Drop the packets between two lab nodes, independently of `lab partition` and `lab heal`."""
    nft = ["ip", "netns", "exec", cluster.nodes[name]["namespace"], "nft"]
    ip = cluster.nodes[peer_name]["ip"]
    rules = f"""table ip blocked {{
        chain input {{ type filter hook input priority 0; ip saddr {ip} drop; }}
        chain output {{ type filter hook output priority 0; ip daddr {ip} drop; }}
    }}"""
    subprocess.run([*nft, "-f", "-"], input=rules, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run([*nft, "delete", "table", "ip", "blocked"], check=True)


def get_service(cluster, name="ledger"):
    return cluster.run_command("service", "get", name)


def wait_for_replica(cluster, name="ledger"):
    def find_replica():
        return next(
            (
                it
                for it in get_service(cluster, name).get("replicas", [])
                if it["state"] == "in_sync"
            ),
            None,
        )

    replica = wait_until(find_replica, 30)
    assert replica, f"{name} has no replica in sync after 30 s"
    return replica


def connect_ledger(cluster, gateway_name="gateway-1", port=PORT, request_count=20):
    client = LedgerClient(cluster.connect_client(gateway_name, port, 10))
    for _ in range(request_count):
        assert client.verify_request(), client.error
    return client


def check_connection(client, timeout_s):
    client.connection.settimeout(timeout_s)
    started = time.monotonic()
    is_answered = client.verify_request()
    event = "reply" if is_answered else type(client.error).__name__
    return Outcome(is_answered, f"{event} after {time.monotonic() - started:.1f} s")


def check_connection_and_state(cluster, client, timeout_s=30, gateway_name="gateway-1"):
    confirmed_total = client.total
    outcome = check_connection(client, timeout_s)
    reply = wait_until(lambda: cluster.query_ledger(gateway_name, PORT), 12)
    if not reply:
        return Outcome(False, f"{outcome.description}, and new clients get no reply")
    is_state_kept = int(reply[2]) > confirmed_total
    state = (
        "state kept" if is_state_kept else f"state lost (total {confirmed_total}, then {reply[2]})"
    )
    return Outcome(outcome.is_correct and is_state_kept, f"{outcome.description}, {state}")


class QuicClient(QuicSender):
    """Also records the data of each stream, and the number of streams that the service has finished."""

    def __init__(self, *arguments, **options):
        self.received = collections.defaultdict(bytes)
        self.finished_stream_count = 0
        super().__init__(*arguments, **options)

    def next_event(self):
        event = super().next_event()
        if isinstance(event, StreamDataReceived):
            self.received[event.stream_id] += event.data
            self.finished_stream_count += event.end_stream
        return event

    def exchange_until(self, predicate, timeout_s):
        deadline = time.monotonic() + timeout_s
        while not predicate() and not self.termination and time.monotonic() < deadline:
            self.exchange_packets(0.002)
        return predicate()
