"""A Python server that executes each request line, in which `@@` is a line break, and answers with the variable `result`."""

SERVER_SOURCE = """
import ctypes, os, resource, socket, struct, subprocess, threading, time
listener = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))

def bind_udp(ip, port=7000):
    member = socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    member.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    member.bind((ip, port))
    return member

def read_datagrams(member):
    datagrams = []
    try:
        while True:
            datagrams.append(member.recv(100))
    except BlockingIOError:
        return datagrams

while True:
    client = listener.accept()[0]
    for line in client.makefile():
        result = None
        exec(line.replace("@@", "\\n"))
        client.sendall(f"{result!r}\\n".encode())
"""


def create_evaluating_server(cluster):
    server = cluster.create_server("/usr/bin/python3", "-c", SERVER_SOURCE)
    return server, server.connect_client(60)
