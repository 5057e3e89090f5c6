"""A forced move must not reset a client because its own idle handler holds a mutex.

Another handler hangs, with no mutex. In the control case no handler holds one.
"""

from libraries_support import Cluster, LineClient, check_control, report_result

SOURCE = """
package main

import (
	"bufio"
	"fmt"
	"os"
	"splice"
	"sync"
	"time"
)

var session sync.Mutex

func serveClient(conn *splice.Conn[int]) {
	if os.Args[1] == "locked" && session.TryLock() {
		defer session.Unlock()
	}
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		if fmt.Fprintln(conn, "done"); lines.Text() == "hang" {
			time.Sleep(time.Hour)
		}
	}
}

func main() {
	fmt.Println(splice.ConnServer[int]{Split: bufio.ScanLines, Handle: serveClient}.Serve())
}
"""
TIMEOUT_S = 60


def is_bystander_kept(cluster, program, case):
    address, clients = cluster.create_service(case, "tcp", [program, case]), []
    for request in ("stay", "hang"):
        clients.append(LineClient(address))
        clients[-1].connection.settimeout(TIMEOUT_S)
        assert clients[-1].send_request(request) == "done"
    cluster.move_service(case, "--force")
    return clients[0].send_request("stay") == "done"


with Cluster() as cluster:
    program = cluster.build_go_program("sessions", SOURCE)
    check_control(True, is_bystander_kept(cluster, program, "control"))
    is_kept = is_bystander_kept(cluster, program, "locked")
report_result(is_kept, "a connected bystander", "that" if is_kept else "a reset")
