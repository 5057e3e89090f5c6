"""On whose behalf the current task runs."""

import asyncio
import contextvars
from collections.abc import Coroutine
from typing import Any, TypeVar

from ._state import Hold, InstanceState

T = TypeVar("T")


class Owner:
    """The process as a whole. An adapter has subclasses for its connections and requests."""

    stream = 0
    # Whether it is a request that an earlier process has started.
    is_repeated = False
    # Whether it has existed in an earlier process too.
    is_recovered = True

    def __init__(self, instance: InstanceState) -> None:
        self.instance = instance
        # By task: the holds that end when it waits for a message of its client. None is any task.
        self.input_holds: dict[asyncio.Task[Any] | None, Hold] = {}

    def is_awaiting_client(self, task: asyncio.Task[Any]) -> bool:
        """Return whether `task` waits for a message of the client."""
        return False

    def get_subscription_key(self) -> int:
        """Return what identifies its subscriptions in each process."""
        return self.stream

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """The task never starts eagerly, and bypasses the loop's task factory."""
        variables = contextvars.copy_context()
        variables.run(OWNER.set, self)
        return asyncio.Task(coroutine, context=variables)


OWNER: contextvars.ContextVar[Owner | None] = contextvars.ContextVar("splice_owner", default=None)
