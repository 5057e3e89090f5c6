"""A service that answers no HTTP request, and reports each to its newest WebSocket."""

from splice_sdk import Service, run


class RequestReporter(Service):
    monitor_stream = 0

    def snapshot(self) -> bytes:
        return b"%d" % self.monitor_stream

    def restore(self, snapshot: bytes) -> None:
        self.monitor_stream = int(snapshot)

    def handle_open(self, stream: int, info: object) -> None:
        self.monitor_stream = stream
        self.context.send(stream, "open")

    def handle_http_request(self, stream: int, request: object, body: bytes) -> None:
        self.context.send(self.monitor_stream, "request")

    def handle_http_close(self, stream: int, reason: object) -> None:
        self.context.send(self.monitor_stream, "close")


if __name__ == "__main__":
    run(RequestReporter)
