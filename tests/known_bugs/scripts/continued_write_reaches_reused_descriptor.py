"""A blocking `write` must stay on its socket if another thread reuses the descriptor's number."""

from gateway_support import start_cluster
from support import BASE_PORT, report_result

from forwarded_server import EvaluatingClient, build_evaluating_command

SERVER_SOURCE = """
import select, signal
def count_misdirected_bytes():
    (sender, receiver), (other_sender, other_receiver) = socket.socketpair(), socket.socketpair()
    writer = threading.Thread(target=os.write, args=[sender.fileno(), bytes(16 << 20)])
    writer.start()
    select.select([receiver], [], [])
    os.dup2(other_sender.fileno(), sender.fileno())
    signal.pthread_kill(writer.ident, signal.SIGWINCH)
    counts = {receiver: 0, other_receiver: 0}
    while writer.is_alive():
        for ready in select.select(list(counts), [], [], 0.1)[0]:
            counts[ready] += len(ready.recv(1 << 16))
    return counts[other_receiver]
"""


def count_misdirected_bytes(port: int, has_namespaces: bool) -> int:
    command = build_evaluating_command(startup=SERVER_SOURCE, has_namespaces=has_namespaces)
    listen = f"--listen=tcp://0.0.0.0:{port}"
    cluster.run_command("service", "create", f"writer-{port}", listen, "--", *command)
    with EvaluatingClient((cluster.gateways[0].public_ip, port)) as client:
        return int(client.evaluate("count_misdirected_bytes()"))


with start_cluster() as cluster:
    control_count = count_misdirected_bytes(BASE_PORT, has_namespaces=False)
    assert control_count == 0, f"the control case misdirected {control_count} bytes"
    byte_count = count_misdirected_bytes(BASE_PORT + 1, has_namespaces=True)
report_result(byte_count == 0, f"expected no byte on the other socket; observed {byte_count=}")
