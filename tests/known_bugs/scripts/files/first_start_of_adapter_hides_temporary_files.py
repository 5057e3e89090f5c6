"""The sidecar starts a Go `ConnServer` twice, so the temporary files that `main` creates count as the host's, and do not move.

One program creates a key in /var/tmp if none exists, and reads it for each request. The other keeps a journal open there.
The control cases have `SPLICE_NAMESPACES=on`, which omits the first start. Each host has its own /var/tmp.
"""

import subprocess

from edge_support import *
from harness import BASE_PORT, BINARY

SOURCE = """
package main

import ("bufio"; "fmt"; "log"; "os"; "splice")

var journal *os.File

func main() {
	path := "/var/tmp/" + os.Args[2]
	if _, err := os.Stat(path); err != nil { os.WriteFile(path, []byte("secret"), 0o600) }
	if os.Args[1] == "journal" { journal, _ = os.OpenFile(path, os.O_RDWR, 0) }
	server := splice.ConnServer[int]{Split: bufio.ScanLines, Handle: func(conn *splice.Conn[int]) {
		content, err := os.ReadFile(path)
		fmt.Fprintln(conn, string(content), err)
	}}
	if err := server.Serve(); err != nil { log.Fatal(err) }
}
"""


def run_case(cluster, kind, port, *options):
    """Returns a description of the failure, if any."""
    name = f"{kind}-{port}"
    cluster.run_command(
        "service",
        "create",
        name,
        *options,
        "--listen",
        f"tcp://0.0.0.0:{port}",
        "--",
        BINARY,
        "sidecar",
        "--",
        cluster.root / "program",
        kind,
        name,
    )
    if (result := cluster.run_command("move", name, check=False)).returncode:
        return f"{kind}: {result.stderr.splitlines()[-1]}"
    with socket.create_connection(cluster.get_address(port), timeout=5) as connection:
        reply = connection.makefile().readline().strip()
    return None if reply == "secret <nil>" else f"{kind}: after a completed move, {reply}"


with UnprivilegedCluster() as cluster:
    (cluster.root / "main.go").write_text(SOURCE)
    (cluster.root / "go.mod").write_text(
        f"module program\ngo 1.19\nrequire splice v0.0.0\nreplace splice => {os.path.abspath('sdk/go')}\n"
    )
    subprocess.run(
        ["go", "build", "-buildvcs=false", "-o", "program", "."], cwd=cluster.root, check=True
    )
    for port, kind in enumerate(["key", "journal"], BASE_PORT):
        assert not (error := run_case(cluster, kind, port, "--env", "SPLICE_NAMESPACES=on")), (
            f"control case: {error}"
        )
    print("control cases passed")
    failures = [
        run_case(cluster, kind, port) for port, kind in enumerate(["key", "journal"], BASE_PORT + 2)
    ]
report_failures([it for it in failures if it], "the files moved")
