"""A TCP relay with an adjustable delay."""

import asyncio
import contextlib


class DelayRelay:
    """Relays TCP connections, and delivers each chunk `delay_s` late.

    A reply is also late by `delay_ratio` times the age of the connection's last request.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.delay_s = 0.0
        self.delay_ratio = 0.0
        self._request_times: dict[asyncio.StreamWriter, float] = {}
        self._loop = loop
        self._writers: list[asyncio.StreamWriter] = []

    def add_destination(self, host: str, port: int) -> str:
        """Return an address that leads to `host` and `port`."""

        async def relay_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            server_reader, server_writer = await asyncio.open_connection(host, port)
            self._writers.append(writer)
            await asyncio.gather(
                self._copy_stream(reader, server_writer, writer),
                self._copy_stream(server_reader, writer, writer),
            )

        listening = asyncio.start_server(relay_client, "127.0.0.1", 0)
        server = asyncio.run_coroutine_threadsafe(listening, self._loop).result()
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    def close_connections(self) -> None:
        for writer in list(self._writers):
            self._loop.call_soon_threadsafe(writer.close)

    async def _copy_stream(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        client: asyncio.StreamWriter,
    ) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                now = self._loop.time()
                if writer is not client:
                    self._request_times[client] = now
                growth_s = self.delay_ratio * (now - self._request_times.get(client, now))
                self._loop.call_later(self.delay_s + growth_s, writer.write, data)
        self._loop.call_later(self.delay_s, writer.close)
