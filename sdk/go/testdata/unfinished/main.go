// A server whose commands each leave work unfinished. Its first argument selects a variant.
package main

import (
	"bufio"
	"bytes"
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

func repeatHourly() { time.AfterFunc(time.Hour, repeatHourly) }

func transferAmount(duration time.Duration) {
	mutex.Lock()
	defer mutex.Unlock()
	accounts.Balances[0] -= 10
	time.Sleep(duration)
	accounts.Balances[1] += 10
}

// encodedLedger has its own mutex, which its marshaler locks unless skipsMutex is set.
type encodedLedger struct{ sync.Mutex }

func (l *encodedLedger) GobEncode() ([]byte, error) {
	if !skipsMutex {
		l.Lock()
		defer l.Unlock()
	}
	return []byte{100}, nil
}

func (l *encodedLedger) GobDecode([]byte) error { return nil }

type hub struct {
	members map[*member]bool
	buffers chan *bytes.Buffer
}

type member struct {
	hub  *hub
	conn *splice.Conn[int]
}

var (
	lobby         = &hub{map[*member]bool{}, make(chan *bytes.Buffer, 8)}
	encoded       = &encodedLedger{}
	skipsMutex    = os.Args[1] == "state-mutex"
	keyedMutexes  = map[[2]int]*sync.Mutex{{1, 2}: {}}
	storedMutexes sync.Map
	condition     = sync.NewCond(&sync.Mutex{})
	// Only interfaces lead to these mutexes.
	lockers = map[string]sync.Locker{
		"interface": &guard{}, "direct-value": directGuard{&sync.Mutex{}}, "boxed-value": boxedGuard{1, &sync.Mutex{}},
	}
	guardedCondition = sync.NewCond(&guard{})
)

// world has a table that exhausts the search before it reaches guard.
var world struct {
	sessions sync.Map
	guard    *guard
}

type guard struct{ sync.Mutex }

// Each of these is below the limit of the search, and their sum is above it.
var firstGuards, secondGuards []*guard

type directGuard struct{ *sync.Mutex }

type boxedGuard struct {
	id int
	*sync.Mutex
}

// ledgerState points to an encodedLedger that a variable reaches too.
type ledgerState struct{ Ledger *encodedLedger }

func selectMutex(variant string) sync.Locker {
	stored, _ := storedMutexes.LoadOrStore("a", &sync.Mutex{})
	storedGuard, _ := storedMutexes.LoadOrStore("b", &guard{})
	if lockers[variant] != nil {
		return lockers[variant]
	}
	return map[string]sync.Locker{
		"sync-map-struct": storedGuard.(*guard), "condition-struct": guardedCondition.L,
		"state-mutex": encoded, "array-key": keyedMutexes[[2]int{1, 2}], "sync-map": stored.(*sync.Mutex), "condition": condition.L,
		"large-table": world.guard, "two-tables": &guard{},
	}[variant]
}

//go:noinline
func (h *hub) sendPings(conn net.Conn) {
	for range time.Tick(time.Hour) {
		buffer := <-h.buffers
		conn.Write(buffer.Bytes())
		h.buffers <- buffer
	}
}

func (h *hub) setMembership(it *member, isMember bool) {
	mutex.Lock()
	defer mutex.Unlock()
	if h.members[it] = true; !isMember {
		delete(h.members, it)
	}
}

//go:noinline
func (m *member) closeConnection() { m.conn.Close() }

// player has a queue with the type of a pool.
type player struct {
	conn    net.Conn
	replies chan *bytes.Buffer
}

var game struct{ host *player }

//go:noinline
func (p *player) flushBuffers() {
	for range time.Tick(time.Hour) {
		p.conn.Write((<-p.replies).Bytes())
	}
}

func serveClient(conn *splice.Conn[int]) {
	switch os.Args[1] {
	case "pool":
		go lobby.sendPings(conn)
	case "player":
		it := &player{conn, make(chan *bytes.Buffer, 9)}
		go it.flushBuffers()
		if mutex.Lock(); game.host == nil {
			game.host = it
		}
		mutex.Unlock()
	case "hub":
		it := &member{lobby, conn}
		lobby.setMembership(it, true)
		defer lobby.setMembership(it, false)
		defer time.AfterFunc(time.Hour, it.closeConnection).Stop()
	}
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
		case "queue a buffer":
			game.host.replies <- new(bytes.Buffer)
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
		case "hang with a mutex":
			selectMutex(os.Args[1]).Lock()
			fallthrough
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
			if os.Args[1] == "pool" {
				lobby.buffers <- new(bytes.Buffer)
			}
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
	case "due-timer":
		server.HandleActivate = func(_ *splice.Context, info splice.InstanceInfo) error {
			delay, fired := time.Hour, make(chan struct{})
			if info.Activation != "fresh" {
				delay = 0
				defer func() { <-fired }()
			}
			time.AfterFunc(delay, func() { close(fired) })
			return nil
		}
	case "periodic":
		server.HandleActivate = func(*splice.Context, splice.InstanceInfo) error { repeatReport(); return nil }
	case "asynchronous":
		server.HandleActivate = func(*splice.Context, splice.InstanceInfo) error { go repeatHourly(); return nil }
	case "pool":
		// The search of stacks follows only pointers into the heap.
		lobby = &hub{buffers: make(chan *bytes.Buffer, 8)}
	case "state-mutex", "locking-state":
		server.State = encoded
	case "large-table":
		world.guard = &guard{}
		for index := 0; index < 600_000; index++ {
			world.sessions.Store(index, index)
		}
	case "two-tables":
		for len(firstGuards) < 300_000 {
			firstGuards = append(firstGuards, &guard{})
		}
		secondGuards = firstGuards
	case "shared-ledger":
		ledger := &encodedLedger{}
		lockers["ledger"], server.State = ledger, &ledgerState{ledger}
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
