"""A move keeps what a handler has done to its timer, or is refused.

The handler sets a timer before its first Read, and a request stops it. The restart sets it again.
"""

from libraries_support import Cluster, LineClient, check_control, report_result

SOURCE = """
package main

import (
	"bufio"
	"fmt"
	"splice"
	"time"
)

func serveClient(conn *splice.Conn[int]) {
	timer := time.AfterFunc(time.Hour, func() { conn.Close() })
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		fmt.Fprintln(conn, timer.Stop())
	}
}

func main() {
	fmt.Println(splice.ConnServer[int]{Split: bufio.ScanLines, Handle: serveClient}.Serve())
}
"""
TIMEOUT_S = 60


def is_timer_pending(cluster, program, has_move):
    name = f"login-{int(has_move)}"
    client = LineClient(cluster.create_service(name, "tcp", [program]))
    client.connection.settimeout(TIMEOUT_S)
    assert client.send_request("stop") == "true"
    if has_move:
        cluster.move_service(name)
    return client.send_request("stop")


with Cluster() as cluster:
    program = cluster.build_go_program("login", SOURCE)
    check_control("false", is_timer_pending(cluster, program, has_move=False))
    observed = is_timer_pending(cluster, program, has_move=True)
report_result(observed == "false", "no pending timer", observed)
