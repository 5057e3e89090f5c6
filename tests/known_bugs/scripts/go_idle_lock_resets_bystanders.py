"""A forced move must not reset a client because its own idle handler holds a mutex.

Nor must it because a table is too large to search for mutexes. Another handler hangs, with no
mutex. In the control case no handler holds one, and the table is empty.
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
var table sync.Map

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
	for index := 0; os.Args[1] == "table" && index < 600_000; index++ {
		table.Store(index, index)
	}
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
    observed = [it for it in ("locked", "table") if not is_bystander_kept(cluster, program, it)]
report_result(not observed, "a connected bystander", f"a reset in {observed}")
