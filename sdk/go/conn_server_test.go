package splice_test

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"splice"
	"splice/splicetest"
)

func startLineServer(t *testing.T, handle func(conn *splice.Conn[int], remainingCount *int)) *splicetest.Tester {
	return splicetest.Start(t, func(context *splice.Context) (splice.Service, error) {
		state := struct{ RemainingCount int }{RemainingCount: 2}
		return splice.ConnServer[int]{
			Handle:         func(conn *splice.Conn[int]) { handle(conn, &state.RemainingCount) },
			Split:          bufio.ScanLines,
			State:          &state,
			AllowsRollouts: true,
		}.CreateService(context)
	})
}

func echoLines(conn *splice.Conn[int], remainingCount *int) {
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		if lines.Text() == "panic" {
			panic("requested")
		}
		time.Sleep(time.Millisecond)
		conn.State++
		*remainingCount--
		fmt.Fprintln(conn, conn.State, *remainingCount, lines.Text())
	}
}

func TestMoveMayFallOnAnyByte(t *testing.T) {
	tester := startLineServer(t, echoLines)
	client := tester.OpenStream(nil)
	for _, piece := range []string{"a", "b\nc", "\n", "d\ne\n"} {
		tester.SendData(client, []byte(piece))
	}
	if actual := strings.Join(client.TakeMessages(), ""); actual != "1 1 ab\n2 0 c\n3 -1 d\n4 -2 e\n" {
		t.Fatal(actual)
	}
}

func TestPanicOrOversizedRequestResetsOnlyItsStream(t *testing.T) {
	tester := startLineServer(t, echoLines)
	other := tester.OpenStream(nil)
	for _, input := range []string{"panic\n", strings.Repeat("a", 1<<20+1)} {
		client := tester.OpenStream(nil)
		if tester.SendData(client, []byte(input)); !client.IsClosed || other.IsClosed {
			t.Fatalf("after %.10q, the closes are %v and %v", input, client.IsClosed, other.IsClosed)
		}
	}
}

func TestReadDeadlineExpires(t *testing.T) {
	tester := startLineServer(t, func(conn *splice.Conn[int], _ *int) {
		conn.SetReadDeadline(time.Now())
		_, err := conn.Read(make([]byte, 1))
		fmt.Fprint(conn, errors.Is(err, os.ErrDeadlineExceeded), conn.RemoteAddr())
	})
	if actual := fmt.Sprint(tester.OpenStream(nil).TakeMessages()); actual != "[true 192.0.2.1:50000]" {
		t.Fatal(actual)
	}
}

func TestHandlersRestartInTheOrderOfTheirOpens(t *testing.T) {
	tester := splicetest.Start(t, func(context *splice.Context) (splice.Service, error) {
		var mutex sync.Mutex
		seats := ""
		return splice.ConnServer[string]{AllowsRollouts: true, Split: bufio.ScanLines, Handle: func(conn *splice.Conn[string]) {
			lines := bufio.NewScanner(conn)
			if conn.State == "" && lines.Scan() {
				conn.State = lines.Text()
			}
			mutex.Lock()
			seats += conn.State
			mutex.Unlock()
			for lines.Scan() {
				mutex.Lock()
				fmt.Fprint(conn, seats)
				mutex.Unlock()
			}
		}}.CreateService(context)
	})
	var client *splicetest.Client
	for _, name := range "dbface" {
		client = tester.OpenStream(nil)
		tester.SendData(client, []byte{byte(name), '\n'})
	}
	tester.SendData(client, []byte("\n"))
	if actual := fmt.Sprint(client.TakeMessages()); actual != "[dbface]" {
		t.Fatal(actual)
	}
}

func TestRolloutWaitsForTheHoldOfAnotherGoroutine(t *testing.T) {
	tester := startLineServer(t, func(conn *splice.Conn[int], _ *int) {
		for lines := bufio.NewScanner(conn); lines.Scan(); {
			go func(line string, release func()) {
				defer release()
				time.Sleep(20 * time.Millisecond)
				fmt.Fprint(conn, line)
			}(lines.Text(), conn.Hold())
		}
	})
	client := tester.OpenStream(nil)
	tester.SendData(client, []byte("a\n"))
	if actual := fmt.Sprint(client.TakeMessages()); actual != "[a]" {
		t.Fatal(actual)
	}
}

