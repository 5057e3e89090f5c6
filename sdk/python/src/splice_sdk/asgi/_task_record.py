"""What is known of one task of the application, and whether a move must wait for it."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from time import monotonic
from types import FrameType
from typing import Any

from .._owner import Owner
from .._state import Hold
from ._variables import find_reset_variable, read_private_objects
from ._waits import (
    FEED_CAUSE,
    Wait,
    can_send,
    find_unfinished_item,
    find_unfinished_work,
    is_sleeping,
    is_starting_endpoint,
    is_waiting_for_other_process,
    list_awaits,
)


@dataclass(eq=False)
class TaskRecord:
    name: str
    owner: Owner
    parent: "asyncio.Task[Any] | None"
    hold: Hold
    description: str = ""
    # False while an endpoint's own task may call `receive`, where the endpoint's hold applies.
    is_tracked: bool = True
    # Other checks cover its restart, so it holds the move only while it has an item.
    holds_only_items: bool = False
    # For an endpoint: whether it has state that moves, in which a loop could keep its progress.
    has_state: Callable[[], bool] = bool
    # For an endpoint: whether it has yet to call `receive`.
    is_before_receive: bool = False
    # Until then, a move waits for the task to end.
    deadline: float = 0
    expiry_timer: asyncio.TimerHandle | None = None
    recheck_timer: asyncio.Handle | None = None
    has_sent: bool = False
    # It uses `Context.call`, or `ignored_feeds` names it.
    uses_call: bool = False
    # What it has last yielded, and the kind of that wait.
    future: Any = None
    children: list["asyncio.Future[Any]"] = field(default_factory=list)
    wait: Wait = Wait.EVENT
    # Whether a restart repeats the code that has created it, and the code that it runs now.
    is_from_setup: bool = True
    is_in_setup: bool = True
    # It awaits in a loop that may never end.
    is_loop: bool = False
    # It has waited for an item, and its last such wait has given it one, which cannot move.
    is_consumer: bool = False
    has_item: bool = False
    # One of its iterations has held the move. Those of many such tasks would always overlap, so it
    # starts no further one in the pause.
    has_long_steps: bool = False
    is_between_steps: bool = False
    # It has slept in its loop, and it has also run that loop's body once.
    has_slept: bool = False
    has_iterated: bool = False
    # An iteration of its loop has started with a call on a thread.
    repeats_thread_call: bool = False
    # By the future that the task or its child has got for such a call: what submits it.
    deferred_calls: dict["asyncio.Future[Any]", Callable[[], Any]] = field(default_factory=dict)
    # The adapter has cancelled it after a move.
    is_abandoned: bool = False
    was_cancelled: bool = False
    _first_values: dict[str, str | None] = field(default_factory=dict)

    def end_item_wait(self, error: BaseException | None) -> None:
        """A wait that has timed out gives no item."""
        has_result = not self.children or any(it.done() for it in self.children)
        self.has_item, self.wait = has_result and not error, Wait.WORK

    def should_hold(self, frames: list[FrameType]) -> bool:
        """Call it with the current `wait`. It also sets the cause of `hold`."""
        self.is_consumer |= self.wait is Wait.ITEM
        has_input_wait = self.wait in (Wait.MESSAGE, Wait.ITEM)
        if self.holds_only_items:
            return self.has_item and not has_input_wait
        work = self._find_unfinished_work(frames)
        self.hold.cause = f"{self.description}, which {work}," if work else self.description
        if not work and (self.uses_call or has_input_wait or self._has_stream_cursor(frames)):
            return False
        if work or self.wait is Wait.WORK:
            # A handler that the pause waits for may need the next step of a shared task.
            self.has_long_steps |= self.has_sent or self.owner.stream != 0
            return True
        delay_s = frames[-1].f_locals["delay"] if is_sleeping(frames) else 0
        return self.has_item or bool(delay_s < self.deadline - monotonic())

    def _has_stream_cursor(self, frames: list[FrameType]) -> bool:
        """A Redis stream is read from a position that the caller keeps."""
        awaits = list_awaits(frames) if self.wait is Wait.WORK else []
        return any(it.loop_stores_state for it in awaits) and "xread" in awaits[-1].statement_names

    def _find_unfinished_work(self, frames: list[FrameType]) -> str | None:
        if self.has_sent or can_send(frames):
            if work := find_unfinished_work(frames, self.uses_call, self.has_state()):
                return work
            for name, text in read_private_objects(frames).items():
                if self._first_values.setdefault(name, text) != text:
                    return f"keeps its progress in the local variable `{name}`"
        if self.uses_call or self._has_stream_cursor(frames):
            return None
        if self.is_loop and (variable := find_reset_variable(frames, is_silent=True)):
            return f"keeps its progress in the local variable `{variable}`"
        if self.is_before_receive and is_starting_endpoint(frames):
            return "has not finished its start"
        if self.wait is Wait.WORK:
            return FEED_CAUSE if is_waiting_for_other_process(frames) else None
        return find_unfinished_item(frames) if self.wait <= Wait.EVENT else None
