"""A forced move must not interrupt a handler that would end within 5 s.

The sidecar is scripted, so that the message falls between the drain and the pause.
"""

import asyncio

from libraries_support import check_control, report_result

from splice_sdk import Service
from splice_sdk._frames import Command, Event
from splice_sdk.testing._instance import LocalInstance


class Login(Service):
    def snapshot(self):
        return b""

    def restore(self, snapshot):
        pass

    def handle_data(self, stream, data):
        return asyncio.sleep(float(data))


async def count_interrupts(has_earlier_login):
    instance = LocalInstance()
    await instance.create_service(Login)
    await instance.activate_service(1)
    if has_earlier_login:
        await instance.send_event(Event.DATA, 1, b"0")
        await instance.wait_until_idle()
    await instance.send_event(Event.PREPARE, 1)
    await instance.send_event(Event.DRAIN, 1000)
    await instance._replies.get()
    await instance.send_event(Event.DATA, 1, b"3")
    await instance.request_answer(Event.FREEZE, {})
    return sum(it.type == Command.INTERRUPT for it in instance.take_commands())


check_control(0, asyncio.run(count_interrupts(has_earlier_login=True)))
count = asyncio.run(count_interrupts(has_earlier_login=False))
report_result(count == 0, "interrupt_count=0", f"interrupt_count={count}")
