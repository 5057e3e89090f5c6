"""The Python library's part in aborted and forced moves, against a scripted sidecar."""

import asyncio
import itertools
import json
from collections.abc import Awaitable, Callable
from typing import NoReturn

import pytest

from splice_sdk import Message, Service
from splice_sdk._frames import Command, Event, Reply
from splice_sdk._runtime import ServiceFactory
from splice_sdk.testing._instance import Frame, LocalInstance, decode_frames

TIMEOUT_S = 30


class Echo(Service):
    def snapshot(self) -> bytes:
        return b""

    def restore(self, snapshot: bytes) -> None:
        pass

    def handle_data(self, stream: int, data: bytes) -> None:
        self.context.send(stream, data)


def run_scenario(
    factory: ServiceFactory, scenario: Callable[[LocalInstance], Awaitable[object]]
) -> list[Frame]:
    """Return the service's commands."""

    async def run_instance() -> list[Frame]:
        instance = LocalInstance()
        await instance.create_service(factory)
        await instance.activate_service(1)
        await scenario(instance)
        return instance.take_commands()

    return asyncio.run(asyncio.wait_for(run_instance(), TIMEOUT_S))


async def set_timeouts(instance: LocalInstance, **timeouts_ms: int) -> None:
    await instance.send_event(Event.VERSION, 4, json.dumps(timeouts_ms))


@pytest.mark.parametrize("step", [Event.DRAIN, Event.FREEZE])
def test_aborted_step_does_not_continue_after_its_hook(step: Event) -> None:
    class Waiting(Echo):
        async def handle_drain(self) -> None:
            await can_return.wait()

        handle_freeze = handle_drain

    async def abort_move(instance: LocalInstance) -> None:
        await set_timeouts(instance, freeze_hook_ms=10)
        for event in (Event.PREPARE, step, Event.RESUME):
            await instance.send_event(event)
            await asyncio.sleep(0.01)
        can_return.set()
        await instance.wait_until_idle()
        await asyncio.sleep(0.3)  # A step that continues would freeze the service meanwhile.
        assert instance._replies.get_nowait().type == Reply.FAILED
        assert instance._replies.empty()
        await instance.send_event(Event.DATA, 1, b"a")

    can_return = asyncio.Event()
    assert run_scenario(Waiting, abort_move) == [(Command.SEND_BINARY, 1, b"a")]


@pytest.mark.parametrize("is_async", [False, True])
def test_error_in_handle_abort_is_only_logged(
    is_async: bool, caplog: pytest.LogCaptureFixture
) -> None:
    def raise_error() -> NoReturn:
        raise ValueError("the hook's error")

    class Failing(Echo):
        def handle_abort(self) -> Awaitable[None] | None:
            return asyncio.to_thread(raise_error) if is_async else raise_error()

    async def abort_move(instance: LocalInstance) -> None:
        await instance.copy_parts()
        await instance.send_event(Event.RESUME)
        await instance.send_event(Event.DATA, 1, b"a")

    assert run_scenario(Failing, abort_move) == [(Command.SEND_BINARY, 1, b"a")]
    assert "the hook's error" in caplog.text


def test_forced_move_waits_for_a_young_handler() -> None:
    class Slow(Echo):
        async def handle_message(self, stream: int, message: Message) -> None:
            await asyncio.sleep(1.2)
            self.context.send(stream, message)

    async def force_move(instance: LocalInstance) -> None:
        await instance.copy_parts(Event.PREPARE, 1)
        await instance.send_event(Event.BINARY_MESSAGE, 1, b"a")
        await instance.request_answer(Event.QUIESCE, {})
        await instance.request_answer(Event.FREEZE, {})

    assert run_scenario(Slow, force_move) == [(Command.SEND_BINARY, 1, b"a")]


