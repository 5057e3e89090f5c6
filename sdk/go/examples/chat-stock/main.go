// A TCP chat server. A client's first line is "NAME ROOM", and each further line is a message.
package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"os"
	"strings"
	"sync"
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

func setMembership(conn net.Conn, room string, isMember bool) {
	mutex.Lock()
	defer mutex.Unlock()
	if rooms[room] == nil {
		rooms[room] = map[net.Conn]bool{}
	}
	if rooms[room][conn] = true; !isMember {
		delete(rooms[room], conn)
	}
}

func publishLine(sender *member, text string) {
	mutex.Lock()
	defer mutex.Unlock()
	lineCounts[sender.Room]++
	line := fmt.Appendln(nil, lineCounts[sender.Room], sender.Name, sender.MessageCount, text)
	for conn := range rooms[sender.Room] {
		conn.Write(line)
	}
}

func serveMember(conn net.Conn) {
	defer conn.Close()
	self, lines := &member{}, bufio.NewScanner(conn)
	for self.Room == "" {
		if !lines.Scan() {
			return
		}
		self.Name, self.Room, _ = strings.Cut(lines.Text(), " ")
	}
	setMembership(conn, self.Room, true)
	publishLine(self, "joined")
	for lines.Scan() {
		self.MessageCount++
		publishLine(self, lines.Text())
	}
	setMembership(conn, self.Room, false)
	publishLine(self, "left")
}

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:"+os.Getenv("PORT"))
	for err == nil {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			go serveMember(conn)
		}
	}
	log.Fatal(err)
}
