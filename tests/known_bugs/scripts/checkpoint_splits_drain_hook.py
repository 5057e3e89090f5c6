"""A replica's checkpoint must not fall inside an asynchronous `handle_drain`.

The sidecar is scripted, so that the checkpoint follows the start of the hook.
"""

import asyncio
import json

from libraries_support import check_control, report_result

from splice_sdk import Service
from splice_sdk._frames import Event
from splice_sdk.testing._instance import LocalInstance


class Bank(Service):
    balance, batch = 0, 100

    def snapshot(self):
        return json.dumps(self.balance + self.batch)

    def restore(self, snapshot):
        pass

    async def handle_drain(self):
        amount, self.batch = self.batch, 0
        await asyncio.sleep(5)
        self.balance += amount


async def read_checkpoint(has_drain):
    instance = LocalInstance()
    await instance.create_service(Bank)
    await instance.activate_service(1)
    if has_drain:
        await instance.copy_parts()
        await instance.send_event(Event.DRAIN)
        while instance.service.batch:
            await asyncio.sleep(0)
    return json.loads((await instance.request_answer(Event.CHECKPOINT, {})).payload[:-8])


check_control(100, asyncio.run(read_checkpoint(has_drain=False)))
total = asyncio.run(read_checkpoint(has_drain=True))
report_result(total == 100, "total=100", f"total={total}")
