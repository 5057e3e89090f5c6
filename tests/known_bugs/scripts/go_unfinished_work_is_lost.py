"""A `ConnServer`'s move keeps unfinished work, is refused, or resets the clients that can see the loss.

batch:    a reply waits in a connection's channel, whose writer waits for a ticker
timer:    a forced move loses a `time.AfterFunc`
transfer: a forced move interrupts another client's handler between two changes of the state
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

var (
	mutex      sync.Mutex
	balances   = []int{100, 0}
	roundTimer *time.Timer
)

func serveClient(conn *splice.Conn[int]) {
	replies, ticker := make(chan string, 9), time.NewTicker(time.Hour)
	go func() {
		for range ticker.C {
			for len(replies) > 0 {
				fmt.Fprintln(conn, <-replies)
			}
		}
	}()
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		switch lines.Text() {
		case "start batch":
			replies <- "reply"
		case "start timer":
			roundTimer = time.AfterFunc(time.Hour, func() { fmt.Fprintln(conn, "round over") })
		case "batch":
			fmt.Fprintln(conn, len(replies) == 1)
			continue
		case "timer":
			fmt.Fprintln(conn, roundTimer != nil)
			continue
		case "transfer":
			mutex.Lock()
			fmt.Fprintln(conn, balances[0]+balances[1] == 100)
			mutex.Unlock()
			continue
		default:
			duration, _ := time.ParseDuration(lines.Text())
			mutex.Lock()
			balances[0] -= 10
			fmt.Fprintln(conn, "started")
			time.Sleep(duration)
			balances[1] += 10
			mutex.Unlock()
			continue
		}
		fmt.Fprintln(conn, "started")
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


def list_losses(cluster, program, has_move):
    losses = []
    for case in ("batch", "timer", "transfer"):
        name = f"{case}-{int(has_move)}"
        address = cluster.create_service(name, "tcp", [program])
        client, other_client = connect_client(address), connect_client(address)
        if case == "transfer":
            assert other_client.send_request("1h" if has_move else "0s") == "started"
        else:
            assert client.send_request(f"start {case}") == "started"
        if has_move:
            cluster.move_service(name, *([] if case == "batch" else ["--force"]))
        if client.send_request(case) == "false":
            losses.append(case)
    return losses


with Cluster() as cluster:
    program = cluster.build_go_program("bank", SOURCE)
    check_control([], list_losses(cluster, program, has_move=False))
    observed = list_losses(cluster, program, has_move=True)
report_result(not observed, "no loss", observed)
