"""Cancels the tasks and callbacks of a restarted endpoint that the source had cancelled.

Those of the lifespan are exempt, because they may initialize their own process.
"""

import asyncio
from collections.abc import Iterable, Iterator
from typing import Any

from .._owner import Owner
from ._callbacks import list_callbacks
from ._host import Host
from ._tasks import list_children
from ._waits import Wait

# By the name of a task or callback: the streams where it was cancelled, and where it is pending.
Cancellations = dict[str, tuple[set[int], set[int]]]
Work = asyncio.Task[Any] | asyncio.TimerHandle


def list_cancellations(host: Host, owners: Iterable[Owner]) -> Cancellations:
    cancellations: Cancellations = {}
    for owner in owners:
        timer_names = (name for name, it in owner.initial_timers.items() if it.cancelled())
        for name in owner.cancelled_task_names.union(timer_names):
            cancellations.setdefault(name, (set(), set()))[0].add(owner.stream)
    for name, stream, _ in list_work(host) if cancellations else ():
        if name in cancellations:
            cancellations[name][1].add(stream)
    return cancellations


def repeat_cancellations(host: Host, cancellations: Cancellations) -> None:
    """Call it after the restarts, and before the application's tasks run."""
    for name, (cancelled_streams, live_streams) in cancellations.items():
        work = [(stream, it) for key, stream, it in list_work(host) if key == name]
        # Otherwise connections share the task, and it may have another owner here.
        if live_streams <= {stream for stream, _ in work}:
            for stream, it in work:
                if stream in cancelled_streams and stream not in live_streams:
                    cancel_unless_awaited(host, it)


def list_work(host: Host) -> Iterator[tuple[str, int, Work]]:
    for task, record in host.tasks.records.items():
        if not task.done():
            yield record.name, record.owner.stream, task
    for callback in list_callbacks(host.instance):
        yield callback.name, callback.owner.stream, callback.handle


def cancel_unless_awaited(host: Host, work: Work) -> None:
    """The cancellation of an awaited task, or of the one in `receive`, would end the endpoint."""
    if isinstance(work, asyncio.Task):
        record = host.tasks.records[work]
        if record.wait is Wait.MESSAGE or (record.parent and work in list_children(record.parent)):
            return
    work.cancel()
