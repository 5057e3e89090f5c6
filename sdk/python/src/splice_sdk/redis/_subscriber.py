"""The one connection on which a process subscribes to a Redis server."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable
from typing import Any

from redis import ConnectionError as RedisConnectionError
from redis import RedisError, ResponseError
from redis.asyncio import Connection, ConnectionPool, SSLConnection, UnixDomainSocketConnection

from .._state import logger
from .._subscriptions import MARKER_PREFIX, Subscriber, Topic

RECONNECT_DELAY_S = 0.2
CONNECT_TIMEOUT_S = 5
# A silent connection gets a PING at this interval, and is replaced after this many.
PING_INTERVAL_S = 2
MAX_UNANSWERED_PING_COUNT = 10
CONNECTION_CLASSES = (Connection, SSLConnection, UnixDomainSocketConnection)
ADDRESS_KEYS = ("host", "port", "path", "username", "password", "credential_provider")

# The class of the connection, and its arguments.
Address = tuple[type[Any], tuple[tuple[str, object], ...]]
ReplyHandler = Callable[[Exception | None], None]


def create_unawaited_future() -> "asyncio.Future[None]":
    """Its exception is not logged if nobody waits for it."""
    future = asyncio.get_running_loop().create_future()
    future.add_done_callback(lambda _: future.exception())
    return future


def get_address(pool: ConnectionPool) -> Address | None:
    """Return None if another process could not connect with plain values alone."""
    arguments = tuple(
        (key, value)
        for key, value in sorted(pool.connection_kwargs.items())
        if (key in ADDRESS_KEYS or key.startswith("ssl_")) and value is not None
    )
    is_plain = all(isinstance(value, str | bytes | int) for _, value in arguments)
    is_known = pool.connection_class in CONNECTION_CLASSES
    return (pool.connection_class, arguments) if is_plain and is_known else None


class RedisSubscriber(Subscriber):
    """A topic's kind is the prefix of its commands: none, "p" or "s"."""

    marker_kind = ""

    def __init__(self, address: Address) -> None:
        super().__init__(address)
        self._commands: list[tuple[str, bytes]] = []
        self._has_commands = asyncio.Event()
        # One for each command that has no reply yet. It runs before the next message.
        self._reply_handlers: deque[ReplyHandler] = deque()
        # Set while it is established.
        self._connection: Any = None
        self._connection_attempt = create_unawaited_future()
        self._silent_interval_count = 0
        self._publisher = self._create_connection()
        self._task = asyncio.Task(self._run_connections())

    def send_subscribe(self, topic: Topic) -> "asyncio.Future[None]":
        reply = create_unawaited_future()
        self._queue_command(
            f"{topic.kind}subscribe",
            topic.name,
            lambda error: reply.set_exception(error) if error else reply.set_result(None),
        )
        return reply

    def send_unsubscribe(self, topic: Topic) -> None:
        self._queue_command(f"{topic.kind}unsubscribe", topic.name, lambda _: None)

    def send_ping(self, handle_reply: Callable[[bool], None] = lambda _: None) -> None:
        """`handle_reply` gets whether the broker has answered, if only with a refusal."""
        self._queue_command(
            "ping",
            b"splice",
            lambda error: handle_reply(not error or isinstance(error, ResponseError)),
        )

    async def wait_for_connection(self) -> None:
        """Raise the error of the next attempt, unless the connection is established."""
        if not self._connection:
            await asyncio.shield(self._connection_attempt)

    async def flush_commands(self) -> None:
        """Write the queued commands. The task that reads the replies handles a failure."""
        if self._commands and (connection := self._connection) and connection.is_connected:
            commands, self._commands = self._commands, []
            with contextlib.suppress(RedisError, OSError):
                await connection.send_packed_command(connection.pack_commands(commands), False)

    async def publish_message(self, topic: Topic, payload: bytes = b"") -> int:
        try:
            await self._publisher.send_command("PUBLISH", topic.name, payload)
            return int(await self._publisher.read_response())
        finally:
            await self._publisher.disconnect(nowait=True)

    async def close_connection(self) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])

    def _create_connection(self) -> Any:
        connection_class, arguments = self.address
        return connection_class(
            **dict(arguments),
            protocol=2,
            socket_timeout=None,
            socket_connect_timeout=CONNECT_TIMEOUT_S,
        )

    def _queue_command(self, name: str, topic: bytes, handle_reply: ReplyHandler) -> None:
        self._commands.append((name, topic))
        self._reply_handlers.append(handle_reply)
        self._has_commands.set()

    async def _run_connections(self) -> None:
        while True:
            connection = self._create_connection()
            try:
                await connection.connect()
                self.is_disconnected, self._connection = False, connection
                self._connection_attempt.set_result(None)
                async with asyncio.TaskGroup() as group:
                    group.create_task(self._write_commands())
                    group.create_task(self._check_health())
                    await self._read_replies(connection)
            except* (RedisError, OSError) as errors:
                self._handle_error(errors.exceptions[0])
            finally:
                await connection.disconnect(nowait=True)
            await asyncio.sleep(RECONNECT_DELAY_S)

    def _handle_error(self, error: Exception) -> None:
        if not self.is_disconnected:
            logger.warning("the connection of the Redis subscriptions has failed: %s", error)
        if not isinstance(error, RedisError):
            error = RedisConnectionError(str(error))
        if not self._connection_attempt.done():
            self._connection_attempt.set_exception(error)
        self._connection, self._connection_attempt = None, create_unawaited_future()
        self.handle_disconnect(error)
        for handle_reply in list(self._reply_handlers):
            handle_reply(error)
        self._commands, self._reply_handlers = [], deque()
        for topic in self.subscriptions:
            self.subscriptions[topic] = self.send_subscribe(topic)

    async def _check_health(self) -> None:
        self._silent_interval_count = 0
        while self._silent_interval_count <= MAX_UNANSWERED_PING_COUNT:
            if self._silent_interval_count:
                self.send_ping()
            self._silent_interval_count += 1
            await asyncio.sleep(PING_INTERVAL_S)
        raise TimeoutError(f"{MAX_UNANSWERED_PING_COUNT} PING commands had no reply")

    async def _write_commands(self) -> None:
        while await self._has_commands.wait():
            self._has_commands.clear()
            await self.flush_commands()

    async def _read_replies(self, connection: Any) -> None:
        while True:
            try:
                response = await connection.read_response()
            except ResponseError as error:
                self._silent_interval_count = 0
                self._reply_handlers.popleft()(error)
                continue
            self._silent_interval_count = 0
            # Without a subscription, the reply to PING is no array.
            if not isinstance(response, list) or not response[0].endswith(b"message"):
                self._reply_handlers.popleft()(None)
            elif response[0] == b"message" or not response[-2].startswith(MARKER_PREFIX):
                kind = response[0].removesuffix(b"message").decode()
                self.handle_message(Topic(kind, response[1]), response)
