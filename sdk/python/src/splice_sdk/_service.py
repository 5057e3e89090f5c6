"""The base class of services."""

# ruff: noqa: B027 (an empty handler is an optional one)

from abc import ABC, abstractmethod
from collections.abc import AsyncIterable, Awaitable, Iterable

from ._context import Context
from ._types import (
    CloseReason,
    Completion,
    ConnectionInfo,
    HttpRequest,
    InstanceInfo,
    Message,
    Payload,
    Settings,
    StopReason,
    StreamInfo,
    StreamStatus,
)


class Service(ABC):
    """Every method may be `async`. The handlers of one stream, connection or timer run one at a
    time, in order, and the snapshot waits for all handlers.

    An exception in a handler of a stream or connection resets that stream or connection. One in
    `handle_timer` is logged. One in a snapshot or restore method aborts the move. One in
    `handle_activate` or `handle_stop` ends the process.
    """

    # Whether `snapshot` may run at any time between two handlers, without the move hooks.
    supports_replicas = True
    # Set by an adapter, which moves as a process image: how a program opts in to rollouts, and
    # whether it has.
    _rollout_option: str | None = None
    _allows_rollouts = False

    def __init__(self, context: Context) -> None:
        self.context = context

    def get_settings(self) -> Settings:
        """Return the limits that the sidecar applies to this service's clients."""
        return {}

    @abstractmethod
    def snapshot(self) -> Payload | Awaitable[Payload]:
        """Serialize the state that is not in parts. Clients wait meanwhile."""

    @abstractmethod
    def restore(self, snapshot: bytes) -> Completion:
        """Load a snapshot on the target, after all parts. Clients wait meanwhile."""

    def list_parts(self) -> Iterable[int] | AsyncIterable[int] | Awaitable[Iterable[int]]:
        """Return the keys of the state that is copied ahead, while clients are served."""
        return ()

    def snapshot_part(self, key: int) -> Payload | Awaitable[Payload | None] | None:
        """Serialize one part, or return None if it no longer exists."""
        raise NotImplementedError(f"the service has no snapshot_part for part {key}")

    def restore_part(self, key: int, part: bytes | None) -> Completion:
        """Load one part on the target, or remove it if `part` is None. A key may repeat."""
        raise NotImplementedError(f"the service has no restore_part for part {key}")

    def handle_activate(self, instance: InstanceInfo) -> Completion:
        """This process now holds the service. All other events wait until this has finished."""

    def find_move_blocker(self) -> str | None:
        """Return why a move must be refused now, if it must. `splice status` shows it.

        It runs each second and in each move, and must not be `async`. A forced move ignores it.
        """
        return None

    def handle_drain(self) -> Completion:
        """A move's pause is next. Clients are still served, so start no long work from now on.

        A replica's checkpoint, and with it all output, waits for this hook. To wait for clients
        or for long work, use `is_drained`.
        """

    def is_drained(self) -> bool:
        """Return whether the pause may begin. It is polled after `handle_drain`, for up to 20 s.

        It must not be `async`. A forced move polls it for 5 s, and then goes on.
        """
        return True

    def handle_freeze(self) -> Completion:
        """A move's pause has begun. No client event follows, so end the work that waits for one."""

    def handle_abort(self) -> Completion:
        """The move was aborted, and its other hooks have ended. The service is active."""

    def handle_stop(self, reason: StopReason) -> Completion:
        """The last call."""

    def handle_websocket_upgrade(self, stream: int, request: HttpRequest) -> Completion:
        """Call `Context.accept_websocket` or `Context.respond`, now or later.

        Unless this is overridden, the sidecar accepts every valid upgrade.
        """
        self.context.accept_websocket(stream, request["subprotocol"])
        return None

    def handle_http_request(self, stream: int, request: HttpRequest, body: bytes) -> Completion:
        """Call `Context.respond` or `Context.start_response`, now or later.

        Unless this is overridden, a request that is no WebSocket upgrade gets status 426.
        """
        self.context.respond(stream, 426)
        return None

    def handle_http_close(self, stream: int, reason: CloseReason) -> Completion:
        """A request ended without an upgrade: it was answered, or its client left."""

    def handle_open(self, stream: int, info: StreamInfo) -> Completion:
        """A client opened a stream. Its id stays the same across moves."""

    def handle_data(self, stream: int, data: bytes) -> Completion:
        """Bytes arrived on a TCP, TLS or QUIC stream."""

    def handle_message(self, stream: int, message: Message) -> Completion:
        """One whole WebSocket message arrived."""

    def handle_ping(self, stream: int, payload: bytes) -> Completion:
        """A WebSocket Ping frame arrived, which the sidecar has answered."""

    def handle_pong(self, stream: int, payload: bytes) -> Completion:
        """A WebSocket Pong frame arrived."""

    def handle_finish(self, stream: int) -> Completion:
        """The client half-closed the stream. By default the service does the same."""
        self.context.finish(stream)
        return None

    def handle_close(self, stream: int, reason: CloseReason) -> Completion:
        """The stream is gone. This is called exactly once, whoever closed it."""

    def handle_writable(self, stream: int) -> Completion:
        """The answer to `Context.request_writable`."""

    def handle_status(self, stream: int, status: StreamStatus) -> Completion:
        """The answer to `Context.request_status`."""

    def handle_connection_open(self, connection: int, info: ConnectionInfo) -> Completion:
        """A QUIC or WebTransport client connected, or a UDP flow began."""

    def handle_datagram(self, connection: int, data: bytes) -> Completion:
        """A QUIC or UDP datagram arrived."""

    def handle_stream_opened(self, stream: int | None, token: int) -> Completion:
        """The answer to `Context.open_stream`. `stream` is None if it could not be opened."""

    def handle_connection_close(self, connection: int, reason: CloseReason) -> Completion:
        """A UDP flow is gone, or a QUIC connection after its streams."""

    def handle_timer(self, key: int) -> Completion:
        """A timer of `Context.set_timer` expired."""
