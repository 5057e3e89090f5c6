// A server that keeps its state in package variables. Its arguments are its LocalVariables.
package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"os"
	"sync"

	"splice"
)

type hub struct {
	mutex   sync.Mutex
	clients map[net.Conn]bool
	history []string
}

var chat = &hub{clients: map[net.Conn]bool{}}

func serveClient(conn *splice.Conn[struct{}]) {
	chat.mutex.Lock()
	chat.clients[conn] = true
	chat.mutex.Unlock()
	fmt.Fprintln(conn, "recovered", conn.IsRecovered)
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		chat.mutex.Lock()
		chat.history = append(chat.history, lines.Text())
		fmt.Fprintln(conn, len(chat.clients), chat.history)
		chat.mutex.Unlock()
	}
}

func main() {
	server := splice.ConnServer[struct{}]{Handle: serveClient, Split: bufio.ScanLines, LocalVariables: os.Args[1:]}
	if err := server.Serve(); err != nil {
		log.Fatal(err)
	}
}
