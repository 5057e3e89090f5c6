"""Faults, clients and result reporting for the scripts that run in a lab."""

import concurrent.futures
import contextlib
import multiprocessing
import socket
import sys
import time
from dataclasses import dataclass

from support import BASE_PORT, LedgerClient

from cluster import LEDGER_COMMAND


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


def create_ledger(cluster, *options, command=LEDGER_COMMAND):
    """Return the service, as `service get` shows it."""
    listen = f"--listen=tcp://0.0.0.0:{BASE_PORT}"
    cluster.run_command("service", "create", "ledger", listen, *options, "--", *command)
    return cluster.run_json("service", "get", "ledger")


def connect_client(cluster, timeout_s):
    address = cluster.gateways[0].public_ip, BASE_PORT
    return LedgerClient(socket.create_connection(address, timeout_s))


def connect_ledger(cluster):
    client = connect_client(cluster, 10)
    for _ in range(20):
        assert client.verify_request(), client.error
    return client


def check_connection(client, timeout_s):
    client.connection.settimeout(timeout_s)
    started = time.monotonic()
    is_answered = client.verify_request()
    event = "reply" if is_answered else type(client.error).__name__
    return Outcome(is_answered, f"{event} after {time.monotonic() - started:.1f} s")
