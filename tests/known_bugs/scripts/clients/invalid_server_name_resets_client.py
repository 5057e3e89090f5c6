"""A TLS client whose server name has a port must reach the URL without `server_name`, as it reaches an OpenSSL server.

Some clients and proxies copy their Host header, or a bracketed IPv6 address, into the server name.
"""

import socket
import ssl
import threading

from core_support import SmallCluster
from harness import BASE_PORT, report_result

INVALID_NAMES = ["localhost:443", "127.0.0.1:443", "[::1]"]


def serve_reference(listener, context):
    while True:
        with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
            connection.sendall(connection.recv(4096))


def get_request_error(address, server_name):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    try:
        with context.wrap_socket(
            socket.create_connection(address, 3), server_hostname=server_name
        ) as connection:
            connection.sendall(b"ping\n")
            return None if connection.recv(4096).endswith(b"ping\n") else "no reply"
    except OSError as error:
        return type(error).__name__


with SmallCluster() as cluster:
    cluster.create_ledger("ledger", BASE_PORT, scheme="tls")
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(
        *(cluster.gateway_config.with_name(f"public-{name}.pem") for name in ["certificate", "key"])
    )
    listener = socket.create_server(("127.0.0.1", BASE_PORT + 1))
    threading.Thread(target=serve_reference, args=(listener, server_context), daemon=True).start()
    address = (cluster.gateway_ip, BASE_PORT)
    assert not any(get_request_error(listener.getsockname(), name) for name in INVALID_NAMES), (
        "control case: OpenSSL"
    )
    assert not any(get_request_error(address, name) for name in ["localhost", "other.test"]), (
        "control case: valid names"
    )
    errors = {name: error for name in INVALID_NAMES if (error := get_request_error(address, name))}
report_result(not errors, f"expected a reply for each server name; observed {errors or 'that'}")
