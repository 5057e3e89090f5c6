"""Replaces the connection of each `redis.asyncio` PubSub by a reader of the shared subscriber.

The PubSub's own code stays, and with it its retries, health checks and renewed subscriptions.
"""

import asyncio
import functools
import math
import weakref
from typing import Any, cast

import redis.client
from redis import ConnectionError as RedisConnectionError
from redis.asyncio import Connection
from redis.asyncio.client import PubSub

from .._owner import OWNER
from .._subscriptions import Subscriptions
from ._reader import Reader, departing_readers
from ._subscriber import Address, RedisSubscriber, get_address

RETRY_KEYS = ("retry", "retry_on_error", "retry_on_timeout")

# Each PubSub with a subscription that cannot be handed over, and the reason.
unmovable_pubsubs: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()


def find_blocker() -> str | None:
    if cause := next(filter(None, (it.find_blocker() for it in list(departing_readers))), None):
        return cause
    causes = (cause for pubsub, cause in list(unmovable_pubsubs.items()) if pubsub.subscribed)
    return next((f"{cause} cannot be handed over" for cause in causes), None)


class SharedConnection(Connection):
    """Has no socket. Like a real one, it yields in a command only while it connects."""

    def __init__(self, pubsub: PubSub, subscriptions: Subscriptions, address: Address) -> None:
        arguments = pubsub.connection_pool.connection_kwargs
        super().__init__(**{key: arguments[key] for key in RETRY_KEYS if key in arguments})
        self._encoder: Any = pubsub.encoder
        self.is_released = False
        self._pubsub = weakref.ref(pubsub)
        self._subscriptions = subscriptions
        self._subscriber = cast(
            RedisSubscriber, subscriptions.get_subscriber(RedisSubscriber, address)
        )
        self._inbox: Reader | None = None
        self._has_connected = False

    @property
    def is_connected(self) -> bool:
        return self._inbox is not None

    async def connect(self) -> None:
        if self._inbox:
            return
        await self.retry.call_with_retry(self._subscriber.wait_for_connection, self.disconnect)
        if self.is_released:
            raise RedisConnectionError("the PubSub is closed")
        if not self._inbox:
            self._inbox = Reader(self._subscriptions, self._subscriber)
            if self._has_connected and (pubsub := self._pubsub()):
                await pubsub.on_connect(self)
            self._has_connected = True

    async def disconnect(self, *_: Any, **__: Any) -> None:
        self.close_reader()

    def close_reader(self) -> None:
        if self._inbox:
            self._inbox.close_reader()
        self._inbox = None

    async def send_command(self, *arguments: Any, **_: Any) -> None:
        command, *names = arguments
        if command == "SSUBSCRIBE" and (pubsub := self._pubsub()):
            unmovable_pubsubs[pubsub] = "a sharded Redis channel"
        reader = await self._connect_reader()
        if not reader.error:
            reader.queue_command(command, [bytes(self._encoder.encode(it)) for it in names])
            await self._subscriber.flush_commands()

    async def read_response(self, *_: Any, timeout: float | None = None, **__: Any) -> Any:
        reader = await self._connect_reader()
        response = await reader.read_response(None if timeout == math.inf else timeout)
        return response and [self._encoder.decode(item) for item in response]

    async def _connect_reader(self) -> Reader:
        await self.connect()
        assert self._inbox
        return self._inbox


def attach_connection(pubsub: Any) -> None:
    """Leave `pubsub.connection` unset if it needs a connection of its own."""
    owner = OWNER.get()
    if not owner or not (subscriptions := owner.instance.subscriptions):
        return
    address = get_address(pubsub.connection_pool)
    if not address or pubsub.push_handler_func or type(pubsub) is not PubSub:
        unmovable_pubsubs[pubsub] = "a Redis subscription on a custom kind of connection"
        return
    connection: Any = SharedConnection(pubsub, subscriptions, address)
    pubsub.connection = connection
    # A PubSub that is dropped without `aclose` closes its connection.
    loop = asyncio.get_running_loop()
    weakref.finalize(
        pubsub, lambda: loop.is_closed() or loop.call_soon_threadsafe(connection.close_reader)
    )


@functools.cache
def patch_pubsub() -> None:
    stock: dict[str, Any] = dict(vars(PubSub))
    execute_blocking_command: Any = redis.client.PubSub.execute_command

    async def connect(pubsub: PubSub) -> None:
        if pubsub.connection is None:
            attach_connection(pubsub)
        if isinstance(pubsub.connection, SharedConnection):
            await pubsub.connection.connect()
        else:
            await stock["connect"](pubsub)

    async def aclose(pubsub: PubSub) -> None:
        # The pool does not know this connection, and so must not get it back.
        if isinstance(connection := getattr(pubsub, "connection", None), SharedConnection):
            pubsub.connection, connection.is_released = None, True
            connection.close_reader()
        await stock["aclose"](pubsub)

    def record_blocking_pubsub(pubsub: Any, *arguments: Any) -> Any:
        unmovable_pubsubs[pubsub] = "a Redis subscription outside redis.asyncio"
        return execute_blocking_command(pubsub, *arguments)

    for method in (connect, aclose):
        setattr(PubSub, method.__name__, method)
    setattr(redis.client.PubSub, "execute_command", record_blocking_pubsub)  # noqa: B010
