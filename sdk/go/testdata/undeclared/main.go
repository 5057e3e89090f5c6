// A server whose commands each leave something outside its declared state.
package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"splice"
)

type lobby struct{ queue chan int }

type product struct {
	name       string
	stockCount int
}

type store interface{ addLine(string) }

type memoryStore struct {
	mutex sync.Mutex
	lines []string
}

func (s *memoryStore) addLine(line string) { s.lines = append(s.lines, line) }

type (
	waitingStage struct{}
	playingStage struct{}
)

var (
	lineStore     store = &memoryStore{}
	stage         any   = waitingStage{}
	servedCount   any   = 0
	mutex         sync.Mutex
	products      = make([]product, 200_000)
	messagesTotal atomic.Int64
	acceptedCount int
	onlineCount   int
	nextID        int
	isConnected   int32
	descriptor    int
	queryCount    int
	database      net.Conn
	roomCache     = map[string]string{}
	lookupCache   = map[string]string{}
	balances      = map[string]int{"ann": 0, "bob": 0}
	ranking       = []*product{{name: "first"}, {name: "second"}}
	topics        = map[string]map[net.Conn]bool{}
	host          string
	waitingNames  = make(chan string, 2)
	turns         = make(chan string, 2)
	started       = make(chan struct{})
	tokens        = make(chan struct{}, 2)
	freeBuffers   = make(chan *bufio.Writer, 2)
	lobbies       = []lobby{{make(chan int, 1)}}
	ticks         = time.Tick(time.Millisecond)
	getPhase      = func() string { return "lobby" }
	service       *splice.Context
)

func sendReminder(conn net.Conn) {
	time.Sleep(time.Hour)
	fmt.Fprintln(conn, "reminder")
}

//go:noinline
func scheduleTimeout(conn net.Conn) {
	time.AfterFunc(time.Hour, func() { conn.Close() })
}

//go:noinline
func scheduleCall(delay time.Duration, function func()) {
	time.AfterFunc(delay, func() { function() })
}

func sendHeartbeats(conn net.Conn) {
	for range time.Tick(time.Hour) {
		fmt.Fprintln(conn, "heartbeat")
	}
}

// relayFeed reads a pipe, which stands for a broker's socket.
func relayFeed(feed *os.File, viewers chan net.Conn) {
	for lines := bufio.NewScanner(feed); lines.Scan(); {
		time.Sleep(50 * time.Millisecond)
		fmt.Fprintln(<-viewers, lines.Text())
	}
}

type archive struct{ lines []string }

func (a *archive) serveClient(conn *splice.Conn[struct{}]) {
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		a.lines = append(a.lines, lines.Text())
	}
}

func main() {
	feed, publisher, _ := os.Pipe()
	viewers := make(chan net.Conn, 1)
	go relayFeed(feed, viewers)
	turns <- "ann"
	turns <- "bob"
	activationTimerEnd := make(chan struct{})
	var notes []string
	addNote := func(note string) { notes = append(notes, note) }
	server := splice.ConnServer[struct{}]{Split: bufio.ScanLines, LocalVariables: os.Args[2:]}
	server.Handle = func(conn *splice.Conn[struct{}]) {
		mutex.Lock()
		if onlineCount, acceptedCount = onlineCount+1, acceptedCount+1; os.Args[1] == "numbered" {
			nextID++
		}
		mutex.Unlock()
		go sendHeartbeats(conn)
		idleTimer := time.AfterFunc(time.Hour, func() { conn.Close() })
		defer idleTimer.Stop()
		for lines := bufio.NewScanner(conn); lines.Scan(); {
			mutex.Lock()
			switch lines.Text() {
			case "look up":
				lookupCache["name"] = "cached"
			case "deposit":
				balances["ann"]++
			case "rank":
				ranking[0], ranking[1] = ranking[1], ranking[0]
			case "remind and leave":
				go sendReminder(conn)
				conn.Close()
			case "sell":
				products[len(products)-1].stockCount--
			case "queue":
				waitingNames <- "ann"
			case "queue in lobby":
				lobbies[0].queue <- 1
			case "queue and take":
				waitingNames <- "ann"
				<-waitingNames
				<-ticks
			case "take a token":
				tokens <- struct{}{}
			case "release a buffer":
				freeBuffers <- bufio.NewWriter(nil)
			case "pass":
				turns <- <-turns
			case "start":
				close(started)
			case "play":
				if getPhase() == "lobby" {
					getPhase = func() string { return "play" }
				}
			case "round":
				<-activationTimerEnd
				scheduleCall(time.Hour, func() { conn.Close() })
			case "store":
				lineStore.addLine("line")
			case "next stage":
				stage = playingStage{}
			case "count in an interface":
				servedCount = servedCount.(int) + 1
			case "connect":
				isConnected = 1
			case "open":
				descriptor = int(feed.Fd())
			case "query":
				if queryCount++; queryCount == 1 {
					database, _ = net.Pipe()
				}
			case "edit":
				roomCache["lobby"] = "unsaved"
			case "note":
				addNote("note")
			case "subscribe":
				topics["news"] = map[net.Conn]bool{conn: true}
			case "subscribe among many":
				for index := 0; index < 3000; index++ {
					topics[fmt.Sprint(index)] = nil
				}
				topics["news"] = map[net.Conn]bool{conn: true}
			case "remind":
				go sendReminder(conn)
			case "timeout":
				scheduleTimeout(conn)
			case "view":
				viewers <- conn
				fmt.Fprintln(publisher, "news")
			}
			fmt.Fprintln(conn, messagesTotal.Add(1), acceptedCount, onlineCount, host)
			mutex.Unlock()
		}
		mutex.Lock()
		defer mutex.Unlock()
		onlineCount--
	}
	switch os.Args[1] {
	case "method":
		server.Handle = new(archive).serveClient
	case "activated":
		server.HandleActivate = func(context *splice.Context, info splice.InstanceInfo) error {
			host, service = info.Host, context
			scheduleTimeout(nil)
			scheduleCall(time.Hour, func() {})
			return nil
		}
	case "expired":
		server.HandleActivate = func(*splice.Context, splice.InstanceInfo) error {
			scheduleCall(200*time.Millisecond, func() { close(activationTimerEnd) })
			return nil
		}
	}
	if err := server.Serve(); err != nil {
		log.Fatal(err)
	}
}
