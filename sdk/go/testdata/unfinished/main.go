// A server whose commands each leave work unfinished. Its first argument selects a variant.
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

type ledger struct{ Balances [2]int }

// lockingLedger has a marshaler that needs mutex.
type lockingLedger struct{ *ledger }

func (l *lockingLedger) MarshalBinary() ([]byte, error) {
	mutex.Lock()
	defer mutex.Unlock()
	return []byte{100}, nil
}

func (l *lockingLedger) UnmarshalBinary([]byte) error { return nil }

type client struct {
	conn    net.Conn
	replies chan string
}

var (
	mutex      sync.Mutex
	accounts   = ledger{[2]int{100, 0}}
	firstRound sync.WaitGroup
	loaded     = make(chan struct{})
)

//go:noinline
func (c *client) flushReplies(interval time.Duration) {
	for range time.Tick(interval) {
		for len(c.replies) > 0 {
			fmt.Fprintln(c.conn, <-c.replies)
		}
	}
}

//go:noinline
func scheduleRound(delay time.Duration, conn net.Conn) {
	time.AfterFunc(delay, func() {
		if conn != nil {
			conn.Close()
		}
		firstRound.Done()
	})
}

func repeatReport() { time.AfterFunc(20*time.Millisecond, repeatReport) }

func transferAmount(duration time.Duration) {
	mutex.Lock()
	defer mutex.Unlock()
	accounts.Balances[0] -= 10
	time.Sleep(duration)
	accounts.Balances[1] += 10
}

func serveClient(conn *splice.Conn[int]) {
	idleTimer := time.AfterFunc(time.Hour, func() { conn.Close() })
	defer idleTimer.Stop()
	slow, fast := &client{conn, make(chan string, 9)}, &client{conn, make(chan string, 9)}
	go slow.flushReplies(time.Hour)
	go fast.flushReplies(100 * time.Millisecond)
	batch := make(chan string, 9)
	go func() {
		for time.Sleep(time.Hour); len(batch) > 0; {
			fmt.Fprintln(conn, <-batch)
		}
	}()
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		switch lines.Text() {
		case "slow reply":
			slow.replies <- "reply"
		case "fast reply":
			fast.replies <- "reply"
			continue
		case "batch":
			batch <- "reply"
		case "own round":
			firstRound.Wait()
			scheduleRound(time.Hour, conn)
		case "shared round":
			firstRound.Wait()
			scheduleRound(time.Hour, nil)
		case "wait for the startup":
			<-loaded
		case "hang":
			fmt.Fprintln(conn, "started")
			time.Sleep(time.Hour)
		case "hang in transfer":
			fmt.Fprintln(conn, "started")
			transferAmount(time.Hour)
		case "repeat transfers":
			for fmt.Fprintln(conn, "started"); ; time.Sleep(10 * time.Millisecond) {
				transferAmount(10 * time.Millisecond)
			}
		case "total":
			mutex.Lock()
			fmt.Fprintln(conn, accounts.Balances[0]+accounts.Balances[1])
			mutex.Unlock()
			continue
		}
		fmt.Fprintln(conn, "started")
	}
}

func main() {
	server := splice.ConnServer[int]{Split: bufio.ScanLines, Handle: serveClient, State: &accounts}
	switch os.Args[1] {
	case "activated":
		server.HandleActivate = func(_ *splice.Context, info splice.InstanceInfo) error {
			if info.Activation == "fresh" {
				firstRound.Add(1)
				scheduleRound(300*time.Millisecond, nil)
			}
			return nil
		}
	case "periodic":
		server.HandleActivate = func(*splice.Context, splice.InstanceInfo) error { repeatReport(); return nil }
	case "loading":
		go func() {
			time.Sleep(time.Second)
			close(loaded)
		}()
	case "marshaler":
		server.State = &lockingLedger{}
	}
	if err := server.Serve(); err != nil {
		log.Fatal(err)
	}
}
