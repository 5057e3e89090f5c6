"""A bank whose move hooks are slow. sdk/typescript/test/hooks-service.js is the same.

Its arguments are a scenario and a directory. It answers each deposit with the total.
"""

import asyncio
import json
import os
import sys
import time
from collections.abc import Awaitable
from pathlib import Path

from splice_sdk import Service, run

SCENARIO, DIRECTORY = sys.argv[1], Path(sys.argv[2])


def is_blocked() -> bool:
    """Report this sidecar as blocked, until the test creates the file `continue`."""
    if (DIRECTORY / "continue").exists():
        return False
    (DIRECTORY / f"blocked-{os.getppid()}").touch()
    return True


class Bank(Service):
    balance = batch = 0
    next_turn: asyncio.Event | None = None

    def snapshot(self) -> str:
        return json.dumps([self.balance, self.batch])

    def restore(self, snapshot: bytes) -> None:
        self.balance, self.batch = json.loads(snapshot)

    def snapshot_part(self, key: int) -> bytes:
        return b"part"

    def restore_part(self, key: int, part: bytes | None) -> None:
        while is_blocked():
            time.sleep(0.01)

    async def flush_batch(self) -> None:
        amount, self.batch = self.batch, 0
        while is_blocked():
            await asyncio.sleep(0.01)
        self.balance += amount

    def handle_drain(self) -> Awaitable[None] | None:
        if SCENARIO == "late_part":
            self.context.mark_dirty(1)
        return self.flush_batch() if SCENARIO == "slow_drain" else None

    async def wait_for_turns(self) -> None:
        for _ in range(3):
            self.next_turn = asyncio.Event()
            await self.next_turn.wait()

    async def discard_balance(self) -> None:
        """Change the state, and never restore it."""
        self.balance -= 1000
        is_blocked()
        await asyncio.Event().wait()

    async def handle_timer(self, key: int) -> None:
        await self.discard_balance()

    if SCENARIO == "waiting_drain":
        handle_drain = wait_for_turns
    if SCENARIO == "hung_drain":
        handle_drain = discard_balance
    if SCENARIO == "hung_freeze":
        handle_freeze = discard_balance
    if SCENARIO == "slow_freeze":
        handle_freeze = flush_batch

    async def handle_data(self, stream: int, data: bytes) -> None:
        self.batch += int(data)
        self.context.send(stream, f"{self.balance + self.batch}\n")
        if self.next_turn:
            self.next_turn.set()
        if SCENARIO == "hung_timer":
            self.context.set_timer(1, 0)
        if SCENARIO == "turns":
            self.next_turn = asyncio.Event()
            await self.next_turn.wait()


if __name__ == "__main__":
    run(Bank)
