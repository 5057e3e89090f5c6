"""A service whose QUIC operations the client scripts, with one command per line on a stream."""

import pickle
import time
from collections import Counter
from dataclasses import dataclass, field

from payload import generate_payload
from splice_sdk import CloseReason, Context, Service, StreamInfo, run


@dataclass
class State:
    connections: dict[int, int] = field(default_factory=dict)
    partial_lines: dict[int, str] = field(default_factory=dict)
    # The byte count of each stream that carries no commands.
    input_sizes: dict[int, int] = field(default_factory=dict)
    paused_streams: list[int] = field(default_factory=list)
    datagram_counts: Counter[int] = field(default_factory=Counter)
    is_pausing: bool = False
    observer: int = 0


class ScriptedQuicService(Service):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.state = State()
        self.snapshot_delay_ms = 0

    def snapshot(self) -> bytes:
        time.sleep(self.snapshot_delay_ms / 1000)
        return pickle.dumps(self.state)

    def restore(self, snapshot: bytes) -> None:
        self.state = pickle.loads(snapshot)

    def handle_open(self, stream: int, info: StreamInfo) -> None:
        self.state.connections[stream] = info["connection"] or 0
        if info["direction"] == "receive_only":
            self.state.input_sizes[stream] = 0
            if self.state.is_pausing:
                self.context.pause_reading(stream)
                self.state.paused_streams.append(stream)

    def handle_data(self, stream: int, data: bytes) -> None:
        if stream in self.state.input_sizes:
            self.state.input_sizes[stream] += len(data)
            return
        text = self.state.partial_lines.get(stream, "") + data.decode()
        *lines, self.state.partial_lines[stream] = text.split("\n")
        for line in lines:
            name, _, argument = line.partition(" ")
            self.run_command(stream, name, int(argument or 0))

    def run_command(self, stream: int, name: str, argument: int) -> None:
        connection = self.state.connections[stream]
        match name:
            case "observe":
                self.state.observer, self.state.is_pausing = stream, bool(argument)
                self.report_event("observing")
            case "resume":
                self.state.is_pausing = False
                while self.state.paused_streams:
                    self.context.resume_reading(self.state.paused_streams.pop())
            case "delay_snapshot":
                self.snapshot_delay_ms = argument
            case "sleep":
                time.sleep(argument / 1000)
            case "send":
                self.context.send(stream, generate_payload(argument))
                self.context.finish(stream)
            case "open_unidirectional" | "open_bidirectional":
                is_bidirectional = name == "open_bidirectional"
                self.context.open_stream(connection, argument, is_bidirectional=is_bidirectional)
            case "open_many":
                for _ in range(argument):
                    self.context.open_stream(connection, 1000, is_bidirectional=False)
            case "reset":
                self.context.reset(stream, argument)
            case "finish_connection":
                self.context.finish_connection(connection)
            case "close_connection":
                self.context.close_connection(connection, argument)

    def handle_stream_opened(self, stream: int | None, token: int) -> None:
        assert stream
        self.state.input_sizes[stream] = 0
        self.context.send(stream, generate_payload(token))
        self.context.finish(stream)

    def handle_datagram(self, connection: int, data: bytes) -> None:
        self.state.datagram_counts[connection] += 1
        self.context.send_datagram(connection, data)

    def handle_finish(self, stream: int) -> None:
        self.report_event(f"input {self.state.input_sizes.get(stream)}")
        self.context.finish(stream)

    def handle_close(self, stream: int, reason: CloseReason) -> None:
        if reason["code"]:
            self.report_event(f"stream {reason['name']} {reason['code']}")
        elif reason["name"] == "client_reset" and self.state.input_sizes.get(stream):
            self.report_event(f"unfinished input {self.state.input_sizes[stream]}")

    def handle_connection_close(self, connection: int, reason: CloseReason) -> None:
        self.report_event(f"connection {reason['name']} {reason['code']}")
        if text := reason.get("reason"):
            self.report_event(f"reason {text}")
        if datagram_count := self.state.datagram_counts.pop(connection, 0):
            self.report_event(f"datagrams before the close: {datagram_count}")

    def report_event(self, event: str) -> None:
        self.context.send(self.state.observer, f"{event}\n")


if __name__ == "__main__":
    run(ScriptedQuicService)
