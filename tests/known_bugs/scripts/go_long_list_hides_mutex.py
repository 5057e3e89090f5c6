"""After a forced move, no client that stays connected sees half of a hung Go handler's change.

The handler holds the mutex of one of 1,000 rooms. In the control case there are 10.
list:  the rooms are in a `container/list`, and the locked one is in the middle
graph: they are in a slice and point to their neighbors. The search's path ends at the locked one
"""

import time

from libraries_support import Cluster, LineClient, check_control, report_result

SOURCE = """package main

import (
	"bufio"
	"container/list"
	"fmt"
	"os"
	"splice"
	"strconv"
	"sync"
	"time"
)

type room struct {
	mutex sync.Mutex
	next  *room
}

var state struct{ Debit, Credit int }
var recentRooms = list.New()
var rooms []*room

func findRoom() *room {
	if os.Args[1] == "graph" {
		return rooms[168%len(rooms)]
	}
	element := recentRooms.Front()
	for index := 0; index < recentRooms.Len()/2; index++ {
		element = element.Next()
	}
	return element.Value.(*room)
}

func serveClient(conn *splice.Conn[int]) {
	for scanner := bufio.NewScanner(conn); scanner.Scan(); {
		mutex := &findRoom().mutex
		mutex.Lock()
		if scanner.Text() == "transfer" {
			state.Debit--
			time.Sleep(time.Hour)
			state.Credit++
		}
		sum := state.Debit + state.Credit
		mutex.Unlock()
		fmt.Fprintln(conn, sum)
	}
}

func main() {
	roomCount, _ := strconv.Atoi(os.Args[2])
	for index := 0; index < roomCount; index++ {
		if os.Args[1] == "list" {
			recentRooms.PushBack(&room{})
		} else if rooms = append(rooms, &room{}); index > 0 {
			rooms[index-1].next = rooms[index]
		}
	}
	fmt.Println(splice.ConnServer[int]{State: &state, Split: bufio.ScanLines, Handle: serveClient}.Serve())
}
"""


def is_partial_change_visible(cluster, program, case, room_count):
    name = f"{case}-{room_count}"
    address = cluster.create_service(name, "tcp", [program, case, room_count])
    bystander, sender = LineClient(address), LineClient(address)
    assert bystander.send_request("sum") == sender.send_request("sum") == "0"
    sender.connection.sendall(b"transfer\n")
    time.sleep(0.3)
    assert cluster.move_service(name, "--force")
    reply = bystander.send_request("sum")
    print(f"{name}: {reply}")
    return reply == "-1"


with Cluster() as cluster:
    program = cluster.build_go_program("rooms", SOURCE)
    cases = ("list", "graph")
    observed = [it for it in cases if is_partial_change_visible(cluster, program, it, 1000)]
    check_control([], [it for it in cases if is_partial_change_visible(cluster, program, it, 10)])
report_result(not observed, "a sum of 0, or a reset", f"a sum of -1 in {observed}")
