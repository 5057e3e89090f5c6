"""A `ConnServer` must keep these package variables, or refuse the move.

sync-map: the content of a library's type
any:      an interface's value inside a collection
tokens:   the length of a channel of struct{}
constant: the state's pointer to a value that is loaded after Serve has started
"""

from libraries_support import Cluster, LineClient, check_control, report_result

SOURCE = """
package main

import (
	"bufio"
	"fmt"
	"splice"
	"sync"
)

type Role struct{ Name string }

func loadRole(*splice.Context, splice.InstanceInfo) error {
	role = &Role{"admin"}
	return nil
}

var (
	scores   sync.Map
	settings = map[string]any{"level": 0}
	tickets  = make(chan struct{}, 9)
	role     *Role
)

func serveClient(conn *splice.Conn[*Role]) {
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		switch lines.Text() {
		case "sync-map":
			score, _ := scores.LoadOrStore("ann", 1)
			scores.Store("ann", score.(int)+1)
			fmt.Fprintln(conn, score)
		case "any":
			settings["level"] = settings["level"].(int) + 1
			fmt.Fprintln(conn, settings["level"])
		case "tokens":
			tickets <- struct{}{}
			fmt.Fprintln(conn, len(tickets))
		case "constant":
			fmt.Fprintln(conn, map[bool]int{false: 1, true: 2}[conn.State == role])
			conn.State = role
		}
	}
}

func main() {
	server := splice.ConnServer[*Role]{Split: bufio.ScanLines, Handle: serveClient, HandleActivate: loadRole}
	fmt.Println(server.Serve())
}
"""
CASES = ["sync-map", "any", "tokens", "constant"]
TIMEOUT_S = 60


def is_case_exact(cluster, program, case, has_move):
    name = f"{case}-{int(has_move)}"
    client = LineClient(cluster.create_service(name, "tcp", [program]))
    client.connection.settimeout(TIMEOUT_S)
    assert client.send_request(case) == "1"
    if has_move:
        cluster.move_service(name)
    return client.send_request(case) == "2"


with Cluster() as cluster:
    program = cluster.build_go_program("scores", SOURCE)
    check_control([], [it for it in CASES if not is_case_exact(cluster, program, it, False)])
    observed = [it for it in CASES if not is_case_exact(cluster, program, it, True)]
report_result(not observed, "no reset variable", observed)
