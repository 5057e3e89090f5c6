"""After a forced move of a `ConnServer`, a connected client sees no half of an interrupted change.

The handler hangs between two changes of the state, and holds a mutex in a struct behind an interface.
The control case has no move, and lets that handler end.
"""

from libraries_support import Cluster, LineClient, check_control, report_result

SOURCE = """
package main

import (
	"bufio"
	"fmt"
	"splice"
	"sync"
	"time"
)

type guard struct{ sync.Mutex }

var (
	mutex    sync.Locker = &guard{}
	balances             = []int{100, 0}
)

func serveClient(conn *splice.Conn[int]) {
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		mutex.Lock()
		if duration, err := time.ParseDuration(lines.Text()); err != nil {
			fmt.Fprintln(conn, balances[0]+balances[1])
		} else {
			balances[0] -= 10
			fmt.Fprintln(conn, "started")
			time.Sleep(duration)
			balances[1] += 10
		}
		mutex.Unlock()
	}
}

func main() {
	fmt.Println(splice.ConnServer[int]{Split: bufio.ScanLines, Handle: serveClient, State: &balances}.Serve())
}
"""
TIMEOUT_S = 60


def connect_client(address):
    client = LineClient(address)
    client.connection.settimeout(TIMEOUT_S)
    return client


def get_total(cluster, program, has_move):
    name = f"bank-{int(has_move)}"
    address = cluster.create_service(name, "tcp", [program])
    client, bystander = connect_client(address), connect_client(address)
    assert bystander.send_request("total") == "100"
    assert client.send_request("1h" if has_move else "0s") == "started"
    if has_move:
        cluster.move_service(name, "--force")
    return bystander.send_request("total")


with Cluster() as cluster:
    program = cluster.build_go_program("bank", SOURCE)
    check_control("100", get_total(cluster, program, has_move=False))
    observed = get_total(cluster, program, has_move=True)
report_result(observed != "90", "a total of 100 or a reset", observed)
