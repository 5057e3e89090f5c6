"""Moves of an unmodified server as a process image: its state, its queues and its refusals."""

import contextlib
import hashlib
import os
import signal
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster, is_process_running, wait_until
from forwarded_server import (
    TIMEOUT_S,
    EvaluatingClient,
    build_evaluating_command,
    create_tcp_service,
    find_server_pid,
    get_service_directory,
    list_descendants,
    run_unprivileged_cluster,
)
from payload import generate_payload

IDENTITY = "secret, os.getpid(), os.getcwd(), client.getpeername(), client.getsockname()"
QUEUED_BYTES = 3_000_000


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_unprivileged_cluster("--control-nodes=1", "--gateways=1") as running_cluster:
        running_cluster.run_command("outbound", "set", "--destinations=none")
        yield running_cluster


def create_server(cluster: Cluster, name: str, *options: str) -> tuple[str, int]:
    command = build_evaluating_command(*options, startup="secret = os.urandom(8).hex()")
    return create_tcp_service(cluster, name, command)


def move_service(cluster: Cluster, name: str, *options: str) -> None:
    move = cluster.run_json("move", name, *options)
    assert (move["outcome"], move["mode"]) == ("completed", "move")
    assert not move.get("is_state_lost")


def wait_for_refusal(cluster: Cluster, name: str) -> str:
    def read_refusal() -> str | None:
        return cluster.run_json("service", "get", name).get("move_refusal")  # type: ignore[no-any-return]

    return wait_until(read_refusal, "the refusal")


def test_server_keeps_its_state_and_leaves_no_process(cluster: Cluster) -> None:
    address = create_server(cluster, "state")
    with EvaluatingClient(address) as client:
        identity = client.evaluate(IDENTITY)
        for _ in range(3):
            source = cluster.get_holder("state")
            pids = [source["pid"], *list_descendants(source["pid"])]
            start_time = client.evaluate("time.monotonic()")
            move_service(cluster, "state")
            assert cluster.get_holder("state")["host"] != source["host"]
            assert client.evaluate(IDENTITY) == identity
            assert 0 < client.evaluate("time.monotonic()") - start_time < TIMEOUT_S
            wait_until(lambda pids=pids: not any(map(is_process_running, pids)), "the source's end")  # type: ignore[misc]
        with EvaluatingClient(address) as newcomer:
            assert newcomer.evaluate("secret") == identity[0]


def test_restored_server_is_confined_logged_and_supervised(cluster: Cluster) -> None:
    with EvaluatingClient(create_server(cluster, "supervised")) as client:
        move_service(cluster, "supervised")
        holder = cluster.get_holder("supervised")
        config_file = cluster.get_node(holder["host"]).config_file
        assert client.evaluate(f"open({config_file!r}).read()") == "PermissionError"
        assert "CapPrm:\t0000000000000000" in client.evaluate("open('/proc/self/status').read()")
        client.execute("print('after the move', flush=True)")
        wait_until(
            lambda: "after the move" in cluster.run_command("service", "logs", "supervised").stdout,
            "the line",
        )
        os.kill(find_server_pid(cluster, "supervised"), signal.SIGKILL)
    cluster.wait_for_new_holder("supervised", holder)
    assert cluster.run_json("service", "get", "supervised")["generation"] == 2


def test_restored_server_gets_sigterm_at_its_deletion(cluster: Cluster) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        report = f"socket.create_connection({listener.getsockname()}).sendall(b'saved')"
        startup = f"import signal; signal.signal(15, lambda *_: ({report}, os._exit(0)))"
        create_tcp_service(cluster, "saving", build_evaluating_command(startup=startup))
        move_service(cluster, "saving")
        cluster.run_command("service", "delete", "saving")
        listener.settimeout(TIMEOUT_S)
        with listener.accept()[0] as peer:
            assert peer.recv(99) == b"saved"


