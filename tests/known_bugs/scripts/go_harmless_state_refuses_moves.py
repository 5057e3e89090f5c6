"""A `ConnServer` moves if no client could observe what the move loses.

worker-pool:  a package channel of worker numbers, whose order does not matter
table-loaded: the state points into a constant table with the time of its loading
table-huge:   the state points into a constant table of 300,000 entries
departed:     a client has left without stopping a timer that only closes its connection
alias:        an interface refers to a cache that `LocalVariables` names
The control case has none of these.
"""

from libraries_support import Cluster, LineClient, check_control, report_result

SOURCE = """
package main

import (
	"bufio"
	"fmt"
	"os"
	"splice"
	"time"
)

type Item struct {
	Name  string
	Added time.Time
}

type Player struct{ Item *Item }

type Cache struct{ lines []string }

var (
	items   = map[string]*Item{"a": {Name: "a"}}
	workers = make(chan int, 4)
)

var cache = &Cache{}
var recorder any = cache

func serveClient(conn *splice.Conn[Player]) {
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		switch os.Args[1] {
		case "worker-pool":
			workers <- <-workers
		case "alias":
			recorder.(*Cache).lines = append(cache.lines, lines.Text())
		case "departed":
			time.AfterFunc(time.Hour, func() { conn.Close() })
			fmt.Fprintln(conn, "done")
			return
		default:
			conn.State.Item = items[lines.Text()]
		}
		fmt.Fprintln(conn, "done")
	}
}

func main() {
	for id := 0; id < cap(workers); id++ {
		workers <- id
	}
	if os.Args[1] == "table-loaded" {
		items["a"].Added = time.Now()
	}
	for index := 0; index < 300000 && os.Args[1] == "table-huge"; index++ {
		items[fmt.Sprint(index)] = &Item{}
	}
	server := splice.ConnServer[Player]{Split: bufio.ScanLines, Handle: serveClient}
	server.LocalVariables = []string{"cache"}
	fmt.Println(server.Serve())
}
"""
CASES = ["worker-pool", "table-loaded", "table-huge", "departed", "alias"]
TIMEOUT_S = 60


def can_move(cluster, program, case):
    client = LineClient(cluster.create_service(case, "tcp", [program, case]))
    client.connection.settimeout(TIMEOUT_S)
    assert client.send_request("a") == "done"
    # A loaded machine can exceed the freeze timeout, so the control case has several attempts.
    return any(cluster.move_service(case) for _ in range(5 if case == "control" else 1))


with Cluster() as cluster:
    program = cluster.build_go_program("game", SOURCE)
    check_control(True, can_move(cluster, program, "control"))
    refused_cases = [case for case in CASES if not can_move(cluster, program, case)]
report_result(not refused_cases, "no refused move", refused_cases)
