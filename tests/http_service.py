"""The service of test_http.py."""

import asyncio
import json

from splice_sdk import (
    CloseReason,
    ConnectionInfo,
    Context,
    HttpRequest,
    Message,
    Service,
    StreamInfo,
    run,
)


class HttpService(Service):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.state: dict[str, list[int]] = {"polls": [], "events": [], "left": [], "posts": []}
        self.sessions: list[ConnectionInfo] = []
        self.publication: asyncio.Future[bytes] = asyncio.Future()
        self.waiter_count = 0

    async def handle_websocket_upgrade(self, stream: int, request: HttpRequest) -> None:
        await asyncio.sleep(0.01)
        if request["path"] == "/deferred":
            self.state["polls"].append(stream)
        elif request["headers"].get("authorization") == "Bearer valid":
            cookies = [("Set-Cookie", "a=1"), ("Set-Cookie", "b=2")]
            self.context.accept_websocket(stream, request["subprotocols"][-1], cookies)
        else:
            self.context.respond(stream, 401, "no token", {"WWW-Authenticate": "Bearer"})

    async def handle_http_request(self, stream: int, request: HttpRequest, body: bytes) -> None:
        context, state = self.context, self.state
        match request["path"]:
            case "/echo":
                await asyncio.sleep(0.002)
                state["posts"].append(stream)
                context.respond(stream, 201, body or "empty", {"X-Method": request["method"]})
            case "/state":
                extra = {"sessions": self.sessions, "waiters": self.waiter_count}
                context.respond(stream, 200, json.dumps(state | extra))
            case "/poll":
                state["polls"].append(stream)
            case "/wait":
                self.waiter_count += 1
                message = await context.wait_restartable(stream, asyncio.shield(self.publication))
                context.respond(stream, 200, message)
            case "/events":
                state["events"].append(stream)
                context.start_response(stream, 200)
                context.send(stream, "first ")
            case "/pause":
                context.start_response(stream, 200, {"Content-Length": "12"} if body else {})
                context.send(stream, "first ")
                context.set_timer(stream, 2)
            case "/publish":
                self.publication.set_result(body)
                context.respond(state["polls"][0], 200, body)
                context.accept_websocket(state["polls"][1], "v2")
                context.broadcast(state["events"], body)
                context.finish(state["events"][0])
                context.respond(stream, 204)
            case path:
                raise ValueError(f"unknown path {path}")

    def handle_timer(self, key: int) -> None:
        self.context.send(key, "second")
        self.context.finish(key)

    def handle_http_close(self, stream: int, reason: CloseReason) -> None:
        if reason["name"] == "client_reset":
            self.state["left"].append(stream)

    def handle_open(self, stream: int, info: StreamInfo) -> None:
        self.context.send(stream, json.dumps(info["request"]))

    def handle_message(self, stream: int, message: Message) -> None:
        self.context.send(stream, message)

    def handle_connection_open(self, connection: int, info: ConnectionInfo) -> None:
        self.sessions.append(info)

    def snapshot(self) -> str:
        return json.dumps(self.state)

    def restore(self, snapshot: bytes) -> None:
        self.state = json.loads(snapshot)


if __name__ == "__main__":
    run(HttpService)
