"""Closes, finishes and the Redis adapter of Socket.IO on the Node adapters."""

import json
import socket
import urllib.request
from pathlib import Path

import pytest
from redis import Redis
from websockets.exceptions import ConnectionClosed
from websockets.frames import Close, Frame, Opcode
from websockets.sync.client import ClientConnection, connect

from chat_servers import create_chat_service
from cluster import Cluster, wait_until
from differential.driver import MovableServer, Program, run_redis
from sidecar_commands import build_node_command

TIMEOUT_S = 30
UPGRADE_REQUEST = (
    b"GET /socket.io/?EIO=4&transport=websocket HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\n"
    b"Connection: Upgrade\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"
    b"Sec-WebSocket-Version: 13\r\n\r\n"
)


def create_service(cluster: Cluster, name: str, framework: str) -> str:
    command = [*build_node_command("test/closing-service.js"), framework]
    return create_chat_service(cluster, name, "ws", command)


def send_command(client: ClientConnection, command: str) -> str | bytes:
    client.send(command)
    return client.recv(TIMEOUT_S)


@pytest.mark.parametrize("package", ["redis", "ioredis"])
def test_redis_sees_only_completed_transfers(
    cluster: Cluster, tmp_path: Path, package: str
) -> None:
    command = [*build_node_command("test/publishing-service.js"), package]
    with run_redis() as redis_url, Redis.from_url(redis_url) as redis:
        program = Program(f"publisher-{package}", command, [])
        service = MovableServer(cluster, program, redis_url, tmp_path / "abort")
        subscriber = redis.pubsub()
        subscriber.subscribe("socket.io#/#")
        assert subscriber.get_message(timeout=TIMEOUT_S)
        url = f"ws://{service.address}/socket.io/?EIO=4&transport=websocket"
        with connect(url, proxy=None) as client:
            client.send("40")
            while client.recv(TIMEOUT_S) != '42["joined",1]':
                pass
            service.run_step()
            client.send('42["end"]')
            messages = []
            while b"ended" not in (data := subscriber.get_message(timeout=TIMEOUT_S)["data"]):
                messages.append(data)
            assert [b"recovered" in message for message in messages] == [False, True]
        cluster.run_command("service", "delete", program.name)


def test_message_and_status_that_cross_the_close_frame_arrive(cluster: Cluster) -> None:
    url = f"ws://{create_service(cluster, 'closing', 'ws')}"
    with connect(url, proxy=None) as client, connect(url, proxy=None) as other:
        frames = [
            Frame(Opcode.TEXT, b"close"),
            Frame(Opcode.TEXT, b"count"),
            Frame(Opcode.CLOSE, Close(4001, "").serialize()),
        ]
        # The client's reader would answer the server's Close frame at once.
        with client.protocol_mutex:
            client.socket.sendall(frames[0].serialize(mask=True))
            # The server has sent its Close frame once it counts one closing socket.
            wait_until(lambda: send_command(other, "closing") == "1", "the server's close")
            client.socket.sendall(b"".join(it.serialize(mask=True) for it in frames[1:]))
            wait_until(lambda: send_command(other, "codes"), "the close listener")
        assert send_command(other, "codes") == "4001"
        assert send_command(other, "count") == "count 2"
        with pytest.raises(ConnectionClosed):
            client.recv(TIMEOUT_S)
        assert client.close_code == 4000


def test_websocket_gets_its_output_before_the_finish(cluster: Cluster) -> None:
    with connect(f"ws://{create_service(cluster, 'match', 'ws')}", proxy=None) as client:
        client.send("finish")
        assert list(client) == ["count 1", "last"]


def test_polling_client_gets_its_output_before_the_finish(cluster: Cluster) -> None:
    url = f"http://{create_service(cluster, 'polled', 'socket.io')}/socket.io/?EIO=4"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def send_request(query: str, body: bytes | None = None) -> str:
        with opener.open(f"{url}&transport=polling{query}", body, TIMEOUT_S) as response:
            return str(response.read().decode())

    session = f"&sid={json.loads(send_request('')[1:])['sid']}"
    send_request(session, b"40")
    send_request(session)
    send_request(session, b'42["message","finish"]')
    assert send_request(session).split("\x1e") == [
        '42["message","count 1"]',
        '42["message","last"]',
    ]


@pytest.mark.parametrize(
    ("framework", "messages"), [("ws", ["tick"]), ("socket.io", ["40", '42["message","tick"]'])]
)
def test_message_that_a_fin_directly_follows_is_answered(
    cluster: Cluster, framework: str, messages: list[str]
) -> None:
    host, port = create_service(cluster, f"fin-{len(messages)}", framework).split(":")
    *setup_frames, last_frame = (
        Frame(Opcode.TEXT, message.encode()).serialize(mask=True) for message in messages
    )
    for _ in range(30):
        with socket.create_connection((host, int(port)), TIMEOUT_S) as client:
            reader = client.makefile("rb")
            client.sendall(UPGRADE_REQUEST)
            while reader.readline().strip():
                pass
            for frame in setup_frames:
                client.sendall(frame)
                for _ in ("open", "connect"):
                    reader.read(reader.read(2)[1])
            # MSG_MORE puts the frame and the FIN in one segment.
            client.sendall(last_frame, socket.MSG_MORE)
            client.shutdown(socket.SHUT_WR)
            with reader:
                assert b"tock" in reader.read()