def test_full_queues_move_in_both_directions(cluster: Cluster) -> None:
    address, payload = create_server(cluster, "queues"), generate_payload(QUEUED_BYTES)
    with (
        EvaluatingClient(address) as client,
        EvaluatingClient(address) as uploader,
        EvaluatingClient(address) as downloader,
        ThreadPoolExecutor() as executor,
    ):
        client.execute("import hashlib; gate = threading.Event(); data = os.urandom(20_000_000)")
        read_upload = "gate.wait() and hashlib.sha256(client.makefile('rb').read()).hexdigest()"
        uploader.socket.sendall(f"client.sendall(b'!\\n') or {read_upload}\n".encode())
        assert uploader.reader.readline() == "!\n"

        def upload_payload() -> None:
            uploader.socket.sendall(payload)
            uploader.socket.shutdown(socket.SHUT_WR)

        upload = executor.submit(upload_payload)
        downloader.socket.sendall(b"client.sendall(data)\n")
        downloader.socket.shutdown(socket.SHUT_WR)
        for _ in range(2):
            move_service(cluster, "queues")
        client.execute("gate.set()")
        upload.result()
        assert uploader.reader.read() == f"{hashlib.sha256(payload).hexdigest()!r}\n"
        download = downloader.socket.makefile("rb").read().removesuffix(b"None\n")
        expected = client.evaluate("hashlib.sha256(data).hexdigest()")
        assert hashlib.sha256(download).hexdigest() == expected


def test_clients_that_come_and_go_during_moves_are_all_served(cluster: Cluster) -> None:
    address = create_server(cluster, "churn")

    def exchange_request(index: int) -> None:
        with socket.create_connection(address, TIMEOUT_S) as client:
            client.sendall(b"'x' * %d\n" % (index * 5000))
            client.shutdown(socket.SHUT_WR)
            assert client.makefile().read() == f"{'x' * index * 5000!r}\n"

    with ThreadPoolExecutor(8) as executor:
        for _ in range(8):
            cluster.repeat_during_command(
                lambda: list(executor.map(exchange_request, range(16))),  # type: ignore[arg-type]
                *("move", "churn"),
            )


def test_connection_that_is_not_accepted_yet_moves(cluster: Cluster) -> None:
    startup = """
gate, accept = threading.Semaphore(1), socket.socket.accept
socket.socket.accept = lambda listener: gate.acquire() and accept(listener)
"""
    address = create_tcp_service(cluster, "backlog", build_evaluating_command(startup=startup))
    with EvaluatingClient(address) as client:
        client.evaluate("1")
        with EvaluatingClient(address) as waiting:
            waiting.socket.sendall(b"6 * 7\n")
            waiting.socket.shutdown(socket.SHUT_WR)
            for _ in range(2):
                move_service(cluster, "backlog")
            client.execute("gate.release()")
            assert waiting.reader.read() == "42\n"


def test_working_directory_moves_with_its_open_files(cluster: Cluster) -> None:
    with EvaluatingClient(create_server(cluster, "files")) as client:
        client.execute("os.mkdir('saves'); log = open('saves/log', 'w', buffering=1)")
        for index in range(4):
            client.execute(f"print({index}, file=log); open('closed-{index}', 'w').close()")
            # The last one stays on its host.
            host = cluster.get_holder("files")["host"]
            move_service(cluster, "files", *[f"--to={host}"] * (index == 3))
        client.execute("print('end', file=log)")
        assert client.evaluate("len(os.listdir())") == 5
    log_file = get_service_directory(cluster, "files") / "saves/log"
    assert log_file.read_text().split() == ["0", "1", "2", "3", "end"]


def test_direct_connection_is_named_and_only_force_resets_it(cluster: Cluster) -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as database,
        EvaluatingClient(create_server(cluster, "connected")) as client,
    ):
        identity, name = client.evaluate(IDENTITY), "{}:{}".format(*database.getsockname())
        client.execute(f"outbound = socket.create_connection({database.getsockname()})")
        assert name in wait_for_refusal(cluster, "connected")
        for command in (["reshuffle", "--service=connected", "--dry-run"], ["move", "connected"]):
            result = cluster.run_command(*command, check=False)
            assert name in result.stdout + result.stderr
        assert result.returncode == 1
        with database.accept()[0] as peer:
            peer.sendall(b"intact")
            assert client.evaluate("outbound.recv(99)") == b"intact"
            move_service(cluster, "connected", "--force")
            assert client.evaluate(IDENTITY) == identity
            assert client.evaluate("outbound.recv(99)") == "ConnectionResetError"


