// A server that keeps its state in package variables. Its arguments are its LocalVariables.
package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"os"
	"sync"
	"time"

	"splice"
)

type hub struct {
	mutex   sync.Mutex
	clients map[net.Conn]bool
	history []string
}

var chat = &hub{clients: map[net.Conn]bool{}}

var registrations = make(chan net.Conn)

func registerClients() {
	for conn := range registrations {
		if conn == nil {
			continue
		}
		chat.mutex.Lock()
		time.Sleep(5 * time.Millisecond) // The handler reaches Read first.
		chat.clients[conn] = true
		chat.mutex.Unlock()
	}
}

func serveClient(conn *splice.Conn[struct{}]) {
	registrations <- conn
	fmt.Fprintln(conn, "recovered", conn.IsRecovered)
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		registrations <- nil // Waits for the earlier registrations.
		chat.mutex.Lock()
		chat.history = append(chat.history, lines.Text())
		fmt.Fprintln(conn, len(chat.clients), chat.history)
		chat.mutex.Unlock()
	}
}

func main() {
	go registerClients()
	server := splice.ConnServer[struct{}]{Handle: serveClient, Split: bufio.ScanLines, LocalVariables: os.Args[1:]}
	if err := server.Serve(); err != nil {
		log.Fatal(err)
	}
}
