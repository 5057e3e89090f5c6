"""A rollback to release 0.4.0 must keep a QUIC client that was silent since an earlier upgrade."""

from gateway_support import start_cluster
from support import BASE_PORT, report_result

from cluster import PREVIOUS_BINARY, is_process_running, wait_until
from gateway_upgrade import create_upgrader
from quic_client import LedgerStream, QuicClient

with (
    start_cluster("reuse_port=false", "timeouts.keepalive_ms=120000") as cluster,
    create_upgrader(cluster.gateways[0]) as upgrader,
):
    cluster.create_ledger("ledger", f"quic://0.0.0.0:{BASE_PORT}")
    address = upgrader.gateway.public_ip, BASE_PORT
    silent = QuicClient(cluster, address, idle_timeout=300)
    silent_stream = LedgerStream(silent)
    silent_stream.exchange_requests()
    pid = upgrader.upgrade_gateway()
    wait_until(lambda: not is_process_running(pid), "the first process to exit")
    control_stream = LedgerStream(QuicClient(cluster, address, idle_timeout=300))
    control_stream.exchange_requests()
    upgrader.gateway.command[0] = PREVIOUS_BINARY
    upgrader.upgrade_gateway()
    control_stream.exchange_requests()
    # The packets that are already sent would give the client new IDs.
    silent.rebind_socket()
    silent.quic.send_stream_data(silent_stream.stream_id, b"request\n")
    silent.run_until(lambda: silent.close_event or silent.streams[silent_stream.stream_id].data)
reason = silent.close_event and silent.close_event.reason_phrase
report_result(not silent.close_event, f"expected a reply; observed {reason=}")