def test_udp_session_refuses_a_move_until_it_is_closed_or_forced(cluster: Cluster) -> None:
    with (
        socket.socket(type=socket.SOCK_DGRAM) as peer,
        EvaluatingClient(create_server(cluster, "datagrams")) as client,
    ):
        peer.settimeout(TIMEOUT_S)
        peer.bind(("127.0.0.1", 0))
        client.execute(f"udp = socket.socket(type=2); udp.connect({peer.getsockname()})")

        def exchange_datagrams() -> None:
            client.execute("udp.send(b'request')")
            peer.sendto(b"answer", peer.recvfrom(99)[1])
            assert client.evaluate("udp.recv(99)") == b"answer"

        exchange_datagrams()
        assert "a UDP session with" in cluster.run_command("move", "datagrams", check=False).stderr
        move_service(cluster, "datagrams", "--force")
        exchange_datagrams()
        client.execute("udp.close()")
        move_service(cluster, "datagrams")


def test_refusal_names_every_cause_and_ends_with_them(cluster: Cluster) -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as database,
        EvaluatingClient(create_server(cluster, "refusing")) as client,
    ):
        client.execute(f"outbound = socket.create_connection({database.getsockname()})")
        client.execute("unmovable = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 15)")
        wait_until(lambda: "; the program has" in wait_for_refusal(cluster, "refusing"), "both")
        assert "netlink" in cluster.run_command("status", check=False).stdout.lower()
        assert cluster.run_command("move", "refusing", check=False).returncode == 1
        database.accept()[0].close()
        client.execute("unmovable.close(); outbound.close()")
        move_service(cluster, "refusing")
        assert client.evaluate("1") == 1


def test_rollout_needs_force_and_a_move_keeps_the_program(cluster: Cluster) -> None:
    address = create_server(cluster, "deployed")
    with EvaluatingClient(address) as client:
        identity = client.evaluate(IDENTITY)
        cluster.run_command("service", "update", "deployed", "--env=VERSION=2")
        result = cluster.run_command("rollout", "start", "--service=deployed", check=False)
        assert "swap the listen URLs" in result.stdout + result.stderr
        move_service(cluster, "deployed")
        assert client.evaluate(IDENTITY) == identity
        cluster.run_command("rollout", "start", "--service=deployed", "--force", check=False)
        with pytest.raises(ConnectionResetError):
            client.reader.readline()
    with EvaluatingClient(address) as client:
        assert client.evaluate("os.environ['VERSION']") == "2"


def test_abort_in_the_pause_resumes_the_source(cluster: Cluster) -> None:
    address = create_server(cluster, "aborting", "--freeze-timeout-ms=1")
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(EvaluatingClient(address)) for _ in range(100)]
        identities, holder = (
            [it.evaluate(IDENTITY) for it in clients],
            cluster.get_holder("aborting"),
        )
        with ThreadPoolExecutor() as executor:
            move = executor.submit(cluster.run_command, "move", "aborting", check=False)
            while not move.done():
                assert [it.evaluate(IDENTITY) for it in clients] == identities
        assert move.result().returncode == 1
        assert cluster.get_holder("aborting") == holder
        assert [it.evaluate(IDENTITY) for it in clients] == identities


def test_short_direct_connections_only_delay_a_move(cluster: Cluster) -> None:
    other_address = create_server(cluster, "dependency")
    request = (
        f"outbound = socket.create_connection({other_address}); outbound.sendall(b'7\\n')\n"
        "with outbound: answer = outbound.recv(9)"
    )
    with EvaluatingClient(create_server(cluster, "caller")) as client:

        def call_dependency() -> None:
            assert (client.execute(request), client.evaluate("answer")) == (None, b"7\n")

        for _ in range(3):
            cluster.repeat_during_command(call_dependency, "move", "caller")


def test_moves_do_not_grow_the_output_for_a_stalled_client(cluster: Cluster) -> None:
    name = "stalled"
    address = create_server(cluster, name)
    with EvaluatingClient(address) as observer, EvaluatingClient(address) as stalled:

        def read_settled_length() -> int:
            lengths = [-1]
            while lengths[-5:] != lengths[-1:] * 5:
                time.sleep(0.1)
                lengths.append(observer.evaluate("sum(lengths)"))
            return lengths[-1]

        observer.execute("lengths = []")
        stalled.socket.sendall(
            b"any(lengths.append(c.send(b'x' * 10_000)) for c in iter(lambda c=client: c, 0))\n"
        )
        stalled.socket.recv(1, socket.MSG_PEEK)
        first_length = read_settled_length()
        for _ in range(20):
            move_service(cluster, name)
        last_length = read_settled_length()
        assert last_length - first_length < 500_000
        assert stalled.reader.read(last_length + 1_000_000) == "x" * (last_length + 1_000_000)
