"""Runs services of the Python, TypeScript and Go libraries in a temporary cluster, and provides their clients."""

import contextlib
import http.client
import os

import libraries_support
from aioquic.h3.connection import H3Connection
from aioquic.h3.events import HeadersReceived
from gateway_support import QuicClient
from libraries_support import (
    BINARY,
)


class Cluster(libraries_support.Cluster):
    def build_program(self, name, language, source):
        """Returns the command that runs `source`."""
        if language == "python":
            return self.write_python_program(name, source)
        if language == "go":
            return [self.build_go_program(f"{name}-program", source)]
        path = self.directory / f"{name}.mjs"
        path.write_text(source.replace("SPLICE_NODE_SDK", os.environ["SPLICE_NODE_SDK"]))
        return ["node", path]

    def start_service(self, name, command, *schemes, options=(), sidecar_options=()):
        """Returns one port for each of `schemes`."""
        ports = [self.allocate_port() for _ in schemes]
        urls = [
            item
            for scheme, port in zip(schemes, ports, strict=False)
            for item in ("--listen", f"{scheme}://0.0.0.0:{port}")
        ]
        self.run_command(
            "service",
            "create",
            name,
            *urls,
            *options,
            "--",
            BINARY,
            "sidecar",
            *sidecar_options,
            "--",
            *command,
        )
        return ports

    def fetch_response(self, port, path="/", timeout_s=5):
        """Returns "STATUS BODY", or the name of the error."""
        with contextlib.closing(
            http.client.HTTPConnection(self.gateway_ip, port, timeout=timeout_s)
        ) as connection:
            try:
                connection.request("GET", path)
                response = connection.getresponse()
                return f"{response.status} {response.read().decode()}".strip()
            except (OSError, http.client.HTTPException) as error:
                return type(error).__name__


class WebTransportClient(QuicClient):
    """Returns from its constructor once the session is ready."""

    h3 = status = None

    def __init__(self, ip, port, path):
        self.early_events = []
        super().__init__(ip, port, alpn="h3")
        self.h3 = H3Connection(self.quic, enable_webtransport=True)
        for event in self.early_events:
            self.h3.handle_event(event)
        self.session_id = self.quic.get_next_available_stream_id()
        headers = {
            ":method": "CONNECT",
            ":protocol": "webtransport",
            ":scheme": "https",
            ":authority": "localhost",
            ":path": path,
        }
        self.h3.send_headers(
            self.session_id, [(name.encode(), value.encode()) for name, value in headers.items()]
        )
        assert self.wait_until(lambda: self.status == b"200", 5), (
            f"status {self.status}, {self.termination}"
        )

    def handle_event(self, event):
        super().handle_event(event)
        if not self.h3:
            return self.early_events.append(event)
        stream_id = getattr(event, "stream_id", None)
        if stream_id is not None and (stream_id == self.session_id or stream_id % 4 == 3):
            for h3_event in self.h3.handle_event(event):
                if isinstance(h3_event, HeadersReceived):
                    self.status = dict(h3_event.headers)[b":status"]

    def open_stream(self, data, end_stream=False, is_unidirectional=False):
        stream_id = self.h3.create_webtransport_stream(self.session_id, is_unidirectional)
        self.quic.send_stream_data(stream_id, data, end_stream)
        return stream_id
