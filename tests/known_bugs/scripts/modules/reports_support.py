"""Runs an unmodified Python server that evaluates its client's statements, and moves it."""

import os

BASE_PORT = int(os.environ.get("SPLICE_BASE_PORT", "13200"))

SERVER_SOURCE = r"""
import json, os, socket, traceback

listener = socket.create_server(("0.0.0.0", int(os.environ["PORT"])))
variables = {"listener": listener}
exec("import ctypes, errno, fcntl, mmap, os, select, signal, socket, struct, threading, time\n"
     "libc = ctypes.CDLL(None, use_errno=True)", variables)
while True:
    connection, _ = listener.accept()
    with connection, connection.makefile("rb") as reader:
        for line in reader:
            variables["result"] = None
            try:
                exec(json.loads(line), variables)
                reply = {"result": variables["result"]}
            except BaseException:
                reply = {"exception": traceback.format_exc()}
            connection.sendall(json.dumps(reply, default=repr).encode() + b"\n")
"""
