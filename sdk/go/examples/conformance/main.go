// The service that sdk/conformance/README.md specifies.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"splice"
)

const (
	reportStream = 1
	failingID    = 13
	slowID       = 50
	slowDelay    = 50 * time.Millisecond
)

type service struct {
	*splice.Context
	state               []byte
	parts               map[uint64][]byte
	blockedHook         string
	reportsHooks        bool
	snapshotInstruction json.RawMessage
	// continuation is closed, and replaced, by the instruction "continue".
	continuation chan struct{}
}

func main() {
	if err := splice.Serve(createService); err != nil {
		log.Fatal(err)
	}
}

func createService(context *splice.Context) (splice.Service, error) {
	s := &service{Context: context, parts: map[uint64][]byte{}, continuation: make(chan struct{})}
	handlers := splice.Service{
		Snapshot:              s.takeSnapshot,
		Restore:               func(state []byte) error { s.state = state; return s.transferValue(state) },
		ListParts:             s.listParts,
		SnapshotPart:          s.snapshotPart,
		RestorePart:           s.restorePart,
		HandleActivate:        s.handleActivate,
		HandleMessage:         s.handleMessage,
		HandleDatagram:        s.handleDatagram,
		HandleStreamOpened:    s.handleStreamOpened,
		HandleOpen:            createReporter[splice.StreamID, splice.StreamInfo](s, "open"),
		HandleData:            createReporter[splice.StreamID, []byte](s, "data"),
		HandlePing:            createReporter[splice.StreamID, []byte](s, "ping"),
		HandlePong:            createReporter[splice.StreamID, []byte](s, "pong"),
		IsDrained:             func() bool { return string(s.state) != "undrained" },
		HandleDrain:           func() error { return s.reportHook("drain") },
		HandleFreeze:          func() error { return s.reportHook("freeze") },
		HandleAbort:           func() error { return s.reportHook("abort") },
		HandleClose:           createReporter[splice.StreamID, splice.CloseReason](s, "close"),
		HandleStatus:          createReporter[splice.StreamID, splice.StreamStatus](s, "status"),
		HandleConnectionOpen:  createReporter[splice.ConnectionID, splice.ConnectionInfo](s, "connection_open"),
		HandleConnectionClose: createReporter[splice.ConnectionID, splice.CloseReason](s, "connection_close"),
		HandleWritable:        func(id splice.StreamID) error { return s.reportEvent("writable", uint64(id)) },
		HandleTimer:           func(key uint64) error { return s.reportEvent("timer", key) },
	}
	if os.Getenv("CONFORMANCE_HTTP") == "1" {
		handlers.HandleWebSocketUpgrade = createReporter[splice.StreamID, splice.HTTPRequest](s, "websocket_upgrade")
		handlers.HandleHTTPClose = createReporter[splice.StreamID, splice.CloseReason](s, "http_close")
		handlers.HandleHTTPRequest = s.handleHTTPRequest
	}
	return handlers, nil
}

func createReporter[ID ~uint64, Value any](s *service, name string) func(ID, Value) error {
	return func(id ID, value Value) error { return s.reportEvent(name, uint64(id), value) }
}

func (s *service) reportEvent(name string, id uint64, values ...any) error {
	if id == failingID {
		return fmt.Errorf("id %d is invalid", id)
	}
	if id == slowID {
		s.awaitDelay(slowDelay)
	}
	return s.sendReport(append([]any{name, id}, values...)...)
}

func (s *service) reportHook(name string) error {
	if s.blockedHook == name {
		s.blockedHook = ""
		s.sendReport(name)
		continuation := s.continuation
		s.Await(func() { <-continuation })
		return s.sendReport(name + "_end")
	}
	if !s.reportsHooks || name == "drain" {
		return nil
	}
	return s.sendReport(name)
}

func (s *service) sendReport(values ...any) error {
	for index, value := range values {
		if data, isBytes := value.([]byte); isBytes {
			numbers := []int{}
			for _, number := range data {
				numbers = append(numbers, int(number))
			}
			values[index] = numbers
		}
	}
	report, err := json.Marshal(values)
	if err != nil {
		return err
	}
	return s.Send(reportStream, splice.Text(string(report)))
}

func (s *service) awaitDelay(delay time.Duration) {
	s.Await(func() { time.Sleep(delay) })
}

func (s *service) transferValue(value []byte) error {
	if bytes.HasPrefix(value, []byte("slow")) {
		s.awaitDelay(slowDelay)
	} else if bytes.HasPrefix(value, []byte("hang")) {
		s.awaitDelay(time.Hour)
	}
	if bytes.HasSuffix(value, []byte("invalid")) {
		return errors.New("the state is invalid")
	}
	return nil
}

func (s *service) takeSnapshot() ([]byte, error) {
	instruction, state := s.snapshotInstruction, s.state
	s.snapshotInstruction = nil
	if string(instruction) == `["continue"]` {
		// It needs no service lock, so it takes effect while the service is frozen.
		time.AfterFunc(time.Millisecond, s.takeContinuation())
	} else if instruction != nil {
		time.AfterFunc(time.Millisecond, func() { s.callInstruction(instruction) })
	}
	return state, s.transferValue(state)
}

// takeContinuation returns the function that wakes the handlers that wait now.
func (s *service) takeContinuation() func() {
	continuation := s.continuation
	s.continuation = make(chan struct{})
	return func() { close(continuation) }
}

func (s *service) listParts() (keys []uint64) {
	for key := range s.parts {
		keys = append(keys, key)
	}
	return keys
}

func (s *service) snapshotPart(key uint64) ([]byte, bool, error) {
	part, exists := s.parts[key]
	return part, exists, s.transferValue(part)
}

func (s *service) restorePart(key uint64, part []byte) error {
	if s.parts[key] = part; part == nil {
		delete(s.parts, key)
	}
	return s.transferValue(part)
}

func (s *service) handleActivate(info splice.InstanceInfo) error {
	if info.ServiceName == "slow" {
		s.awaitDelay(slowDelay)
	}
	return s.sendReport("activate", info)
}

func (s *service) handleMessage(stream splice.StreamID, message splice.Message) error {
	if message.IsText {
		return s.runInstruction(message.Data)
	}
	return s.Send(stream, message)
}

func (s *service) handleDatagram(connection splice.ConnectionID, data []byte) error {
	if string(data) != "wait" {
		return s.reportEvent("datagram", uint64(connection), data)
	}
	continuation := s.continuation
	s.Await(func() { <-continuation })
	return nil
}

func (s *service) handleStreamOpened(stream splice.StreamID, token uint64) error {
	if stream == 0 {
		return s.sendReport("stream_opened", nil, token)
	}
	return s.reportEvent("stream_opened", uint64(stream), token)
}

func (s *service) handleHTTPRequest(stream splice.StreamID, head splice.HTTPRequest, body []byte) error {
	if head.Path != "/wait" {
		return s.reportEvent("http_request", uint64(stream), head, body)
	}
	continuation := s.continuation
	err := s.WaitRestartable(stream, func(request context.Context) {
		select {
		case <-continuation:
		case <-request.Done():
		}
	})
	if err != nil {
		return err
	}
	return s.runInstruction(body)
}
