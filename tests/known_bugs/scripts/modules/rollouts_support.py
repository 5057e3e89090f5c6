"""An unmodified server that keeps its count in a file, and helpers that deploy it."""

from operator_support import BASE_PORT, wait_until

# Loads `count` at its start, and saves it on SIGTERM. Each start and save is appended to $EVENT_FILE.
FILE_SERVER = r"""
import os, signal, socket, sys, threading, time
def log_event(text):
    with open(os.environ["EVENT_FILE"], "a") as file:
        file.write(f"{time.time() % 1000:.2f} {os.environ.get('NAME')} {VERSION} {text}\n")
count = int(open("count").read()) if os.path.exists("count") else 0
log_event(f"start {count}")
if VERSION == "bad" or os.environ.get("BAD") or (VERSION == "badfiles" and count):
    sys.exit(1)
def save_count():
    with open("count.new", "w") as file:
        file.write(str(count))
    os.replace("count.new", "count")
def handle_signal(*_):
    save_count()
    log_event(f"save {count}")
    os._exit(0)
signal.signal(signal.SIGTERM, handle_signal)
def serve_client(client):
    global count
    for line in client.makefile("rb"):
        if line.startswith(b"add"):
            count += 1
            save_count()
        client.sendall(b"%d %s\n" % (count, VERSION.encode()))
listener = socket.create_server(("0.0.0.0", int(os.environ["PORT"])))
while True:
    threading.Thread(target=serve_client, args=(listener.accept()[0],), daemon=True).start()
"""


def install_server(cluster, name, version):
    path = cluster.root / "programs" / name
    path.parent.mkdir(exist_ok=True)
    path.with_suffix(".new").write_text(f"VERSION = {version!r}\n{FILE_SERVER}")
    path.with_suffix(".new").replace(path)
    return path


def build_command(cluster, path):
    return [cluster.binary, "sidecar", "--forward", "127.0.0.1:0", "--", "/usr/bin/python3", path]


def create_server(cluster, index, path, has_own_directory, *options):
    name = f"server-{index}"
    (cluster.root / "programs/events").touch()
    options = [*options, f"--env=EVENT_FILE={cluster.root}/programs/events", f"--env=NAME={name}"]
    if has_own_directory:
        (cluster.root / name).mkdir()
        options.append(f"--working-directory={cluster.root / name}")
    cluster.run_command(
        "service",
        "create",
        name,
        "--listen",
        f"tcp://0.0.0.0:{BASE_PORT + index}",
        *options,
        "--",
        *build_command(cluster, path),
    )
    assert send_request(cluster, index, "add").startswith("1 ")


def send_request(cluster, index, line="get", timeout_s=25):
    def try_request():
        client = cluster.connect_client(BASE_PORT + index)
        client.connection.settimeout(5)
        reply = client.send_request(line)
        client.connection.close()
        return reply if reply[0].isdigit() else None

    return wait_until(try_request, timeout_s) or "unavailable"


def read_events(cluster):
    return (cluster.root / "programs/events").read_text()
