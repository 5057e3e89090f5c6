"""A `ConnServer` must keep its variables and their effects, or refuse the move.

effect:   `if requestCount == 0 { mkdir }`: the counter moves, but the directory does not
name:     the only copy of the data is named like a cache
local:    a handler's local variable
map:      a value changes in a map whose keys do not
stripped: a package variable in an executable without symbols
"""

from libraries_support import Cluster, LineClient, check_control, report_result

SOURCE = """
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"

	"splice"
)

var (
	requestCount int
	lookupCache  = map[int]bool{}
	balances     = map[string]int{"ann": 0}
	orders       []string
)

func serveClient(conn *splice.Conn[int]) {
	lineNumber := 0
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		var reply any
		switch lines.Text() {
		case "effect":
			if requestCount == 0 {
				os.Mkdir("uploads", 0o700)
			}
			requestCount++
			if reply = requestCount; os.WriteFile("uploads/latest", nil, 0o600) != nil {
				reply = "error"
			}
		case "name":
			lookupCache[len(lookupCache)] = true
			reply = len(lookupCache)
		case "local":
			lineNumber++
			reply = lineNumber
		case "map":
			balances["ann"]++
			reply = balances["ann"]
		case "stripped":
			orders = append(orders, "order")
			reply = len(orders)
		}
		fmt.Fprintln(conn, reply)
	}
}

func main() {
	server := splice.ConnServer[int]{Split: bufio.ScanLines, Handle: serveClient}
	if err := server.Serve(); err != nil {
		log.Fatal(err)
	}
}
"""


def find_wrong_replies(cluster, programs, has_move):
    wrong_replies = {}
    for case, program in programs.items():
        name = f"{case}-{int(has_move)}"
        client = LineClient(cluster.create_service(name, "tcp", [program]))
        assert [client.send_request(case), client.send_request(case)] == ["1", "2"]
        if has_move:
            cluster.move_service(name)
        if (reply := client.send_request(case)) != "3":
            wrong_replies[case] = reply
    return wrong_replies


with Cluster() as cluster:
    programs = dict.fromkeys(
        ("effect", "name", "local", "map"), cluster.build_go_program("shop", SOURCE)
    )
    programs["stripped"] = cluster.build_go_program("stripped", SOURCE, "-ldflags=-s -w")
    check_control({}, find_wrong_replies(cluster, programs, has_move=False))
    observed = find_wrong_replies(cluster, programs, has_move=True)
report_result(not observed, "the reply 3 after a move in each case", observed)
