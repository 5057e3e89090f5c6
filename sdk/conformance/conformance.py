"""Checks a library or a framework's adapter against the sidecar protocol."""

import argparse
import contextlib
import sys
import traceback
from collections.abc import Callable
from types import ModuleType
from typing import Any

import adapter_cases
import async_cases
import checkpoint_cases
import hook_cases
import http_cases
import move_cases
import protocol_cases
from fake_sidecar import start_service

CHECKPOINTS_FLAG = 16

Case = Callable[[Any], None]


def run_case(case: Case, command: list[str], client_kind: str | None) -> None:
    with contextlib.ExitStack() as stack:
        if client_kind is None:
            answers_http = case.__module__ == http_cases.__name__
            case(stack.enter_context(start_service(command, answers_http)))
            return

        def start_chat() -> adapter_cases.Chat:
            sidecar = stack.enter_context(start_service(command, client_kind != "tcp"))
            return adapter_cases.Chat(sidecar, client_kind)

        case(start_chat)


def select_library_modules(command: list[str]) -> list[ModuleType]:
    """Return the cases for what the service's hello offers."""
    with start_service(command) as sidecar:
        return [
            *[protocol_cases, async_cases, http_cases, move_cases, hook_cases],
            *([checkpoint_cases] if sidecar.flags & CHECKPOINTS_FLAG else []),
        ]


def run_cases(command: list[str], client_kind: str | None) -> int:
    """Run each case on new processes, and return the number of failures."""
    failure_count = 0
    for module in [adapter_cases] if client_kind else select_library_modules(command):
        for name in (name for name in vars(module) if name.startswith("check_")):
            try:
                run_case(getattr(module, name), command, client_kind)
                print("ok    ", name)
            except Exception:
                failure_count += 1
                print("FAILED", name, traceback.format_exc())
    return failure_count


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--adapter",
        choices=adapter_cases.CLIENT_KINDS,
        help="check a chat server with this kind of client instead of a library",
    )
    parser.add_argument("command", nargs=argparse.PARSER, help="the service, with its arguments")
    arguments = parser.parse_args()
    sys.exit(run_cases(arguments.command, arguments.adapter) > 0)
