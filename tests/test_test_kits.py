"""The Python test kit, and the unit tests of the TypeScript and Go libraries, which use theirs."""

import subprocess
from collections.abc import Iterable
from functools import partial

import pytest

from sidecar_commands import SDK_DIRECTORY
from splice_sdk import Context, InstanceInfo, Message, Service
from splice_sdk.testing import MoveError, ServiceTester


class Counter(Service):
    """Keeps `message_count` in a part, and `tick_count` in the snapshot."""

    def __init__(self, bug: str | None, context: Context) -> None:
        super().__init__(context)
        self.bug = bug
        self.message_count = self.tick_count = 0

    def snapshot(self) -> str:
        return str(0 if self.bug == "incomplete snapshot" else self.tick_count)

    def restore(self, snapshot: bytes) -> None:
        assert self.bug != "failing restore"
        self.tick_count = int(snapshot)

    def list_parts(self) -> Iterable[int]:
        return [7]

    def snapshot_part(self, key: int) -> str:
        return str(self.message_count)

    def restore_part(self, key: int, part: bytes | None) -> None:
        self.message_count = int(part or 0)

    def handle_activate(self, instance: InstanceInfo) -> None:
        if instance["activation"] == "fresh":
            self.context.set_timer(0, 0.1)

    def handle_timer(self, key: int) -> None:
        self.tick_count += 1
        self.context.set_timer(key, 0.1)

    async def handle_message(self, stream: int, message: Message) -> None:
        self.handle_data(stream, b"")

    def handle_data(self, stream: int, data: bytes) -> None:
        self.message_count += 1
        if self.bug != "missed mark_dirty":
            self.context.mark_dirty(7)
        self.context.broadcast([stream], f"{self.message_count} {self.tick_count}")

    def handle_datagram(self, connection: int, data: bytes) -> None:
        self.context.send_datagram(connection, data)


def run_scenario(bug: str | None, fails_over: bool) -> list[list[Message]]:
    with ServiceTester(partial(Counter, bug), fails_over=fails_over) as tester:
        client = tester.connect_websocket()
        tester.send_message(client, "a")
        tester.advance_time(0.35)
        connection = tester.open_connection()
        stream = tester.open_stream(connection)
        tester.send_data(stream, b"b")
        tester.send_datagram(connection, b"c")
        tester.close_stream(stream)
        tester.close_connection(connection)
        return [client.messages, stream.messages, connection.messages]


@pytest.mark.parametrize("fails_over", [False, True])
def test_correct_service_passes(fails_over: bool) -> None:
    assert run_scenario(None, fails_over) == [["1 0"], ["2 3"], [b"c"]]


@pytest.mark.parametrize(
    ("bug", "expected_message"),
    [
        ("missed mark_dirty", "part 7 has changed without mark_dirty"),
        ("incomplete snapshot", "the snapshot is incomplete"),
        ("failing restore", "RESTORE failed"),
    ],
)
@pytest.mark.parametrize("fails_over", [False, True])
def test_bug_fails_the_test(bug: str, expected_message: str, fails_over: bool) -> None:
    with pytest.raises(MoveError, match=expected_message):
        run_scenario(bug, fails_over)


class PartToggle(Service):
    """Each message adds or removes part 1."""

    def __init__(self, ignores_removal: bool, context: Context) -> None:
        super().__init__(context)
        self.ignores_removal = ignores_removal
        self.keys: set[int] = set()

    def snapshot(self) -> str:
        return ""

    def restore(self, snapshot: bytes) -> None:
        pass

    def list_parts(self) -> Iterable[int]:
        return list(self.keys)

    def snapshot_part(self, key: int) -> str | None:
        return "room" if key in self.keys else None

    def restore_part(self, key: int, part: bytes | None) -> None:
        if part is not None:
            self.keys.add(key)
        elif not self.ignores_removal:
            self.keys.discard(key)

    def handle_message(self, stream: int, message: Message) -> None:
        self.keys ^= {1}
        self.context.mark_dirty(1)
        self.context.send(stream, str(len(self.keys)))


@pytest.mark.parametrize("fails_over", [False, True])
def test_ignored_removal_fails_the_test(fails_over: bool) -> None:
    def toggle_part(ignores_removal: bool) -> list[Message]:
        with ServiceTester(partial(PartToggle, ignores_removal), fails_over=fails_over) as tester:
            client = tester.connect_websocket()
            for text in "abc":
                tester.send_message(client, text)
            return client.messages

    assert toggle_part(ignores_removal=False) == ["1", "0", "1"]
    with pytest.raises(MoveError, match="the snapshot is incomplete"):
        toggle_part(ignores_removal=True)


@pytest.mark.parametrize(
    ("language", "command"), [("typescript", "npm test"), ("go", "go test -race ./...")]
)
def test_unit_tests_pass(language: str, command: str) -> None:
    subprocess.run(command.split(), cwd=SDK_DIRECTORY / language, check=True)
