"""python-engineio, and so python-socketio, keeps sessions that no restart can rebuild."""

import functools
import sys
import weakref
from typing import Any

servers: weakref.WeakSet[Any] = weakref.WeakSet()


def track_servers() -> None:
    if engineio := sys.modules.get("engineio"):
        patch_server_class(engineio.AsyncServer)


@functools.cache
def patch_server_class(server_class: Any) -> None:
    handle_request = server_class.handle_request

    async def record_server(server: Any, *arguments: Any, **options: Any) -> Any:
        servers.add(server)
        return await handle_request(server, *arguments, **options)

    server_class.handle_request = record_server


def list_sessions() -> list[Any]:
    return [it for server in servers for it in server.sockets.values() if not it.closed]


def find_blocker() -> str | None:
    count = len(list_sessions())
    return f"the {count} sessions of python-socketio cannot move" if count else None


def is_session_path(path: str) -> bool:
    return bool(servers) and "EIO=" in path.partition("?")[2]


async def close_sessions() -> None:
    """Run the disconnect handlers. Without a Close packet, each client reconnects."""
    for session in list_sessions():
        await session.close(wait=False, abort=True)
