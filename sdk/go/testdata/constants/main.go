// A server whose state points to package variables. The first request sets it, and later ones compare it.
package main

import (
	"bufio"
	"fmt"
	"log"
	"time"
	_ "time/tzdata"

	"splice"
)

type Role struct {
	Name       string
	UpdateTime time.Time
	Grants     map[*Role]int
}

var (
	mutedRole   = &Role{Name: "muted"}
	guestRole   = Role{Name: "guest"}
	teams       = []Role{{Name: "red"}, {Name: "red"}}
	rolesByName = map[string]*Role{"admin": {Name: "admin", Grants: map[*Role]int{{Name: "reader"}: 1, {Name: "writer"}: 2}}}
	// shuffledRoles has another order in each process.
	shuffledRoles []*Role
	grid          [300][300]Role
	ownerRole     any = &Role{Name: "owner"}
	zone, _           = time.LoadLocation("Europe/Berlin")
	scores            = []*int{new(int), new(int)}
	shared        struct {
		Claims map[time.Time]bool
		Score  *int
	}
)

func findGrant(name string) *Role {
	for role := range rolesByName["admin"].Grants {
		if role.Name == name {
			return role
		}
	}
	return nil
}

func serveClient(conn *splice.Conn[[]*Role]) {
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		roles := []*Role{mutedRole, &guestRole, &teams[1], rolesByName["admin"], ownerRole.(*Role), &grid[7][9], findGrant("writer"), {Name: "muted"}}
		day := time.Date(2030, 1, 1, 0, 0, 0, 0, zone)
		if conn.State == nil {
			conn.State, shared.Claims, shared.Score = roles, map[time.Time]bool{day: true}, scores[1]
		}
		if lines.Text() == "update" {
			conn.State[0].UpdateTime = day
		}
		results := []bool{shared.Claims[day], shared.Score == scores[1], conn.State[7] != mutedRole}
		for index, role := range roles[:7] {
			results = append(results, conn.State[index] == role)
		}
		fmt.Fprintln(conn, results)
	}
}

func main() {
	for _, name := range "abcdefghijklmnopqrstuvwxyz" {
		rolesByName[string(name)] = &Role{Name: string(name)}
	}
	for _, role := range rolesByName {
		shuffledRoles = append(shuffledRoles, role)
	}
	if err := (splice.ConnServer[[]*Role]{Split: bufio.ScanLines, Handle: serveClient, State: &shared}).Serve(); err != nil {
		log.Fatal(err)
	}
}
