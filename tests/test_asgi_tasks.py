"""A move waits for the work of an ASGI application's tasks, or is refused with its cause."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from typing import Any

import anyio
import pytest
from starlette.applications import Starlette
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route, WebSocketRoute
from starlette.websockets import WebSocket

from splice_sdk import Context, Service, asgi
from splice_sdk._frames import Event
from splice_sdk.testing import MoveError, ServiceTester
from splice_sdk.testing._instance import LocalInstance
from test_asgi import create_tester, serve_endpoint
from test_asgi_restarts import LONG_DELAY_S, Endpoint
from test_python_handover import run_scenario
from test_python_subscriptions import REQUEST_HEAD

Worker = Callable[[asyncio.Queue[Any]], Coroutine[Any, Any, None]]
# What the loops of all instances have done, in order.
STEP_EVENTS: list[str] = []


def serve_with_worker(endpoint: Endpoint, worker: Worker) -> ServiceTester:
    """The lifespan runs `worker` on a queue, which endpoints find in `websocket.state`."""

    @contextlib.asynccontextmanager
    async def run_lifespan(_: Starlette) -> AsyncIterator[dict[str, object]]:
        queue: asyncio.Queue[Any] = asyncio.Queue()
        task = asyncio.create_task(worker(queue))
        yield {"queue": queue}
        task.cancel()

    return create_tester(WebSocketRoute("/", endpoint), lifespan=run_lifespan)


async def queue_messages(websocket: WebSocket) -> None:
    await websocket.accept()
    async for text in websocket.iter_text():
        websocket.state.queue.put_nowait(text)


async def remind_later() -> None:
    await asyncio.sleep(LONG_DELAY_S)


async def echo_in_wait_loop(websocket: WebSocket) -> None:
    await websocket.accept()
    queue: asyncio.Queue[str] = asyncio.Queue()
    incoming = asyncio.create_task(websocket.receive_text())
    outgoing = asyncio.create_task(queue.get())
    while True:
        await asyncio.wait({incoming, outgoing}, return_when=asyncio.FIRST_COMPLETED)
        if incoming.done():
            queue.put_nowait(incoming.result())
            incoming = asyncio.create_task(websocket.receive_text())
        if outgoing.done():
            await asyncio.sleep(0.2)
            await websocket.send_text(outgoing.result())
            outgoing = asyncio.create_task(queue.get())


async def echo_through_wait_for(websocket: WebSocket) -> None:
    async def write_messages() -> None:
        while True:
            text = await asyncio.wait_for(queue.get(), LONG_DELAY_S)
            await asyncio.sleep(0.2)
            await websocket.send_text(text)

    async def read_messages() -> None:
        async for text in websocket.iter_text():
            queue.put_nowait(text)

    queue: asyncio.Queue[str] = asyncio.Queue()
    await websocket.accept()
    await asyncio.gather(write_messages(), read_messages())


async def echo_through_memory_stream(websocket: WebSocket) -> None:
    async def write_messages() -> None:
        async for text in receiver:
            await anyio.sleep(0.2)
            await websocket.send_text(text)

    await websocket.accept()
    sender, receiver = anyio.create_memory_object_stream[str](10)
    async with sender, receiver, anyio.create_task_group() as group:
        group.start_soon(write_messages)
        async for text in websocket.iter_text():
            await sender.send(text)


async def echo_through_executor(websocket: WebSocket) -> None:
    async def write_messages() -> None:
        while True:
            await has_message.wait()
            await asyncio.get_running_loop().run_in_executor(None, time.sleep, 0.2)
            has_message.clear()
            await websocket.send_text(websocket.state.text)

    has_message = asyncio.Event()
    await websocket.accept()
    async with asyncio.TaskGroup() as group:
        group.create_task(write_messages())
        async for text in websocket.iter_text():
            websocket.state.text = text
            has_message.set()


@pytest.mark.parametrize(
    "endpoint",
    [echo_in_wait_loop, echo_through_wait_for, echo_through_memory_stream, echo_through_executor],
)
def test_move_waits_for_a_message_that_a_task_has_taken(endpoint: Endpoint) -> None:
    with serve_endpoint(endpoint) as tester:
        client = tester.connect_websocket()
        for text in "ab":
            tester.send_message(client, text)
    assert client.messages == ["a", "b"]


def test_consumer_that_sleeps_after_a_timeout_moves() -> None:
    async def poll_queue(queue: asyncio.Queue[str]) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(queue.get(), 0.01)
            await asyncio.sleep(LONG_DELAY_S)

    async def start_slowly(websocket: WebSocket) -> None:
        await asyncio.sleep(0.1)
        await queue_messages(websocket)

    with serve_with_worker(start_slowly, poll_queue) as tester:
        assert tester.connect_websocket().status == 101


def test_move_waits_for_a_slow_start() -> None:
    async def greet_slowly(websocket: WebSocket) -> None:
        await websocket.accept()
        if not asgi.is_recovered(websocket):
            await asyncio.sleep(1)
            await websocket.send_text("welcome")
        await websocket.receive()

    with serve_endpoint(greet_slowly) as tester:
        assert tester.connect_websocket().messages == ["welcome"]


@pytest.mark.parametrize("name", ["remind_later", "set.discard"])
def test_delayed_work_of_a_lifespan_task_refuses_the_move(name: str) -> None:
    async def schedule_work(queue: asyncio.Queue[str]) -> None:
        tasks: set[object] = set()
        while await queue.get() == "remind_later":
            tasks.add(asyncio.create_task(remind_later()))
        asyncio.get_running_loop().call_later(LONG_DELAY_S, tasks.discard, None)

    with serve_with_worker(queue_messages, schedule_work) as tester:
        client = tester.connect_websocket()
        with pytest.raises(MoveError, match=f"{name} is unfinished"):
            tester.send_message(client, name)


def test_worker_with_a_feed_refuses_the_move_although_it_sends_nothing() -> None:
    async def read_jobs(queue: asyncio.Queue[str]) -> None:
        await queue.get()
        await asyncio.StreamReader().readline()

    with serve_with_worker(queue_messages, read_jobs) as tester:
        client = tester.connect_websocket()
        with pytest.raises(MoveError, match="read_jobs, which waits for input from outside"):
            tester.send_message(client, "start")


def test_restart_that_waits_for_a_lifespan_task_refuses_the_move() -> None:
    async def confirm_members(queue: asyncio.Queue[asyncio.Event]) -> None:
        while True:
            (await queue.get()).set()

    async def join_room(websocket: WebSocket) -> None:
        await websocket.accept()
        websocket.state.queue.put_nowait(is_confirmed := asyncio.Event())
        await is_confirmed.wait()
        await websocket.receive()

    with (
        serve_with_worker(join_room, confirm_members) as tester,
        pytest.raises(MoveError, match="waits for another task before its first `receive`"),
    ):
        tester.connect_websocket()


def test_lifespan_loop_runs_only_in_the_holder() -> None:
    events = []

    async def pay_rounds() -> None:
        while True:
            if not asgi.get_context().is_active:
                events.append("payment outside the holder")
            await asyncio.sleep(0.01)

    @contextlib.asynccontextmanager
    async def run_lifespan(_: Starlette) -> AsyncIterator[None]:
        task = asyncio.create_task(pay_rounds())
        await asyncio.sleep(0.1)
        yield
        await asyncio.sleep(0.3)
        task.cancel()
        events.append("shutdown")

    with create_tester(WebSocketRoute("/", queue_messages), lifespan=run_lifespan):
        assert events == ["shutdown"]


def test_library_task_with_a_callback_runs_only_in_the_holder() -> None:
    source = "async def repeat_call(function):\n while True: await sleep(0.001); function()"
    library: dict[str, Any] = {"sleep": asyncio.sleep}
    exec(compile(source, "/site-packages/scheduler.py", "exec"), library)
    active_states = set()

    @contextlib.asynccontextmanager
    async def run_lifespan(_: Starlette) -> AsyncIterator[None]:
        context = asgi.get_context()
        calls = library["repeat_call"](lambda: active_states.add(context.is_active))
        task = asyncio.create_task(calls)
        await asyncio.sleep(0.1)
        yield
        task.cancel()

    with create_tester(WebSocketRoute("/", queue_messages), lifespan=run_lifespan):
        assert False not in active_states


def test_startup_and_shutdown_may_wait_for_a_lifespan_loop() -> None:
    events = []

    async def record_shutdown() -> None:
        events.append("shutdown")

    @contextlib.asynccontextmanager
    async def run_lifespan(_: Starlette) -> AsyncIterator[None]:
        async def run_loop() -> None:
            while not is_stopping.is_set():
                is_ready.set()
                await asyncio.sleep(0.01)

        is_ready, is_stopping = asyncio.Event(), asyncio.Event()
        task = asyncio.create_task(run_loop())
        await is_ready.wait()
        yield
        is_stopping.set()
        await asyncio.gather(task, record_shutdown())
        events.append("joined")

    with create_tester(WebSocketRoute("/", queue_messages), lifespan=run_lifespan):
        assert events == ["shutdown", "joined"]


def test_move_waits_for_a_long_poll_that_has_taken_an_item() -> None:
    start_counts = [0]

    async def poll_queue(_: Request) -> Response:
        start_counts[0] += 1
        queue: asyncio.Queue[str] = asyncio.Queue()
        asyncio.get_running_loop().call_later(0.7, queue.put_nowait, "item")
        item = await queue.get()
        await asyncio.sleep(0.3)
        return Response(item)

    with create_tester(Route("/", poll_queue)) as tester:
        assert (tester.send_request("GET", "/").messages, start_counts) == ([b"item"], [1])


def test_startup_may_feed_its_worker_through_a_bounded_queue() -> None:
    loaded_items = []

    @contextlib.asynccontextmanager
    async def run_lifespan(_: Starlette) -> AsyncIterator[None]:
        async def load_items() -> None:
            while True:
                loaded_items.append(await queue.get())
                queue.task_done()

        queue: asyncio.Queue[int] = asyncio.Queue(1)
        worker = asyncio.create_task(load_items())
        for index in range(5):
            async with asyncio.timeout(9):  # Below the stall timeout, which also frees the worker.
                await queue.put(index)
        await queue.join()
        worker.cancel()
        yield

    with create_tester(WebSocketRoute("/", queue_messages), lifespan=run_lifespan):
        assert loaded_items[:5] == list(range(5))


@pytest.mark.parametrize("delay_s", [0, 0.05])
def test_startup_may_sleep_for_the_first_result_of_a_loop(delay_s: float) -> None:
    first_results, inactive_steps = [], []

    async def refresh_token(tokens: dict[str, int]) -> None:
        while True:
            tokens["current"] = tokens.get("current", 0) + 1
            await asyncio.sleep(0.001)

    async def pay_rounds() -> None:
        while True:
            inactive_steps.extend([] if asgi.get_context().is_active else ["payment"])
            await asyncio.sleep(0.001)

    @contextlib.asynccontextmanager
    async def run_lifespan(_: Starlette) -> AsyncIterator[None]:
        results: dict[str, int] = {}
        tasks = [asyncio.create_task(it) for it in (refresh_token(results), pay_rounds())]
        await asyncio.sleep(delay_s)
        first_results.append(results.get("current"))
        yield
        for task in tasks:
            task.cancel()

    with create_tester(WebSocketRoute("/", queue_messages), lifespan=run_lifespan):
        assert (first_results, inactive_steps) == ([1, 1], [])


def run_step() -> None:
    STEP_EVENTS.append("call")
    time.sleep(0.02)


async def repeat_to_thread() -> None:
    while True:
        await asyncio.to_thread(run_step)
        STEP_EVENTS.append("step")


async def repeat_in_executor() -> None:
    while True:
        await asyncio.get_running_loop().run_in_executor(None, run_step)
        STEP_EVENTS.append("step")


async def repeat_under_timeout() -> None:
    while True:
        await asyncio.wait_for(asyncio.to_thread(run_step), LONG_DELAY_S)
        STEP_EVENTS.append("step")


async def repeat_under_gather() -> None:
    loop = asyncio.get_running_loop()
    while True:
        await asyncio.gather(asyncio.to_thread(run_step), loop.run_in_executor(None, time.sleep, 0))
        STEP_EVENTS.append("step")


async def repeat_in_comprehension() -> None:
    while True:
        await asyncio.gather(*[asyncio.to_thread(it) for it in (run_step, time.time)])
        STEP_EVENTS.append("step")


async def repeat_in_anyio_thread() -> None:
    while True:
        await anyio.to_thread.run_sync(run_step)
        STEP_EVENTS.append("step")


async def repeat_after_sleep() -> None:
    while True:
        await asyncio.sleep(0.02)
        STEP_EVENTS.extend(["call", "step"])


async def repeat_under_shield() -> None:
    await asyncio.shield(repeat_after_sleep())


async def wait_for_step(websocket: WebSocket) -> None:
    await websocket.accept()
    async for text in websocket.iter_text():
        event_count = len(STEP_EVENTS)
        while len(STEP_EVENTS) < event_count + 4:
            await asyncio.sleep(0.01)
        await websocket.send_text(text)


@pytest.mark.parametrize(
    "run_loop",
    [
        repeat_to_thread,
        repeat_in_executor,
        repeat_in_anyio_thread,
        repeat_under_shield,
        repeat_under_timeout,
        repeat_under_gather,
        repeat_in_comprehension,
    ],
)
def test_periodic_work_moves_between_its_iterations(run_loop: Any) -> None:
    STEP_EVENTS.clear()
    with serve_with_worker(wait_for_step, lambda _: run_loop()) as tester:
        tester.send_message(client := tester.connect_websocket(), "a")
        events = list(STEP_EVENTS)
    assert client.messages == ["a"]
    assert events == (["call", "step"] * len(events))[: len(events)]


def test_timeout_of_a_deferred_thread_call_is_suspended_until_the_abort() -> None:
    timeout_s = 1
    end_times: list[tuple[str, float]] = []

    async def repeat_call() -> None:
        while True:
            try:
                await asyncio.wait_for(asyncio.to_thread(time.sleep, 0.02), timeout_s)
                end_times.append(("result", time.monotonic()))
            except TimeoutError:
                end_times.append(("timeout", time.monotonic()))

    @contextlib.asynccontextmanager
    async def run_lifespan(_: Starlette) -> AsyncIterator[None]:
        task = asyncio.create_task(repeat_call())
        yield
        task.cancel()

    async def wait_for_iteration() -> None:
        while not end_times:
            await asyncio.sleep(0.01)

    async def abort_move(source: LocalInstance) -> None:
        await wait_for_iteration()
        await source.request_answer(Event.DRAIN, await source.copy_parts())
        end_times.clear()
        await asyncio.sleep(1.2 * timeout_s)
        assert not end_times
        abort_time = time.monotonic()
        await source.send_event(Event.RESUME)
        await wait_for_iteration()
        outcome, end_time = end_times[0]
        assert outcome == "result" or end_time > abort_time + timeout_s / 2

    app = Starlette(lifespan=run_lifespan)
    run_scenario(lambda context: asgi.create_service(context, app), abort_move)


def test_loop_that_reads_a_feed_on_a_thread_refuses_the_move() -> None:
    async def read_clock(queue: asyncio.Queue[str]) -> None:
        await queue.get()
        while True:
            STEP_EVENTS[:] = [await asyncio.to_thread(time.ctime)]

    with serve_with_worker(queue_messages, read_clock) as tester:
        client = tester.connect_websocket()
        with pytest.raises(MoveError, match="read_clock, which waits for input from outside"):
            tester.send_message(client, "start")


@pytest.mark.parametrize("interval_s", [0.05, LONG_DELAY_S])
def test_item_in_a_polled_local_queue_is_awaited_or_refuses_the_move(interval_s: float) -> None:
    async def echo_by_polling(websocket: WebSocket) -> None:
        async def write_messages() -> None:
            while True:
                await asyncio.sleep(interval_s)
                if not queue.empty():
                    await websocket.send_text(queue.get_nowait())

        queue: asyncio.Queue[str] = asyncio.Queue()
        await websocket.accept()
        async with asyncio.TaskGroup() as group:
            group.create_task(write_messages())
            async for text in websocket.iter_text():
                queue.put_nowait(text)

    with serve_endpoint(echo_by_polling) as tester:
        client = tester.connect_websocket()
        if interval_s == LONG_DELAY_S:
            with pytest.raises(MoveError, match="has not emptied its queue `queue`"):
                tester.send_message(client, "a")
        else:
            tester.send_message(client, "a")
            assert client.messages == ["a"]


class Tally:
    def __init__(self) -> None:
        self.count = 0

    def increment_count(self) -> str:
        self.count += 1
        return str(self.count)


def test_private_object_of_a_send_loop_refuses_the_move() -> None:
    async def send_counts(websocket: WebSocket) -> None:
        await websocket.accept()
        tally = Tally()
        while True:
            await websocket.send_text(tally.increment_count())
            await asyncio.sleep(0.05)

    async def refuse_move(source: LocalInstance) -> None:
        head = len(REQUEST_HEAD).to_bytes(4, "little") + REQUEST_HEAD
        await source.send_event(Event.WEBSOCKET_UPGRADE, 1, head)
        while not any("`tally.count`" in hold.cause for hold in source._state.holds):
            await asyncio.sleep(0.01)
        with pytest.raises(MoveError, match=r"local variable `tally\.count`"):
            await source.request_answer(Event.DRAIN, await source.copy_parts())

    app = Starlette(routes=[WebSocketRoute("/", send_counts)])
    run_scenario(lambda context: asgi.create_service(context, app), refuse_move)


def test_counter_that_a_silent_loop_copies_into_the_state_refuses_the_move() -> None:
    async def count_ticks(queue: asyncio.Queue[str]) -> None:
        tick_count = 0
        await queue.get()
        while True:
            tick_count += 1
            tally.count = tick_count
            await asyncio.sleep(0.05)

    tally = Tally()
    with serve_with_worker(queue_messages, count_ticks) as tester:
        client = tester.connect_websocket()
        with pytest.raises(MoveError, match="local variable `tick_count`"):
            tester.send_message(client, "start")


def test_move_does_not_repeat_the_done_callback_of_a_cancelled_task() -> None:
    def create_service(context: Context) -> Awaitable[Service]:
        state = {"chips": 100}

        def take_stake(_: object) -> None:
            state["chips"] -= 10

        async def serve_client(websocket: WebSocket) -> None:
            await websocket.accept()
            task = asyncio.create_task(remind_later())
            task.add_done_callback(take_stake)
            async for text in websocket.iter_text():
                if text == "play":
                    task.cancel()
                await websocket.send_text(str(state["chips"]))

        app = Starlette(routes=[WebSocketRoute("/", serve_client)])
        return asgi.create_service(context, app, state=state)

    with ServiceTester(create_service, compares_output=False) as tester:
        client = tester.connect_websocket()
        for text in ("play", "get", "get"):
            tester.send_message(client, text)
    assert client.messages[1:] == ["90", "90"]
