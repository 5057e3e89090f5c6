package splice_test

import (
	"bytes"
	"testing"
	"time"

	"splice"
	"splice/internal/frame"
)

// startAuthenticator refuses each connection after a wait, and records HandleOpen.
func startAuthenticator(t *testing.T) *recorder {
	return startRecorder(t, func(r *recorder) {
		r.HandleOpen = func(splice.StreamID, splice.StreamInfo) error { return r.recordCall("open") }
		r.HandleConnectionOpen = func(connection splice.ConnectionID, _ splice.ConnectionInfo) error {
			r.context.Await(func() { time.Sleep(20 * time.Millisecond) })
			return r.context.CloseConnection(connection, 1)
		}
		r.HandleFreeze = func() error {
			r.context.Await(func() { time.Sleep(50 * time.Millisecond) })
			return nil
		}
	})
}

func (r *recorder) sendSnapshotEvents(snapshot []byte) {
	events := bytes.NewReader(snapshot[:len(snapshot)-8])
	for event, err := frame.Read(events); err == nil; event, err = frame.Read(events) {
		r.sendEvent(event.Type, event.ID, string(event.Payload))
	}
}

func TestRefusedConnectionRunsNoStreamHandlerAfterAMove(t *testing.T) {
	for _, freezeIndex := range []int{0, 1, 2, 4, 0, 0, 0, 0, 0, 0, 0, 0} {
		source, target := startAuthenticator(t), startAuthenticator(t)
		source.sendEvent(frame.Prepare, 1, "")
		var batch []byte
		for index, event := range []frame.Frame{
			{Type: frame.ConnectionOpen, ID: 1, Payload: []byte("{}")},
			{Type: frame.Open, ID: 2, Payload: []byte(`{"connection":1}`)},
			{Type: frame.Data, ID: 2, Payload: []byte("command")},
			{Type: frame.Datagram, ID: 1, Payload: []byte("command")},
			{Type: frame.Ping},
		} {
			if index == freezeIndex {
				batch = frame.Append(batch, frame.Freeze, 0)
			}
			batch = frame.Append(batch, event.Type, event.ID, event.Payload)
		}
		source.socket.Write(batch)
		target.sendSnapshotEvents(<-source.snapshot)
		target.sendEvent(frame.Close, 2, "{}")
		target.sendEvent(frame.ConnectionClose, 1, "{}")
		target.expectCalls(t, "end")
		if len(source.calls) > 0 {
			t.Fatalf("the source has called the handler %s", <-source.calls)
		}
	}
}

func TestInputOfAMovedStreamEndsWithItsConnection(t *testing.T) {
	r := startRecorder(t, func(r *recorder) {
		r.HandleData = func(splice.StreamID, []byte) error {
			r.recordCall("data")
			return r.context.CloseConnection(1, 1)
		}
	})
	r.sendEvent(frame.StreamConnection, 2, string(frame.EncodeUint64(1)))
	r.sendEvent(frame.Data, 2, "wrong password")
	r.sendEvent(frame.Data, 2, "command")
	r.sendEvent(frame.Close, 2, "{}")
	r.expectCalls(t, "data close")
}

// startForcedQuiesce returns once Quiesce is sent behind a handler that waits for HandleFreeze.
func startForcedQuiesce(t *testing.T, finishHandler func(*recorder) error) *recorder {
	tick := make(chan bool)
	r := startRecorder(t, func(r *recorder) {
		r.HandleData = func(splice.StreamID, []byte) error {
			r.context.Await(func() { <-tick })
			return finishHandler(r)
		}
		r.HandleFreeze = func() error {
			r.context.Await(func() {
				r.sendEvent(frame.Timer, 7, "")
				r.sendEvent(frame.Ping, 0, "")
			})
			close(tick)
			return r.recordCall("freeze")
		}
	})
	r.sendEvent(frame.Prepare, 1, "")
	r.sendEvent(frame.Drain, 1, "")
	r.sendEvent(frame.Data, 2, "wait")
	r.sendEvent(frame.Quiesce, 2, "")
	return r
}

func TestForcedQuiesceCallsHandleFreezeBeforeItWaitsForHandlers(t *testing.T) {
	r := startForcedQuiesce(t, func(r *recorder) error { return r.recordCall("return") })
	r.expectCalls(t, "freeze return")
	r.sendEvent(frame.Freeze, 0, "")
	if snapshot := <-r.snapshot; len(snapshot) == 8 {
		t.Fatal("the snapshot lacks the withheld timer")
	}
}

func TestWithheldTimerCanBeCancelled(t *testing.T) {
	r := startForcedQuiesce(t, func(r *recorder) error { return r.context.CancelTimer(7) })
	r.sendEvent(frame.Freeze, 0, "")
	if snapshot := <-r.snapshot; len(snapshot) != 8 {
		t.Fatalf("the snapshot has events: %q", snapshot)
	}
}

func TestForcedQuiesceDoesNotWaitForAHandlerThatNeedsInput(t *testing.T) {
	nextTurn := make(chan bool)
	r := startRecorder(t, func(r *recorder) {
		r.HandleData = func(splice.StreamID, []byte) error {
			close(nextTurn)
			turn := make(chan bool)
			nextTurn = turn
			r.context.Await(func() { <-turn })
			return nil
		}
	})
	r.sendEvent(frame.Version, 4, `{"blocking_age_ms": 3600000, "input_stall_ms": 10}`)
	r.sendEvent(frame.Prepare, 1, "")
	r.sendEvent(frame.Data, 1, "turn")
	r.sendEvent(frame.Quiesce, 1, "")
	r.sendEvent(frame.Data, 2, "turn")
	r.sendEvent(frame.Freeze, 2, "")
	select {
	case <-r.snapshot:
	case <-time.After(20 * time.Second):
		t.Fatal("expected a snapshot")
	}
}
