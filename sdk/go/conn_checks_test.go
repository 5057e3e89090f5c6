package splice_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"splice/splicetest"
)

// failureRecorder ends its goroutine at the first failure, as testing.T does.
type failureRecorder struct {
	*testing.T
	failure string
}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.failure = fmt.Sprintf(format, arguments...)
	runtime.Goexit()
}

func recordFailure(t *testing.T, run func(*failureRecorder)) string {
	recorder, done := &failureRecorder{T: t}, make(chan bool)
	go func() {
		defer close(done)
		run(recorder)
	}()
	<-done
	return recorder.failure
}

func TestPointersToConstantsMove(t *testing.T) {
	tester := splicetest.StartProgram(t, "./testdata/constants")
	client := tester.OpenStream(nil)
	tester.SendData(client, []byte("set\n"))
	tester.SendData(client, []byte("compare\n"))
	if actual := strings.Join(client.TakeMessages(), ""); strings.Count(actual, "true") != 20 {
		t.Fatal(actual)
	}
}

func TestPointerToAChangedVariableRefusesTheMove(t *testing.T) {
	failure := recordFailure(t, func(recorder *failureRecorder) {
		tester := splicetest.StartProgram(recorder, "./testdata/constants")
		tester.SendData(tester.OpenStream(nil), []byte("update\n"))
	})
	if !strings.Contains(failure, "points to `main.mutedRole`") {
		t.Fatal(failure)
	}
}

func TestLossRefusesTheMove(t *testing.T) {
	for _, row := range []struct{ arguments, command, expected string }{
		{"plain", "sell", "variable `main.products.stockCount` would be lost"},
		{"plain", "queue", "variable `main.waitingNames` would be lost"},
		{"plain", "queue in lobby", "variable `main.lobbies.queue` would be lost"},
		{"plain", "queue and take", ""},
		{"plain", "take a token", ""},
		{"plain", "release a buffer", ""},
		{"plain", "pass", "variable `main.turns` would be lost"},
		{"plain", "start", "variable `main.started` would be lost"},
		{"plain", "play", "variable `main.getPhase` would be lost"},
		{"expired activationTimerEnd", "round", ".scheduleCall."},
		{"plain", "store", "variable `main.lineStore.lines` would be lost"},
		{"plain lineStore", "store", ""},
		{"plain", "next stage", "variable `main.stage` would be lost"},
		{"plain", "count in an interface", "variable `main.servedCount` would be lost"},
		{"plain", "connect", "variable `main.isConnected` would be lost"},
		{"plain", "open", "variable `main.descriptor` would be lost"},
		{"plain", "query", "Count` would be lost"}, // No counter moves while `database` is nil.
		{"plain", "edit", "variable `main.roomCache` would be lost"},
		{"plain", "look up", "variable `main.lookupCache` would be lost"},
		{"plain", "deposit", "variable `main.balances` would be lost"},
		{"plain", "rank", "variable `main.ranking` would be lost"},
		{"activated", "remind", "goroutine `main.sendReminder` is unfinished"},
		{"activated", "timeout", ".scheduleTimeout."},
		{"plain", "remind and leave", "goroutine `main.sendReminder` is unfinished"},
		{"plain lookupCache", "look up", ""},
		{"plain", "note", "variable `notes` would be lost"},
		{"plain", "subscribe", "variable `main.topics` would be lost"},
		{"plain", "subscribe among many", "variable `main.topics` would be lost"},
		{"plain", "remind", "goroutine `main.sendReminder` is unfinished"},
		{"plain", "timeout", ".scheduleTimeout."},
		{"method", "line", "variable `a.lines` would be lost"},
		{"numbered", "line", "variable `main.nextID` would be lost"},
		{"plain notes", "note", ""},
		{"plain sendReminder", "remind", ""},
		{"plain scheduleTimeout", "timeout", ""},
	} {
		row := row
		t.Run(row.arguments+" "+row.command, func(t *testing.T) {
			t.Parallel()
			failure := recordFailure(t, func(recorder *failureRecorder) {
				tester := splicetest.StartProgram(recorder, "./testdata/undeclared", strings.Fields(row.arguments)...)
				tester.CloseStream(tester.OpenStream(nil))
				client := tester.OpenStream(nil)
				tester.SendData(client, []byte(row.command+"\n"))
				tester.MoveService()
			})
			if !strings.Contains(failure, row.expected) || row.expected == "" && failure != "" {
				t.Fatalf("expected %q, got %q", row.expected, failure)
			}
		})
	}
}

func TestCountersMove(t *testing.T) {
	tester := splicetest.StartProgram(t, "./testdata/undeclared", "activated")
	tester.CloseStream(tester.OpenStream(nil))
	client := tester.OpenStream(nil)
	tester.SendData(client, []byte("a\n"))
	tester.SendData(client, []byte("b\n"))
	if actual := strings.Join(client.TakeMessages(), ""); actual != "1 2 1 \n2 2 1 \n" {
		t.Fatal(actual)
	}
}

func TestMoveWaitsForTheGoroutinesOfHandlers(t *testing.T) {
	for _, mode := range []string{"reader", "writer", "heartbeat", "hub"} {
		mode := mode
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			tester := splicetest.StartProgram(t, "./testdata/goroutines", mode)
			client := tester.OpenStream(nil)
			tester.SendData(client, []byte("20ms\n"))
			tester.SendData(client, []byte("150ms\n"))
			if actual := strings.Join(client.TakeMessages(), ""); actual != "1\n2\n" || client.IsClosed {
				t.Fatalf("the replies are %q, and IsClosed is %v", actual, client.IsClosed)
			}
		})
	}
}
