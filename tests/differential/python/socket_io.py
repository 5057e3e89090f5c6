"""The server of python-socketio's manual."""

import socketio  # type: ignore[import-untyped]

from differential.python.serving import serve_application

server = socketio.AsyncServer(async_mode="asgi")


async def count_message(session_id: str, text: str) -> str:
    async with server.session(session_id) as session:
        session["count"] = session.get("count", 0) + 1
        return f"{session['count']} {text}"


server.on("say", count_message)

if __name__ == "__main__":
    serve_application(socketio.ASGIApp(server))
