// Usage: transfers REVISION. A reply has REVISION, the declared counts of the service and of the
// connection, and a local count. Revision "undeclared" does not opt in to rollouts, and revision
// "broken" fails on each recovered connection.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"splice"
)

var (
	mutex   sync.Mutex
	total   int
	context *splice.Context
	release = make(chan struct{})
)

func serveClient(conn *splice.Conn[int]) {
	if conn.IsRecovered && os.Args[1] == "broken" {
		panic("the revision is broken")
	}
	localCount := 0
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		mutex.Lock()
		total++
		reply := fmt.Sprintln(os.Args[1], total, conn.State+1, localCount+1)
		mutex.Unlock()
		switch lines.Text() {
		case "hang":
			<-release
		case "release":
			close(release)
		case "finish":
			context.Call(func() error {
				context.Send(1, splice.Text(strings.Repeat("x", 8<<20)+"\n"))
				context.FinishService()
				os.Exit(0)
				return nil
			})
		case "slow":
			time.Sleep(1500 * time.Millisecond)
		}
		conn.State++
		localCount++
		fmt.Fprint(conn, reply)
	}
}

func main() {
	server := splice.ConnServer[int]{Split: bufio.ScanLines, Handle: serveClient, State: &total}
	server.AllowsRollouts = os.Args[1] != "undeclared"
	server.HandleActivate = func(activeContext *splice.Context, _ splice.InstanceInfo) error {
		context = activeContext
		return nil
	}
	if err := server.Serve(); err != nil {
		log.Fatal(err)
	}
}
