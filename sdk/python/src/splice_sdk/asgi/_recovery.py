"""Restarts the endpoints on a move's target, and checks that they continue where they were."""

import asyncio
import contextlib
import functools
import gc
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from time import monotonic

from .._state import MoveRefusedError, logger
from ._code import Position
from ._host import Host
from ._tasks import get_name
from ._variables import Checksums, find_difference
from ._waits import Wait
from ._websocket import WebSocket

# Until the release, a failed check refuses the move. That time counts against the freeze timeout,
# so what is slower than this is checked after the activation, where it costs its connection.
EARLY_TIMEOUT_S = 0.3
TIMEOUT_S = 5
BATCH_SIZE = 250


class Recovery:
    def __init__(
        self,
        host: Host,
        positions: dict[int, Position],
        variables: dict[int, Checksums],
        pending_work: list[tuple[str, int]],
        merge_globals: Callable[[], list[tuple[int, str]]],
        merge_late_variables: Callable[[], Awaitable[None]],
    ) -> None:
        """`merge_globals` follows the restarts of readers, `merge_late_variables` all others."""
        self._merge_late_variables = merge_late_variables
        self._host = host
        self._merge_globals = functools.cache(merge_globals)
        self._positions = positions
        self._variables = variables
        self._pending_work = pending_work
        self._unchecked = [it for it in host.websockets.values() if not it.is_closed]

    async def restart_early(
        self, is_forced: bool, is_started_by_hook: Callable[[str], bool]
    ) -> None:
        """An endpoint that only sends would act at once, so it waits for the activation."""
        deadline = monotonic() + EARLY_TIMEOUT_S
        readers = [
            it for it in self._host.websockets.values() if it.is_reader and not it.is_started
        ]
        with suspend_garbage_collection():
            for index in range(0, len(readers), BATCH_SIZE):
                if monotonic() < deadline:
                    await start_endpoints(readers[index : index + BATCH_SIZE])
        await self._host.wait_until_settled(deadline - monotonic())
        if is_forced:
            return
        faults = self._find_endpoint_faults()
        if all(it.is_started for it in readers) and self._is_stalled():
            cause = "waits for another task before its first `receive`, and no task runs in a pause"
            faults += (
                (0, f"the endpoint of {it.describe()} {cause}") for it in self._host.unsettled
            )
        if not faults and not self._host.unsettled and all(it.is_started for it in readers):
            idle_streams = {it.stream for it in self._unchecked}
            work = [
                (name, stream)
                for name, stream in self._pending_work
                if stream not in idle_streams and (stream or not is_started_by_hook(name))
            ]
            with suspend_garbage_collection():
                losses = self._merge_globals()
            faults = self._find_lost_variables() + losses + self._find_missing_work(work)
        if faults:
            raise MoveRefusedError(faults[0][1])

    async def restart_rest(self) -> None:
        unstarted = [it for it in self._host.websockets.values() if not it.is_started]
        for is_reader in (True, False):
            with suspend_garbage_collection():
                await start_endpoints(
                    [it for it in unstarted if it.is_reader == is_reader and not it.is_started]
                )
            deadline = monotonic() + TIMEOUT_S
            while self._host.unsettled and monotonic() < deadline:
                await self._host.wait_until_settled(EARLY_TIMEOUT_S)
                if self._is_stalled():
                    break
            self._merge_globals()
        await self._merge_late_variables()

    def _is_stalled(self) -> bool:
        """Return whether the unsettled endpoints wait for tasks that run only after them."""
        tasks = self._host.tasks
        waits = {tasks.classify_task(it.task) for it in self._host.unsettled if it.task}
        is_working = any(
            it.owner in self._host.unsettled and it.wait in (Wait.SLEEP, Wait.WORK)
            for it in tasks.records.values()
        )
        return bool(waits) and waits <= {Wait.EVENT, Wait.ITEM} and not is_working

    def close_faulty_connections(self) -> None:
        faults = self._find_endpoint_faults() + self._find_lost_variables()
        faults += self._find_missing_work(self._pending_work)
        faults += self._merge_globals()
        if any(stream == 0 for stream, _ in self._merge_globals()):
            for connection in list(self._host.websockets.values()):
                connection.interrupt_endpoint()
        faults += (
            (
                it.stream,
                f"the endpoint of {it.describe()} has not called `receive` in {TIMEOUT_S} s",
            )
            for it in self._host.unsettled
        )
        for stream, cause in faults:
            logger.error("the move is not exact: %s", cause)
            if websocket := self._host.websockets.get(stream):
                websocket.interrupt_endpoint()

    def _find_endpoint_faults(self) -> list[tuple[int, str]]:
        """Each endpoint is checked once, when it has settled."""
        faults: list[tuple[int, str]] = []
        websockets, self._unchecked = self._unchecked, []
        for websocket in websockets:
            stream = websocket.stream
            if not websocket.is_started or websocket in self._host.unsettled:
                self._unchecked.append(websocket)
            elif websocket.is_closed and websocket.is_reader:
                faults.append(
                    (stream, f"the endpoint of {websocket.describe()} ends if it restarts")
                )
            elif (
                (expected := self._positions.get(stream))
                and not websocket.is_waiting_at(expected)
                and not expected.matches(actual := websocket.find_position() or expected)
            ):
                cause = (
                    f"the endpoint of {websocket.describe()} waits at {expected.description}, "
                    f"but at {actual.description} if it restarts; keep its progress in its state"
                )
                faults.append((stream, cause))
        return faults

    def _find_lost_variables(self) -> list[tuple[int, str]]:
        """Call it once every endpoint has restarted, since several may share one object."""
        variables, self._variables = self._variables, {}
        return [
            (stream, websocket.describe_lost_variable(name))
            for stream, expected in variables.items()
            if (websocket := self._host.websockets.get(stream))
            and not websocket.is_closed
            and (name := find_difference(expected, websocket.list_frames(), websocket.find_owner))
        ]

    def _find_missing_work(self, expected: list[tuple[str, int]]) -> list[tuple[int, str]]:
        """A task that connections share may have another owner here, so names are counted."""
        if not expected:
            return []
        actual = self._host.tasks.list_pending_work()
        counts = Counter(record.name for record in self._host.tasks.records.values())
        counts |= Counter(name for name, _ in actual)
        if feeds := self._host.tasks.feeds:
            counts |= Counter(feeds.list_scheduled_functions())
        counts |= Counter(get_name(task.get_coro()) for task in asyncio.all_tasks())
        missing_counts = Counter(name for name, _ in expected) - counts
        return [
            (stream, f"the task or callback {name} is unfinished, and no restart creates it again")
            for name, stream in Counter(expected) - Counter(actual)
            if name in missing_counts
        ]


async def start_endpoints(websockets: list[WebSocket]) -> None:
    for websocket in websockets:
        websocket.start_endpoint()
    await asyncio.sleep(0)


@contextlib.contextmanager
def suspend_garbage_collection() -> Iterator[None]:
    """A restore allocates only live objects, so each collection in it is wasted pause time."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            if not gc.get_freeze_count():
                # Moves the new objects to the oldest generation, which spares them a scan.
                gc.freeze()
                gc.unfreeze()
            gc.enable()
