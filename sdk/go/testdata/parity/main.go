// Reports the results of net.Conn's methods, on a net.Listener if $PORT is set and otherwise on a
// ConnServer. A client's first line selects the case.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"syscall"
	"time"

	"splice"
)

// results passes on what a handler cannot tell its own client.
var results = make(chan string, 1)

func describeError(err error) string {
	for _, known := range []error{nil, io.EOF, net.ErrClosed, os.ErrDeadlineExceeded, syscall.ECONNRESET} {
		if errors.Is(err, known) {
			return fmt.Sprint(known)
		}
	}
	return "another error"
}

func serveClient(conn net.Conn) {
	defer conn.Close()
	reader := bufio.NewReader(conn)
	readLine := func() string {
		line, err := reader.ReadString('\n')
		return fmt.Sprintf("%q, %s", line, describeError(err))
	}
	writeBytes := func(count int) string {
		_, err := conn.Write(make([]byte, count))
		return describeError(err)
	}
	name, _ := reader.ReadString('\n')
	fmt.Fprintln(conn, "started")
	switch name {
	case "result\n":
		fmt.Fprintln(conn, <-results)
	case "read\n":
		results <- readLine()
	case "deadline\n":
		conn.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
		fmt.Fprintln(conn, readLine())
		conn.SetReadDeadline(time.Time{})
		fmt.Fprintln(conn, readLine())
	case "backpressure\n":
		conn.SetWriteDeadline(time.Now().Add(time.Second))
		results <- writeBytes(256 << 20)
	case "download\n":
		writeBytes(16 << 20)
	case "half-close\n":
		conn.(interface{ CloseWrite() error }).CloseWrite()
		results <- readLine() + "; " + writeBytes(1)
	case "close\n":
		conn.Close()
		results <- readLine() + "; " + writeBytes(1) + "; " + describeError(conn.Close())
	}
}

func main() {
	if os.Getenv("PORT") == "" {
		handle := func(conn *splice.Conn[struct{}]) { serveClient(conn) }
		if err := (splice.ConnServer[struct{}]{Split: bufio.ScanLines, Handle: handle}).Serve(); err != nil {
			log.Fatal(err)
		}
		return
	}
	listener, err := net.Listen("tcp", "127.0.0.1:"+os.Getenv("PORT"))
	for err == nil {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			go serveClient(conn)
		}
	}
	log.Fatal(err)
}
