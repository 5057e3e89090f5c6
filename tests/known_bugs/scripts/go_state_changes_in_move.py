"""A `ConnServer`'s state moves unchanged, or the move is refused.

  pointer: `conn.State` points to an entry of a constant package table, and is compared with it.
  zone:    a `time.Time` in a named zone, to which six months are added.
  key:     a map keyed by such a time, which records that a daily bonus was claimed.
  default: a rollout adds a field whose initial value is 100.
The control case has no move, and starts with the new revision.
"""

from clients_support import Cluster
from libraries_support import BINARY, LineClient, check_control, report_result

SOURCE = """
package main

import (
	"bufio"
	"fmt"
	"splice"
	"time"
	_ "time/tzdata"
)

type Role struct{ Name string }

var (
	mutedRole = &Role{"muted"}
	zone, _   = time.LoadLocation("Europe/Berlin")
	state     = struct {
		StartTime time.Time
		Claims    map[time.Time]bool
		StartingGold int // new
	}{
		Claims: map[time.Time]bool{},
		StartingGold: 100, // new
	}
)

func serveClient(conn *splice.Conn[*Role]) {
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		switch day := time.Date(2027, 1, 9, 20, 0, 0, 0, zone); lines.Text() {
		case "start":
			conn.State, state.StartTime, state.Claims[day] = mutedRole, day, true
			fmt.Fprintln(conn, "started")
		case "pointer":
			fmt.Fprintln(conn, conn.State == mutedRole)
		case "zone":
			fmt.Fprintln(conn, state.StartTime.AddDate(0, 6, 0).In(zone).Format("15:04"))
		case "key":
			fmt.Fprintln(conn, state.Claims[day])
		case "default":
			fmt.Fprintln(conn, state.StartingGold) // new
		}
	}
}

func main() {
	fmt.Println(splice.ConnServer[*Role]{Split: bufio.ScanLines, Handle: serveClient, State: &state}.Serve())
}
"""
EXPECTED = {"pointer": "true", "zone": "20:00", "key": "true", "default": "100"}


def start_client(cluster, name, command):
    client = LineClient((cluster.gateway_ip, cluster.start_service(name, command, "tcp")[0]))
    assert client.send_request("start") == "started"
    return client


with Cluster() as cluster:
    old_command = cluster.build_program(
        "old", "go", "\n".join(line for line in SOURCE.split("\n") if "// new" not in line)
    )
    new_command = cluster.build_program("new", "go", SOURCE)
    client = start_client(cluster, "moved", new_command)
    check_control(EXPECTED, {case: client.send_request(case) for case in EXPECTED})
    cluster.move_service("moved")
    observed = {case: client.send_request(case) for case in EXPECTED}
    client = start_client(cluster, "updated", old_command)
    cluster.run_command("service", "update", "updated", "--", BINARY, "sidecar", "--", *new_command)
    if cluster.run_command("rollout", "start", "--service", "updated", check=False).returncode == 0:
        observed["default"] = client.send_request("default")
report_result(observed == EXPECTED, EXPECTED, observed)
