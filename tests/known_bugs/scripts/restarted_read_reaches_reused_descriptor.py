"""Linux restarts a blocked `read` by its descriptor's number, after a move as after `SIGSTOP`."""

from gateway_support import start_cluster
from support import BASE_PORT, report_result

from forwarded_server import EvaluatingClient, build_evaluating_command

SERVER_SOURCE = """
import concurrent.futures, pathlib, subprocess, time
(sender, receiver), (other_sender, other_receiver) = socket.socketpair(), socket.socketpair()
def block_and_reuse_descriptor():
    global reading
    executor = concurrent.futures.ThreadPoolExecutor(1)
    task = pathlib.Path(f"/proc/self/task/{executor.submit(threading.get_native_id).result()}")
    reading = executor.submit(os.read, receiver.fileno(), 5)
    while not (task / "syscall").read_text().startswith("0 "):
        time.sleep(0.01)
    os.dup2(other_receiver.fileno(), receiver.fileno())
    other_sender.send(b"other")
def stop_and_continue():
    wait = "until grep -q 'State:.T' /proc/$PPID/status; do sleep 0.01; done"
    subprocess.run(f"kill -STOP $PPID; {wait}; kill -CONT $PPID", shell=True)
"""


def read_after_stop(port: int, has_namespaces: bool) -> object:
    command = build_evaluating_command(startup=SERVER_SOURCE, has_namespaces=has_namespaces)
    listen = f"--listen=tcp://0.0.0.0:{port}"
    cluster.run_command("service", "create", f"reader-{port}", listen, "--", *command)
    with EvaluatingClient((cluster.gateways[0].public_ip, port)) as client:
        client.execute("block_and_reuse_descriptor()")
        if has_namespaces:
            cluster.run_command("move", f"reader-{port}")
        else:
            client.execute("stop_and_continue()")
        return client.evaluate("reading.result(30)")


with start_cluster() as cluster:
    control_content = read_after_stop(BASE_PORT, has_namespaces=False)
    assert control_content == b"other", f"after SIGSTOP, the call read {control_content!r}"
    content = read_after_stop(BASE_PORT + 1, has_namespaces=True)
report_result(content != b"other", f"expected no byte of the other socket; observed {content=}")
