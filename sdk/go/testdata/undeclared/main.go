// A server that declares almost nothing. Each request names a kind of state, and the reply counts
// those requests in that state.
package main

import (
	"bufio"
	"container/list"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"splice"
)

type Role struct {
	Name     string
	LoadTime time.Time
}

type room struct{ mutex sync.Mutex }

var (
	balances     = []int{100, 0}
	scores       sync.Map
	settings     = map[string]any{"level": 0}
	tickets      = make(chan struct{}, 9)
	workers      = make(chan int, 9)
	roles        = map[int]*Role{}
	rooms        = list.New()
	session      sync.Mutex
	release      = make(chan struct{})
	requestCount int
	roundTimer   *time.Timer
	roundCount   int
)

func serveClient(conn *splice.Conn[*Role]) {
	if session.TryLock() {
		defer session.Unlock()
	}
	lineCount, stopCount, roleCount := 0, 0, 0
	loginTimer := time.AfterFunc(time.Hour, func() { conn.Close() })
	mutex := &rooms.Back().Prev().Value.(*room).mutex
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		var reply any
		switch lines.Text() {
		case "local":
			lineCount++
			reply = lineCount
		case "file":
			if requestCount++; requestCount == 1 {
				os.Mkdir("uploads", 0o700)
			}
			os.WriteFile(fmt.Sprint("uploads/", requestCount), nil, 0o600)
			files, _ := os.ReadDir("uploads")
			reply = len(files)
		case "sync-map":
			reply, _ = scores.LoadOrStore("ann", 1)
			scores.Store("ann", reply.(int)+1)
		case "interface":
			settings["level"] = settings["level"].(int) + 1
			reply = settings["level"]
		case "tokens":
			tickets <- struct{}{}
			reply = len(tickets)
		case "worker-pool":
			worker := <-workers
			workers <- worker
			reply = worker
		case "pointer":
			if roleCount++; conn.State != roles[0] {
				conn.State, roleCount = roles[0], 1
			}
			reply = roleCount
		case "stopped-timer":
			if stopCount++; loginTimer.Stop() {
				stopCount = 1
			}
			reply = stopCount
		case "activated-timer":
			if roundTimer.Reset(time.Hour) {
				roundCount++
			}
			reply = roundCount
		case "transfer":
			mutex.Lock()
			balances[0] -= 10
			fmt.Fprintln(conn, "started")
			<-release
			balances[1] += 10
			mutex.Unlock()
			reply = "ended"
		case "total":
			close(release)
			mutex.Lock()
			reply = balances[0] + balances[1]
			mutex.Unlock()
		}
		fmt.Fprintln(conn, reply)
	}
}

func loadTables(_ *splice.Context, info splice.InstanceInfo) error {
	for index := 0; index < 1000; index++ {
		roles[index] = &Role{"admin", time.Now()}
		rooms.PushBack(&room{})
	}
	for worker := 1; worker <= cap(workers); worker++ {
		workers <- worker
	}
	if info.Activation == "fresh" {
		roundTimer = time.AfterFunc(time.Hour, func() {})
	}
	return nil
}

func main() {
	server := splice.ConnServer[*Role]{Split: bufio.ScanLines, Handle: serveClient, HandleActivate: loadTables}
	server.State, server.LocalVariables = &balances, []string{"rooms"}
	if err := server.Serve(); err != nil {
		log.Fatal(err)
	}
}