def test_forced_snapshot_falls_between_calls(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("splice_sdk._awaiting.MAX_ITERATION_COUNT", 4)
    debts = set()

    class Bank(Echo):
        debt = 0

        def snapshot(self) -> bytes:
            debts.add(self.debt)
            return b""

        async def transfer_money(self) -> None:
            self.debt = 1
            await asyncio.sleep(0)
            self.debt = 0

        async def run_transfers(self) -> None:
            for gap in itertools.cycle(range(1, 8)):
                await self.context.call(self.transfer_money)
                for _ in range(gap):
                    await asyncio.sleep(0)

        def handle_activate(self, instance: object) -> None:
            self.task = asyncio.create_task(self.run_transfers())

    async def force_moves(instance: LocalInstance) -> None:
        for _ in range(50):
            await instance.copy_parts(Event.PREPARE, 1)
            await instance.request_answer(Event.FREEZE, {})
            await instance.send_event(Event.RESUME)

    run_scenario(Bank, force_moves)
    assert debts == {0}


def test_only_a_handler_that_awaits_an_event_is_overtaken_by_writable(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("splice_sdk._scheduler.SLOW_CALL_WARNING_S", 0.05, raising=False)
    is_writable = asyncio.Event()

    class Waiting(Echo):
        async def handle_message(self, stream: int, message: Message) -> None:
            await (is_writable.wait() if stream == 1 else asyncio.sleep(0.3))
            self.context.send(stream, "end")

        def handle_writable(self, stream: int) -> None:
            self.context.send(stream, "writable")
            is_writable.set()

    async def send_events(instance: LocalInstance) -> None:
        for stream in (1, 2):
            await instance.send_event(Event.BINARY_MESSAGE, stream)
            await instance.send_event(Event.WRITABLE, stream)
            await instance.wait_until_idle()

    payloads = [it.payload for it in run_scenario(Waiting, send_events)]
    assert payloads == [b"writable", b"end", b"end", b"writable"]


async def start_forced_quiesce(instance: LocalInstance, interrupt_ms: int = 400) -> None:
    """No work becomes old, so a wait for its age fails the test."""
    await set_timeouts(instance, blocking_age_ms=2000 * TIMEOUT_S, interrupt_ms=interrupt_ms)
    await instance.copy_parts(Event.PREPARE, 1)
    await instance.send_event(Event.QUIESCE)


async def quiesce_with_waiting_handler(instance: LocalInstance, early_tick: asyncio.Event) -> None:
    """The handler of stream 1 ends after `Quiesce`, and that of stream 2 goes on."""
    await instance.send_event(Event.BINARY_MESSAGE, 1, b"early")
    await instance.send_event(Event.BINARY_MESSAGE, 2, b"late")
    await start_forced_quiesce(instance)
    early_tick.set()


@pytest.mark.parametrize("is_aborted", [False, True])
def test_forced_quiesce_ends_handlers_and_withholds_new_input(is_aborted: bool) -> None:
    class Slow(Echo):
        async def handle_message(self, stream: int, message: Message) -> None:
            await asyncio.sleep(0.3)
            self.context.send(stream, message)

    async def force_move(instance: LocalInstance) -> None:
        for _ in range(5):
            await instance.send_event(Event.BINARY_MESSAGE, 1, b"early")
        await start_forced_quiesce(instance, 4)
        assert (await instance._replies.get()).type == Reply.QUIESCED
        await instance.send_event(Event.BINARY_MESSAGE, 2, b"late")
        assert b"late" in (await instance.request_answer(Event.CHECKPOINT, {})).payload
        assert b"late" in (await instance.request_answer(Event.FREEZE, {})).payload
        if is_aborted:
            await instance.send_event(Event.RESUME)
            await instance.wait_until_idle()

    commands = run_scenario(Slow, force_move)
    assert {it.type for it in commands} == {Command.SEND_BINARY}
    assert ((Command.SEND_BINARY, 2, b"late") in commands) == is_aborted


def test_forced_pause_ends_a_young_background_hold() -> None:

    class Holding(Echo):
        def handle_freeze(self) -> None:
            self.context.hold()

    async def force_move(instance: LocalInstance) -> None:
        await start_forced_quiesce(instance)
        assert (await instance._replies.get()).type == Reply.QUIESCED
        assert (await instance.request_answer(Event.FREEZE, {})).type == Reply.SNAPSHOT

    run_scenario(Holding, force_move)


def test_forced_quiesce_calls_handle_freeze_once_for_a_handler_that_waits_for_an_event() -> None:

    class Ticking(Echo):
        async def handle_message(self, stream: int, message: Message) -> None:
            await ticks[stream].wait()
            self.context.send(stream, message)

        def handle_freeze(self) -> None:
            self.context.send(0, b"freeze")
            ticks[2].set()

    async def force_move(instance: LocalInstance) -> None:
        await quiesce_with_waiting_handler(instance, ticks[1])
        assert (await instance._replies.get()).type == Reply.QUIESCED
        await instance.request_answer(Event.FREEZE, {})

    ticks = {1: asyncio.Event(), 2: asyncio.Event()}
    commands = run_scenario(Ticking, force_move)
    assert [it.payload for it in commands] == [b"early", b"freeze", b"late"]


def test_forced_quiesce_waits_for_the_first_awaitable_of_a_process() -> None:
    class Login(Echo):
        def handle_message(self, stream: int, message: Message) -> Awaitable[None]:
            return asyncio.sleep(0.6)

    async def force_move(instance: LocalInstance) -> None:
        await instance.request_answer(Event.DRAIN, await instance.copy_parts(Event.PREPARE, 1))
        await instance.send_event(Event.BINARY_MESSAGE, 1)
        await instance.request_answer(Event.QUIESCE, {})
        await instance.send_event(Event.BINARY_MESSAGE, 2, b"late")
        assert b"late" in (await instance.request_answer(Event.FREEZE, {})).payload

    assert run_scenario(Login, force_move) == []


@pytest.mark.parametrize("needs_input", [False, True])
def test_forced_quiesce_gives_up_only_a_handler_that_needs_input(needs_input: bool) -> None:
    class Game(Echo):
        async def handle_message(self, stream: int, message: Message) -> None:
            has_played[stream].set()
            await (has_played[stream + 1].wait() if needs_input else asyncio.sleep(1.5))

    async def force_move(instance: LocalInstance) -> None:
        await instance.send_event(Event.BINARY_MESSAGE, 1)
        await start_forced_quiesce(instance)
        await asyncio.sleep(0.05)
        await instance.send_event(Event.BINARY_MESSAGE, 2)
        assert (await instance._replies.get()).type == Reply.QUIESCED
        await instance.request_answer(Event.FREEZE, {})

    has_played = [asyncio.Event() for _ in range(4)]
    assert run_scenario(Game, force_move) == [(Command.INTERRUPT, 2, b"")] * needs_input


def test_forced_quiesce_withholds_input_although_no_handler_is_running() -> None:
    class Asynchronous(Echo):
        async def handle_message(self, stream: int, message: Message) -> None:
            await asyncio.sleep(0)

    async def force_move(instance: LocalInstance) -> None:
        await instance.send_event(Event.BINARY_MESSAGE, 2, b"early")
        await instance.wait_until_idle()
        await start_forced_quiesce(instance)
        assert (await instance._replies.get()).type == Reply.QUIESCED
        await instance.send_event(Event.DATA, 1, b"late")
        assert b"late" in (await instance.request_answer(Event.FREEZE, {})).payload

    assert run_scenario(Asynchronous, force_move) == []


def test_forced_quiesce_delivers_the_timer_that_a_handler_waits_for() -> None:

    class Ticking(Echo):
        async def handle_message(self, stream: int, message: Message) -> None:
            await ticks[stream].wait()
            self.context.send(stream, message)

        def handle_timer(self, key: int) -> None:
            ticks[key].set()

    async def force_move(instance: LocalInstance) -> None:
        await quiesce_with_waiting_handler(instance, ticks[1])
        while instance._dispatcher._clients.scheduler._resumed.is_set():
            await asyncio.sleep(0.01)
        await instance.send_event(Event.TIMER, 2)
        assert (await instance._replies.get()).type == Reply.QUIESCED

    ticks = {1: asyncio.Event(), 2: asyncio.Event()}
    assert [it.payload for it in run_scenario(Ticking, force_move)] == [b"early", b"late"]


@pytest.mark.parametrize("is_aborted", [False, True])
def test_withheld_timer_does_not_fire_after_its_cancellation_or_replacement(
    is_aborted: bool,
) -> None:
    fired_keys: list[int] = []
    contexts = []

    class Timed(Echo):
        def handle_activate(self, instance: object) -> None:
            contexts.append(self.context)

        def handle_timer(self, key: int) -> None:
            fired_keys.append(key)

    async def force_move(instance: LocalInstance) -> None:
        instance._dispatcher._clients.scheduler.withhold_events()
        await instance.copy_parts(Event.PREPARE, 1)
        for key in (1, 2, 3):
            await instance.send_event(Event.TIMER, key)
        contexts[0].cancel_timer(1)
        contexts[0].set_timer(2, 60)
        if is_aborted:
            await instance.send_event(Event.RESUME)
            await instance.wait_until_idle()
        else:
            events = (await instance.request_answer(Event.FREEZE, {})).payload[:-8]
            fired_keys.extend(key for _, key, _ in decode_frames(events))

    run_scenario(Timed, force_move)
    assert fired_keys == [3]


def test_no_client_event_follows_the_freeze_hook_of_a_forced_quiesce() -> None:
    class Waiting(Echo):
        async def handle_message(self, stream: int, message: Message) -> None:
            await ticks[stream].wait()

        def handle_freeze(self) -> None:
            ticks[2].set()

        def handle_close(self, stream: int, reason: object) -> None:
            closed_ids.append(stream)

        def handle_connection_close(self, connection: int, reason: object) -> None:
            closed_ids.append(connection)

    async def force_move(instance: LocalInstance) -> None:
        await quiesce_with_waiting_handler(instance, ticks[1])
        assert (await instance._replies.get()).type == Reply.QUIESCED
        events = [(Event.CLOSE, 3), (Event.CONNECTION_OPEN, 4), (Event.CONNECTION_CLOSE, 4)]
        for event, frame_id in events:
            await instance.send_event(event, frame_id, b"{}")
        payload = (await instance.request_answer(Event.FREEZE, {})).payload
        assert closed_ids == []
        assert [frame[:2] for frame in decode_frames(payload[:-8])] == events
        await instance.send_event(Event.RESUME)
        await instance.wait_until_idle()

    ticks = {1: asyncio.Event(), 2: asyncio.Event()}
    closed_ids: list[int] = []
    run_scenario(Waiting, force_move)
    assert closed_ids == [3, 4]


def test_hold_of_an_early_freeze_hook_does_not_block_a_checkpoint() -> None:
    class Holding(Echo):
        async def handle_message(self, stream: int, message: Message) -> None:
            await ticks[stream].wait()

        def handle_freeze(self) -> None:
            self.context.hold()
            ticks[2].set()

    async def force_move(instance: LocalInstance) -> None:
        await quiesce_with_waiting_handler(instance, ticks[1])
        assert (await instance._replies.get()).type == Reply.QUIESCED
        for step in (Event.CHECKPOINT, Event.FREEZE):
            assert (await instance.request_answer(step, {})).type == Reply.SNAPSHOT

    ticks = {1: asyncio.Event(), 2: asyncio.Event()}
    run_scenario(Holding, force_move)


def test_forced_quiesce_withholds_the_input_of_an_async_handler_that_has_never_run() -> None:
    class Asynchronous(Echo):
        async def handle_message(self, stream: int, message: Message) -> None:
            pass

    async def force_move(instance: LocalInstance) -> None:
        await start_forced_quiesce(instance)
        assert (await instance._replies.get()).type == Reply.QUIESCED
        await instance.send_event(Event.BINARY_MESSAGE, 1, b"late")
        assert b"late" in (await instance.request_answer(Event.FREEZE, {})).payload

    run_scenario(Asynchronous, force_move)


def test_checkpoint_waits_for_an_early_freeze_hook() -> None:
    class Flushing(Echo):
        is_flushed = False

        def snapshot(self) -> bytes:
            return b"flushed" if self.is_flushed else b""

        async def handle_message(self, stream: int, message: Message) -> None:
            await ticks[stream].wait()

        async def handle_freeze(self) -> None:
            ticks[2].set()
            await asyncio.sleep(0.3)
            self.is_flushed = True

    async def force_move(instance: LocalInstance) -> None:
        await quiesce_with_waiting_handler(instance, ticks[1])
        await ticks[2].wait()
        await instance.send_event(Event.CHECKPOINT)
        replies = dict([(await instance._replies.get())[::2] for _ in range(2)])
        assert replies[Reply.SNAPSHOT].startswith(b"flushed")

    ticks = {1: asyncio.Event(), 2: asyncio.Event()}
    run_scenario(Flushing, force_move)


@pytest.mark.parametrize("is_async", [False, True])
def test_queued_events_follow_handle_abort_and_precede_later_events(is_async: bool) -> None:
    async def record_abort() -> None:
        await asyncio.sleep(0.02)
        calls.append(b"abort")

    class Recording(Echo):
        async def handle_message(self, stream: int, message: Message) -> None:
            await is_frozen.wait()

        def handle_data(self, stream: int, data: bytes) -> None:
            calls.append(data)

        def handle_freeze(self) -> None:
            is_frozen.set()

        def handle_abort(self) -> Awaitable[None] | None:
            if is_async:
                return record_abort()
            calls.append(b"abort")
            return None

    async def abort_move(instance: LocalInstance) -> None:
        await instance.send_event(Event.BINARY_MESSAGE, 1, b"running")
        await instance.send_event(Event.DATA, 1, b"queued")
        await instance.copy_parts()
        await instance.request_answer(Event.FREEZE, {})
        await instance.send_event(Event.RESUME)
        await instance.send_event(Event.DATA, 2, b"later")

    calls: list[bytes] = []
    is_frozen = asyncio.Event()
    run_scenario(Recording, abort_move)
    assert calls == [b"abort", b"queued", b"later"]


def test_abort_lets_handle_freeze_finish_before_handle_abort() -> None:
    class Flushing(Echo):
        async def handle_freeze(self) -> None:
            has_started.set()
            await asyncio.sleep(0.05)
            calls.append("freeze")

        def handle_abort(self) -> None:
            calls.append("abort")

    async def abort_move(instance: LocalInstance) -> None:
        await instance.copy_parts()
        await set_timeouts(instance, freeze_hook_ms=TIMEOUT_S * 1000)
        await instance.send_event(Event.FREEZE)
        await has_started.wait()
        await instance.send_event(Event.RESUME)
        await instance.wait_until_idle()
        assert instance._replies.get_nowait().type == Reply.FAILED
        assert instance._replies.empty()

    calls: list[str] = []
    has_started = asyncio.Event()
    run_scenario(Flushing, abort_move)
    assert calls == ["freeze", "abort"]


def test_open_that_waits_for_its_connection_does_not_follow_handle_freeze() -> None:
    class Checking(Echo):
        async def handle_connection_open(self, connection: int, info: object) -> None:
            await is_frozen.wait()

        def handle_open(self, stream: int, info: object) -> None:
            self.context.send(stream, b"welcome")

        def handle_freeze(self) -> None:
            is_frozen.set()

    async def abort_move(instance: LocalInstance) -> None:
        await instance.send_event(Event.CONNECTION_OPEN, 1, "{}")
        await instance.send_event(Event.OPEN, 2, '{"connection": 1}')
        await instance.send_event(Event.DATA, 2, b"a")
        await instance.copy_parts()
        events = (await instance.request_answer(Event.FREEZE, {})).payload[:-8]
        assert [frame.type for frame in decode_frames(events)] == [Event.OPEN, Event.DATA]
        await instance.send_event(Event.RESUME)
        await instance.wait_until_idle()

    is_frozen = asyncio.Event()
    assert [it.payload for it in run_scenario(Checking, abort_move)] == [b"welcome", b"a"]
