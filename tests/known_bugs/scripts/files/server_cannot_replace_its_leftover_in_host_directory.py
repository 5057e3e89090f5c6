"""A server cannot remove or open what it has left in the host's temporary directories, for example under release 0.5.0.

The control case has no leftover. In the trigger, the host has each entry, and the server's user owns it.
"""

import os

from files_support import *
from harness import BASE_PORT

CASES = {
    "/var/tmp/{}.lock": "pathlib.Path(path).unlink(missing_ok=True); open(path, 'x').close()",
    "/var/tmp/{}.db": "open(path + '.new', 'w').close(); os.rename(path + '.new', path)",
    "/var/tmp/{}.cache": "os.path.exists(path) and shutil.rmtree(path); os.mkdir(path)",
    "/dev/shm/{}": "libc = ctypes.CDLL(None, use_errno=True)\n"
    "if libc.shm_open(path[8:].encode(), os.O_CREAT | os.O_RDWR, 0o600) < 0: result = os.strerror(ctypes.get_errno())",
}


def list_failures(cluster, name, port, has_leftovers):
    for pattern in CASES if has_leftovers else []:
        path = cluster.get_host_path("host-1", pattern.format(name))
        path.mkdir() if path.suffix == ".cache" else path.touch()
        os.chown(path, SERVER_USER_ID, SERVER_USER_ID)
    cluster.create_server(name, port)
    cluster.run_code(name, DROP_ROOT)
    errors = {
        it: cluster.evaluate_code(name, f"path = {it.format(name)!r}\n{code}")
        for it, code in CASES.items()
    }
    return [f"{pattern.format(name)}: {error}" for pattern, error in errors.items() if error]


with SeparatedCluster(host_count=1) as cluster:
    assert not list_failures(cluster, "control", BASE_PORT, False)
    print("control case passed")
    failures = list_failures(cluster, "trigger", BASE_PORT + 1, True)
report_failures(failures, "the server replaced each leftover")
