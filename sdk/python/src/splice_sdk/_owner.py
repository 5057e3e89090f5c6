"""On whose behalf the current task runs."""

import asyncio
import contextvars
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from ._state import Hold, InstanceState

T = TypeVar("T")


class Owner:
    """The process as a whole. An adapter has subclasses for its connections and requests."""

    stream = 0
    is_closed = False
    # Whether a target would run its code again, but only after the activation.
    is_repeatable = False
    # Whether it is such a repetition.
    is_repeated = False
    # Whether it has existed in an earlier process too.
    is_recovered = True
    # Whether the code that runs now will run again on a move's target.
    is_starting = False
    # Replaces the creation of each task that this owner's code starts.
    create_task: Callable[..., asyncio.Task[Any]] | None = None

    def __init__(self, instance: InstanceState) -> None:
        self.instance = instance
        # By task: the holds that end when it waits for a message of its client. None is any task.
        self.input_holds: dict[asyncio.Task[Any] | None, Hold] = {}

    def get_subscription_key(self) -> int:
        """Return what identifies its subscriptions in each process."""
        return self.stream

    def is_in_setup(self) -> bool:
        """Return whether a restart of the current task would repeat the code that runs now."""
        return True

    def interrupt_client(self) -> None:
        """Close its connection, if it has one, because a forced move abandons its work."""

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """The task never starts eagerly, and bypasses the loop's task factory."""
        variables = contextvars.copy_context()
        variables.run(OWNER.set, self)
        return asyncio.Task(coroutine, context=variables)


OWNER: contextvars.ContextVar[Owner | None] = contextvars.ContextVar("splice_owner", default=None)
