// A TCP chat server. A client's first line is "NAME ROOM", and each further line is a message.
package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"strings"
	"sync"

	"splice"
)

type member struct {
	Name, Room   string
	MessageCount int
}

var (
	mutex      sync.Mutex
	rooms      = map[string]map[net.Conn]bool{}
	lineCounts = map[string]int{}
)

// publishLine needs mutex.
func publishLine(sender *member, text string) {
	lineCounts[sender.Room]++
	line := fmt.Appendln(nil, lineCounts[sender.Room], sender.Name, sender.MessageCount, text)
	for conn := range rooms[sender.Room] {
		conn.Write(line)
	}
}

func serveMember(conn *splice.Conn[member]) {
	defer conn.Close()
	self, lines := &conn.State, bufio.NewScanner(conn)
	hasJoined := self.Room != ""
	for self.Room == "" {
		if !lines.Scan() {
			return
		}
		self.Name, self.Room, _ = strings.Cut(lines.Text(), " ")
	}
	mutex.Lock()
	if rooms[self.Room] == nil {
		rooms[self.Room] = map[net.Conn]bool{}
	}
	rooms[self.Room][conn] = true
	if !hasJoined {
		publishLine(self, "joined")
	}
	mutex.Unlock()
	for lines.Scan() {
		self.MessageCount++
		mutex.Lock()
		publishLine(self, lines.Text())
		mutex.Unlock()
	}
	mutex.Lock()
	defer mutex.Unlock()
	delete(rooms[self.Room], conn)
	publishLine(self, "left")
}

func main() {
	server := splice.ConnServer[member]{Handle: serveMember, Split: bufio.ScanLines}
	server.AllowsRollouts, server.State = true, &lineCounts
	if err := server.Serve(); err != nil {
		log.Fatal(err)
	}
}
