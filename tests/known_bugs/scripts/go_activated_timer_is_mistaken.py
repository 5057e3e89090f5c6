"""A timer that `HandleActivate` sets in each holder is told from one that a handler sets.

hidden: a handler's timer has the function of an expired one, and must refuse the move
late:   a goroutine of `HandleActivate` sets its timer after 1 s, which must not refuse it
first:  only the first holder's `HandleActivate` sets a timer, which must refuse it
The control case has a handler's timer without `HandleActivate`, which refuses the move.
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

var startup sync.WaitGroup

//go:noinline
func scheduleRound(delay time.Duration) { time.AfterFunc(delay, func() { startup.Done() }) }

func serveClient(conn *splice.Conn[int]) {
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		if startup.Wait(); os.Args[1] != "late" && os.Args[1] != "first" {
			scheduleRound(time.Hour)
		}
		fmt.Fprintln(conn, "done")
	}
}

func activateService(_ *splice.Context, info splice.InstanceInfo) error {
	switch os.Args[1] {
	case "hidden":
		startup.Add(1)
		scheduleRound(time.Second)
	case "first":
		if info.Activation == "fresh" {
			scheduleRound(time.Hour)
		}
	case "late":
		startup.Add(1)
		go func() {
			time.Sleep(time.Second)
			scheduleRound(time.Hour)
			startup.Done()
		}()
	}
	return nil
}

func main() {
	server := splice.ConnServer[int]{Split: bufio.ScanLines, Handle: serveClient, HandleActivate: activateService}
	fmt.Println(server.Serve())
}
"""
TIMEOUT_S = 60


def can_move(cluster, program, case):
    client = LineClient(cluster.create_service(case, "tcp", [program, case]))
    client.connection.settimeout(TIMEOUT_S)
    assert client.send_request("round") == "done"
    return cluster.move_service(case)


with Cluster() as cluster:
    program = cluster.build_go_program("rounds", SOURCE)
    check_control(False, can_move(cluster, program, "control"))
    expected = {"hidden": False, "late": True, "first": False}
    observed = [it for it in expected if can_move(cluster, program, it) != expected[it]]
report_result(not observed, "no mistaken timer", observed)
