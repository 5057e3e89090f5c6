package splice_test

import (
	"bufio"
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"splice"
	"splice/internal/frame"
)

// recorder is a service that reports the names of its handlers, and a sidecar for it.
type recorder struct {
	splice.Service
	context  *splice.Context
	socket   net.Conn
	calls    chan string
	snapshot chan []byte
}

func startRecorder(t *testing.T, configure func(*recorder)) *recorder {
	socket, serviceSocket := net.Pipe()
	t.Cleanup(func() { socket.Close() })
	r := &recorder{socket: socket, calls: make(chan string, 100), snapshot: make(chan []byte, 1)}
	go splice.ServeSocket(serviceSocket, func(context *splice.Context) (splice.Service, error) {
		r.context = context
		r.Service, _ = createEchoService(context)
		r.HandleData = func(splice.StreamID, []byte) error { return r.recordCall("data") }
		r.HandleDatagram = func(splice.ConnectionID, []byte) error { return r.recordCall("datagram") }
		r.HandleClose = func(splice.StreamID, splice.CloseReason) error { return r.recordCall("close") }
		r.HandleConnectionClose = func(splice.ConnectionID, splice.CloseReason) error { return r.recordCall("end") }
		configure(r)
		return r.Service, nil
	})
	go func() {
		input := bufio.NewReader(socket)
		for command, err := frame.Read(input); err == nil; command, err = frame.Read(input) {
			if command.Type == frame.Snapshot {
				r.snapshot <- command.Payload
			}
		}
	}()
	r.sendEvent(frame.Activate, 0, "{}")
	return r
}

func (r *recorder) recordCall(name string) error {
	r.calls <- name
	return nil
}

func (r *recorder) sendEvent(event frame.Type, id uint64, payload string) {
	r.socket.Write(frame.Append(nil, event, id, []byte(payload)))
}

func (r *recorder) sendRequest() {
	r.sendEvent(frame.HTTPRequest, 1, string(frame.JoinHTTPMessage([]byte("{}"), nil)))
}

func (r *recorder) expectCalls(t *testing.T, names string) {
	for _, expected := range strings.Fields(names) {
		select {
		case actual := <-r.calls:
			if actual != expected {
				t.Fatalf("expected %s, got %s", expected, actual)
			}
		case <-time.After(30 * time.Second):
			t.Fatalf("expected %s, got no call", expected)
		}
	}
}

func TestInputAfterACloseIsDiscarded(t *testing.T) {
	r := startRecorder(t, func(r *recorder) {
		r.HandleOpen = func(stream splice.StreamID, _ splice.StreamInfo) error { return r.context.Close(stream) }
	})
	r.sendEvent(frame.Open, 1, "{}")
	r.sendEvent(frame.Data, 1, "command")
	r.sendEvent(frame.Close, 1, "{}")
	r.expectCalls(t, "close")
}

func TestInputOfARefusedConnectionIsDiscarded(t *testing.T) {
	r := startRecorder(t, func(r *recorder) {
		r.HandleConnectionOpen = func(connection splice.ConnectionID, _ splice.ConnectionInfo) error {
			r.context.Await(func() { time.Sleep(20 * time.Millisecond) })
			return r.context.CloseConnection(connection, 1)
		}
		r.HandleOpen = func(splice.StreamID, splice.StreamInfo) error { return r.recordCall("open") }
	})
	r.sendEvent(frame.ConnectionOpen, 1, "{}")
	r.sendEvent(frame.Open, 2, `{"connection":1}`)
	r.sendEvent(frame.Data, 2, "command")
	r.sendEvent(frame.Datagram, 1, "command")
	r.sendEvent(frame.Close, 2, "{}")
	r.sendEvent(frame.ConnectionClose, 1, "{}")
	r.expectCalls(t, "end")
}

func TestConnectionCloseDoesNotWaitForTCPStreams(t *testing.T) {
	r := startRecorder(t, func(r *recorder) {
		r.HandleClose = func(splice.StreamID, splice.CloseReason) error {
			r.context.Await(func() { select {} })
			return nil
		}
	})
	r.sendEvent(frame.Open, 2, `{"connection":null}`)
	r.sendEvent(frame.Close, 2, "{}")
	r.sendEvent(frame.ConnectionClose, 1, "{}")
	r.expectCalls(t, "end")
}

// startLongPoll returns once a request waits for the message that handleTimer may send.
func startLongPoll(t *testing.T, handleTimer func(r *recorder, messages chan bool) error) *recorder {
	messages := make(chan bool, 1)
	r := startRecorder(t, func(r *recorder) {
		r.HandleTimer = func(uint64) error { return handleTimer(r, messages) }
		r.HandleHTTPRequest = func(stream splice.StreamID, _ splice.HTTPRequest, _ []byte) error {
			r.recordCall("wait")
			if r.context.WaitRestartable(stream, func(wait context.Context) {
				select {
				case <-messages:
				case <-wait.Done():
				}
			}) != nil {
				return r.recordCall("ended")
			}
			r.recordCall("message")
			r.context.Await(func() { time.Sleep(20 * time.Millisecond) })
			return r.recordCall("return")
		}
	})
	r.sendRequest()
	r.expectCalls(t, "wait")
	r.sendEvent(frame.Timer, 0, "")
	return r
}

func TestAnswerEndsARestartableWait(t *testing.T) {
	startLongPoll(t, func(r *recorder, messages chan bool) error {
		defer close(messages)
		return r.context.Respond(1, 204, nil)
	}).expectCalls(t, "ended")
}

func TestHandlersStayOrderedAfterARestartableWait(t *testing.T) {
	r := startLongPoll(t, func(_ *recorder, messages chan bool) error { close(messages); return nil })
	r.expectCalls(t, "message")
	r.sendEvent(frame.Close, 1, "{}")
	r.expectCalls(t, "return close")
}

func TestSnapshotRestartsNoWaitThatHasEnded(t *testing.T) {
	for count := 0; count < 20; count++ {
		r := startLongPoll(t, func(r *recorder, messages chan bool) error {
			r.context.Await(func() { time.Sleep(20 * time.Millisecond) })
			messages <- true
			return nil
		})
		r.sendEvent(frame.Freeze, 0, "")
		if snapshot := <-r.snapshot; len(snapshot) != 8 {
			t.Fatalf("the snapshot has events: %q", snapshot)
		}
	}
}

func TestWriteFailsOnceTheClientHasStoppedReading(t *testing.T) {
	r := startRecorder(t, func(r *recorder) {
		r.Service, _ = splice.ConnServer[int]{Split: bufio.ScanLines, Handle: func(conn *splice.Conn[int]) {
			conn.Read(make([]byte, 1))
			if _, err := conn.Write([]byte("reply")); err != nil {
				r.recordCall("failed")
			}
			r.recordCall("returned")
		}}.CreateService(r.context)
	})
	r.sendEvent(frame.Open, 1, "{}")
	r.sendEvent(frame.Writable, 1, "\x01")
	r.sendEvent(frame.Data, 1, "\n")
	r.expectCalls(t, "failed")
}
