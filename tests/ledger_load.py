"""Continuous verified traffic to ledger services."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from cluster import Node
from ledger_clients import Ledger, ReplyChecker, open_channel


@contextlib.asynccontextmanager
async def run_clients(ledgers: list[Ledger], gateway: Node) -> AsyncIterator[None]:
    """Keep a verified client of each scheme and service busy on `gateway`."""
    is_stopping = False

    async def run_client(ledger: Ledger, scheme: str) -> None:
        checker = ReplyChecker(ledger)
        async with open_channel(ledger, gateway.public_ip, scheme) as channel:
            await started.wait()
            while not is_stopping or checker.sequence == 0:
                request = b"x" * (1 + checker.sequence * 37 % 3000)
                await channel.send_request(request)
                async with asyncio.timeout(30):
                    checker.check_reply(request, await channel.receive_reply())
            await channel.close_cleanly(checker.sequence)

    started = asyncio.Barrier(sum(len(ledger.ports) for ledger in ledgers) + 1)
    async with asyncio.TaskGroup() as tasks:
        for ledger in ledgers:
            for scheme in ledger.ports:
                tasks.create_task(run_client(ledger, scheme))
        await started.wait()
        yield
        is_stopping = True
