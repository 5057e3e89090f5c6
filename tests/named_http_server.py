"""An unmodified keep-alive HTTP server that answers with its name, the path and a body checksum.

Some paths make it misbehave before or after its response.
"""

import http.server
import os
import socket
import struct
import sys
import threading
import time
import zlib

RAW_RESPONSES = {
    "/no-answer": b"",
    "/two-lengths": b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nok",
    "/chunked-with-length": b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n"
    b"Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n",
}


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        reply = f"{sys.argv[1]} {self.path} {zlib.crc32(body)}".encode()
        if self.path.startswith("/zeros/"):
            reply = bytes(int(self.path.removeprefix("/zeros/")))
        if self.path == "/exit":
            os._exit(1)
        if self.path == "/slow":
            time.sleep(1.5)
        if self.path in RAW_RESPONSES:
            self.wfile.write(RAW_RESPONSES[self.path])
            self.close_connection = self.path == "/no-answer"
            return
        self.send_response(200)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)
        if self.path == "/answer-twice":
            time.sleep(0.2)
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\nsurplus")
        elif self.path == "/reset":
            time.sleep(0.2)
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            os.close(self.connection.detach())
            self.close_connection = True
        elif self.path == "/hang":
            threading.Event().wait()

    def do_POST(self) -> None:
        self.do_GET()


if __name__ == "__main__":
    http.server.ThreadingHTTPServer.request_queue_size = 256
    http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
