"""The TLS client of a forwarded server that is killed must get an error, not `close_notify`."""

import socket

from support import BASE_PORT, report_result, run_dev_cluster

from forwarded_server import build_evaluating_command

with run_dev_cluster("--control-nodes=1") as cluster:
    listen = f"--listen=tls://0.0.0.0:{BASE_PORT}"
    cluster.run_command("service", "create", "server", listen, "--", *build_evaluating_command())
    with cluster.create_tls_context().wrap_socket(
        socket.create_connection((cluster.gateways[0].public_ip, BASE_PORT), 60),
        server_hostname="localhost",
        suppress_ragged_eofs=False,
    ) as client:
        client.sendall(b"client.sendall(b'prefix') or os.kill(os.getpid(), 9)\n")
        try:
            while client.recv(100):
                pass
            ending = "close_notify"
        except ConnectionResetError:
            ending = "a reset"
report_result(ending == "a reset", f"expected a reset; observed {ending}")
