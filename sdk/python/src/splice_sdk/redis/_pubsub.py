"""Replaces the connection of each `redis.asyncio` PubSub by an inbox of the shared subscriber."""

import asyncio
import contextlib
import functools
import sys
import weakref
from collections import deque
from collections.abc import Iterable
from typing import Any, cast

import redis.client
from redis import ConnectionError as RedisConnectionError
from redis.asyncio.client import PubSub

from .._owner import OWNER, Owner
from .._state import Hold
from .._subscriptions import Delivery, Inbox, Subscriptions, Topic
from ._subscriber import Address, RedisSubscriber, get_address

# Redis itself disconnects a subscriber that is 32 MiB behind.
MAX_UNREAD_BYTES = 32 << 20
FRAMEWORK_PACKAGES = {"splice_sdk", "redis", "starlette", "fastapi"}
READER_ATTRIBUTE = "_splice_reader"

# Each PubSub with a subscription that cannot be handed over, and the reason.
unmovable_pubsubs: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()


def find_blocker() -> str | None:
    causes = (cause for pubsub, cause in list(unmovable_pubsubs.items()) if pubsub.subscribed)
    return next((f"{cause} cannot be handed over" for cause in causes), None)


def measure_delivery(delivery: Delivery) -> int:
    return len(delivery.message[-1]) + 128


def find_caller_name() -> str:
    """Return the functions on the current task's stack outside `FRAMEWORK_PACKAGES`."""
    names, frame = [], sys._getframe()
    while frame.f_back and frame.f_code is not asyncio.Handle._run.__code__:
        if frame.f_globals.get("__name__", "").split(".")[0] not in FRAMEWORK_PACKAGES:
            names.append(frame.f_code.co_qualname)
        frame = frame.f_back
    return " ".join(names)


class Reader(Inbox):
    """What one PubSub reads. Its task holds the move from taking a message until its next read."""

    def __init__(self, subscriptions: Subscriptions, address: Address) -> None:
        super().__init__(reader_name=find_caller_name())
        self._subscriptions = subscriptions
        self._state = subscriptions.state
        subscriber = subscriptions.get_subscriber(RedisSubscriber, address)
        self._subscriber = cast(RedisSubscriber, subscriber)
        self._replies: deque[list[Any]] = deque()
        self._changed = asyncio.Event()
        self._unread_bytes = 0
        # Its messages are this process's to handle, even before the activation.
        self._has_claimed = False
        self._hold = Hold(self._state, "the handling of a Redis message")
        self._task: asyncio.Task[Any] | None = None

    def add_delivery(self, delivery: Delivery) -> None:
        if self._unread_bytes <= MAX_UNREAD_BYTES:
            self._unread_bytes += measure_delivery(delivery)
            self.deliveries.append(delivery)
        while (
            self._subscriptions.is_standby
            and self._unread_bytes > MAX_UNREAD_BYTES
            and not self._has_claimed
        ):
            self._unread_bytes -= measure_delivery(self.deliveries.popleft())
        self._changed.set()

    def replace_deliveries(self, deliveries: Iterable[Delivery]) -> None:
        super().replace_deliveries(deliveries)
        self._unread_bytes = sum(map(measure_delivery, self.deliveries))
        self._has_claimed = True

    def wake_reader(self) -> None:
        self._changed.set()

    async def run_command(self, command: str, names: list[bytes]) -> None:
        kind = command.lower().removesuffix("subscribe")
        if command.lower() == "ping":
            self._subscriber.send_ping()
            self._replies.append([b"pong", b"".join(names)])
        elif kind.endswith("un"):
            kind = kind.removesuffix("un")
            for name in names or [topic.name for topic in self.owners if topic.kind == kind]:
                self._subscriber.remove_inbox(self, Topic(kind, name))
                self._replies.append([command.lower().encode(), name, len(self.owners)])
        else:
            await self._subscribe_topics(command, [Topic(kind, name) for name in names])
        if not self.owners:
            self._hold.release()
        self._changed.set()

    async def read_response(self, timeout_s: float | None) -> list[Any] | None:
        self._hold.release()
        if self._unread_bytes > MAX_UNREAD_BYTES:
            self._unread_bytes = 0
            self.deliveries.clear()
            raise RedisConnectionError(f"the subscriber is over {MAX_UNREAD_BYTES} bytes behind")
        if not self._is_readable():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    while not self._is_readable():
                        self._changed.clear()
                        await self._changed.wait()
        if self._replies or not self._is_readable():
            return self._replies.popleft() if self._replies else None
        self._hold_current_task()
        delivery = self.deliveries.popleft()
        self._unread_bytes -= measure_delivery(delivery)
        response: list[Any] = delivery.message
        return response

    def close_reader(self) -> None:
        self._subscriber.remove_topics(self)
        self._hold.release()

    def _is_readable(self) -> bool:
        is_delivering = self._state.is_active and not self._state.withholds_input
        return bool(self._replies or (self.deliveries and is_delivering))

    async def _subscribe_topics(self, command: str, topics: list[Topic]) -> None:
        owner = OWNER.get() or Owner(self._state)
        confirmations = []
        for topic in topics:
            is_recovered = (owner.is_recovered or owner.is_repeated) and topic not in self.owners
            confirmations.append(
                self._subscriptions.subscribe_inbox(
                    self._subscriber, self, topic, owner.get_subscription_key(), is_recovered
                )
            )
            self._replies.append([command.lower().encode(), topic.name, len(self.owners)])
        try:
            for confirmation in confirmations:
                await confirmation
        except Exception:
            self._replies.clear()
            for topic in topics:
                self._subscriber.remove_inbox(self, topic)
            raise

    def _hold_current_task(self) -> None:
        self._hold.acquire()
        if (task := asyncio.current_task()) is not self._task and task:
            self._task, hold = task, self._hold
            holds = owner.input_holds if (owner := OWNER.get()) else {}
            holds[task] = hold

            def release_hold(_: object) -> None:
                holds.pop(task, None)
                if self._task is not task:
                    return
                if not task.cancelled() and not task._exception and task.result() is not None:
                    holds[None] = hold  # It has returned the message, as to `wait_for`.
                else:
                    hold.release()

            task.add_done_callback(release_hold)


