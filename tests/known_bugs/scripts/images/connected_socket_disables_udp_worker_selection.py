"""One connected socket on a SO_REUSEPORT group's port makes a move send its flows to other workers.

The control case has no connected socket.
"""

from evaluation_support import create_evaluating_server
from images_support import ImageCluster, is_refusal, report_result

LIST_WORKERS = """for index in range(24):
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sender.bind(("127.0.0.1", 20000 + index))
    sender.sendto(bytes([index]), ("127.0.0.1", 7000))
time.sleep(0.2)
result = [sorted(read_datagrams(worker)) for worker in workers]""".replace("\n", "@@")


def are_workers_kept(cluster, has_connection):
    server, client = create_evaluating_server(cluster)
    client.send_request("workers = [bind_udp('0.0.0.0') for _ in range(4)]")
    if has_connection:
        client.send_request(
            "peer = bind_udp('0.0.0.0'); peer.connect(('127.0.0.1', 9)); time.sleep(1)"
        )
    expected = client.send_request(LIST_WORKERS)
    is_refusal(server.move_image())
    return client.send_request(LIST_WORKERS) == expected


with ImageCluster() as cluster:
    assert are_workers_kept(cluster, has_connection=False), "control case"
    is_kept = are_workers_kept(cluster, has_connection=True)
    report_result(is_kept, f"the flows {'kept' if is_kept else 'changed'} their workers")