func TestFreezeHookMayLockTheMutexOfARunningHandler(t *testing.T) {
	tester := splicetest.Start(t, func(context *splice.Context) (splice.Service, error) {
		var mutex sync.Mutex
		return splice.ConnServer[int]{
			AllowsRollouts: true,
			Split:          bufio.ScanLines,
			HandleFreeze:   func() error { mutex.Lock(); return nil },
			HandleAbort:    func() error { mutex.Unlock(); return nil },
			Handle: func(conn *splice.Conn[int]) {
				for lines := bufio.NewScanner(conn); lines.Scan(); {
					mutex.Lock()
					time.Sleep(5 * time.Millisecond)
					fmt.Fprint(conn, lines.Text())
					mutex.Unlock()
				}
			},
		}.CreateService(context)
	})
	client, line := tester.OpenStream(nil), strings.Repeat("a", 4000)+"\n"
	tester.SendData(client, []byte(strings.Repeat(line, 8)))
	if count := len(client.TakeMessages()); count != 8 {
		t.Fatalf("%d replies", count)
	}
}

// failureRecorder ends the test kit's goroutine at its first failure.
type failureRecorder struct {
	*testing.T
	failures chan string
}

func (r failureRecorder) Fatalf(format string, arguments ...any) {
	r.failures <- fmt.Sprintf(format, arguments...)
	runtime.Goexit()
}

func TestKitShowsWhatARolloutWouldResetOrRefuse(t *testing.T) {
	for revision, expected := range map[string]string{
		"first":      `"first 2 2 1\n"`,
		"undeclared": "add AllowsRollouts: true",
		"broken":     "ends if it restarts",
	} {
		recorder := failureRecorder{t, make(chan string, 1)}
		go func() {
			tester := splicetest.StartProgram(recorder, "./testdata/transfers", revision)
			client := tester.OpenStream(nil)
			tester.SendData(client, []byte("a\n"))
			tester.SendData(client, []byte("b\n"))
			recorder.failures <- "no failure"
		}()
		if failure := <-recorder.failures; !strings.Contains(failure, expected) {
			t.Errorf("revision %s: %s", revision, failure)
		}
	}
}

func TestUnexportedStateIsRefused(t *testing.T) {
	state := map[string]struct{ Name, password string }{}
	server := splice.ConnServer[int]{Handle: func(*splice.Conn[int]) {}, Split: bufio.ScanLines, State: &state}
	if _, err := server.CreateService(nil); !strings.Contains(fmt.Sprint(err), "field password") {
		t.Fatal(err)
	}
}

func TestReadReturnsAfterAnOversizedRequest(t *testing.T) {
	tester := startLineServer(t, func(conn *splice.Conn[int], remainingCount *int) {
		if !conn.IsRecovered {
			fmt.Fprint(conn, *remainingCount)
		}
		conn.Read(make([]byte, 1))
		*remainingCount--
	})
	tester.SendData(tester.OpenStream(nil), make([]byte, 1<<20+1))
	if actual := fmt.Sprint(tester.OpenStream(nil).TakeMessages()); actual != "[1]" {
		t.Fatal(actual)
	}
}

func TestHooksAndCallsUseTheMethodsOfConns(t *testing.T) {
	const largeLength = 3 << 20
	var isLarge atomic.Bool
	tester := splicetest.StartWithoutComparison(t, func(context *splice.Context) (splice.Service, error) {
		var mutex sync.Mutex
		var conns []*splice.Conn[int]
		var hookContext *splice.Context
		broadcast := func(text string) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, conn := range conns {
				conn.SetWriteDeadline(time.Time{})
				fmt.Fprint(conn, text)
			}
			return nil
		}
		return splice.ConnServer[int]{
			AllowsRollouts: true,
			Split:          bufio.ScanLines,
			Handle: func(conn *splice.Conn[int]) {
				mutex.Lock()
				conns = append(conns, conn)
				mutex.Unlock()
				for lines := bufio.NewScanner(conn); lines.Scan(); {
					hookContext.Call(func() error {
						hookContext.Await(func() { broadcast("await,") })
						hookContext.GetInstanceInfo()
						return broadcast("call,")
					})
				}
			},
			HandleActivate: func(context *splice.Context, _ splice.InstanceInfo) error {
				hookContext = context
				if isLarge.CompareAndSwap(true, false) {
					broadcast(strings.Repeat("#", largeLength))
				}
				// As with a hub, another goroutine writes.
				result := make(chan error)
				go func() { result <- broadcast("activate,") }()
				return <-result
			},
			HandleFreeze: func() error { return broadcast("freeze,") },
		}.CreateService(context)
	})
	client := tester.OpenStream(nil)
	isLarge.Store(true)
	tester.SendData(client, []byte("\n"))
	output := strings.Join(client.TakeMessages(), "")
	if count := strings.Count(output, "#"); count != largeLength {
		t.Fatalf("the client got %d bytes of the large write, expected %d", count, largeLength)
	}
	if output = strings.ReplaceAll(output, "#", ""); !strings.Contains(output, "await,call,freeze,activate,") {
		t.Fatal(output)
	}
}