def attach_reader(pubsub: PubSub) -> Reader | None:
    """Return None if `pubsub` keeps a connection of its own."""
    if reader := vars(pubsub).get(READER_ATTRIBUTE):
        return reader  # type: ignore[no-any-return]
    owner = OWNER.get()
    if not owner or not (subscriptions := owner.instance.subscriptions):
        return None
    address = get_address(pubsub.connection_pool)
    if not address or pubsub.connection or pubsub.push_handler_func or type(pubsub) is not PubSub:
        unmovable_pubsubs[pubsub] = "a Redis subscription on a custom kind of connection"
        return None
    reader = vars(pubsub)[READER_ATTRIBUTE] = Reader(subscriptions, address)
    # A PubSub that is dropped without `aclose` closes its connection.
    loop = asyncio.get_running_loop()
    weakref.finalize(
        pubsub, lambda: loop.is_closed() or loop.call_soon_threadsafe(reader.close_reader)
    )
    return reader


@functools.cache
def patch_pubsub() -> None:
    """The other methods, such as `listen` and `get_message`, build on these."""
    stock: dict[str, Any] = dict(vars(PubSub))
    execute_blocking_command: Any = redis.client.PubSub.execute_command

    async def connect(pubsub: PubSub) -> None:
        if not attach_reader(pubsub):
            await stock["connect"](pubsub)

    async def execute_command(pubsub: PubSub, command: str, *arguments: Any) -> None:
        if not (reader := attach_reader(pubsub)):
            await stock["execute_command"](pubsub, command, *arguments)
            return
        if command == "SSUBSCRIBE":
            unmovable_pubsubs[pubsub] = "a sharded Redis channel"
        await reader.run_command(command, [bytes(pubsub.encoder.encode(it)) for it in arguments])

    async def parse_response(pubsub: PubSub, block: bool = True, timeout: float = 0) -> Any:
        if not (reader := vars(pubsub).get(READER_ATTRIBUTE)):
            return await stock["parse_response"](pubsub, block, timeout)
        response = await reader.read_response(None if block else timeout)
        return response and [pubsub.encoder.decode(item) for item in response]

    async def aclose(pubsub: PubSub) -> None:
        if reader := vars(pubsub).pop(READER_ATTRIBUTE, None):
            reader.close_reader()
        await stock["aclose"](pubsub)

    def record_blocking_pubsub(pubsub: Any, *arguments: Any) -> Any:
        unmovable_pubsubs[pubsub] = "a Redis subscription outside redis.asyncio"
        return execute_blocking_command(pubsub, *arguments)

    for method in (connect, execute_command, parse_response, aclose):
        setattr(PubSub, method.__name__, method)
    setattr(redis.client.PubSub, "execute_command", record_blocking_pubsub)  # noqa: B010
