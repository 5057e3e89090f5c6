package main

import (
	"encoding/json"
	"fmt"
	"reflect"
	"time"

	"splice"
)

// message is a JSON string, or an array of bytes.
type message splice.Message

func (m *message) UnmarshalJSON(data []byte) error {
	var text string
	if json.Unmarshal(data, &text) == nil {
		*m = message(splice.Text(text))
		return nil
	}
	return json.Unmarshal(data, &m.Data)
}

type seconds time.Duration

func (s *seconds) UnmarshalJSON(data []byte) error {
	duration, err := time.ParseDuration(string(data) + "s")
	*s = seconds(duration)
	return err
}

type headers = []splice.Header

// listOperations returns a function for each instruction. Its parameters give the argument types.
func (s *service) listOperations() map[string]any {
	type streamID = splice.StreamID
	return map[string]any{
		"finish":            s.Finish,
		"close":             s.Close,
		"close_websocket":   s.CloseWebSocket,
		"reset":             s.Reset,
		"pause_reading":     s.PauseReading,
		"resume_reading":    s.ResumeReading,
		"request_writable":  s.RequestWritable,
		"request_status":    s.RequestStatus,
		"open_stream":       s.OpenStream,
		"finish_connection": s.FinishConnection,
		"close_connection":  s.CloseConnection,
		"cancel_timer":      s.CancelTimer,
		"finish_service":    s.FinishService,
		"defer":             s.deferInstruction,
		"send":              func(id streamID, m message) error { return s.Send(id, splice.Message(m)) },
		"broadcast":         func(ids []streamID, m message) error { return s.Broadcast(ids, splice.Message(m)) },
		"send_datagram":     func(id splice.ConnectionID, m message) error { return s.SendDatagram(id, m.Data) },
		"send_ping":         func(id streamID, m message) error { return s.SendPing(id, m.Data) },
		"send_pong":         func(id streamID, m message) error { return s.SendPong(id, m.Data) },
		"report_hooks":      func() { s.reportsHooks = true },
		"block_hook":        func(name string) { s.blockedHook = name },
		"set_timer":         func(key uint64, delay seconds) error { return s.SetTimer(key, time.Duration(delay)) },
		"set_state":         func(text string) { s.state = []byte(text) },
		"set_part":          func(key uint64, text string) { s.parts[key] = []byte(text); s.MarkDirty(key) },
		"remove_part":       func(key uint64) { delete(s.parts, key); s.MarkDirty(key) },
		"after_snapshot":    func(instruction json.RawMessage) { s.snapshotInstruction = instruction },
		"continue":          func() { s.takeContinuation()() },
		"send_from_task": func(id streamID, text string) {
			time.AfterFunc(10*time.Millisecond, func() {
				s.Call(func() error { return s.Send(id, splice.Text(text)) })
			})
		},
		"respond": func(id streamID, status int, body string, h headers) error {
			return s.Respond(id, status, []byte(body), h...)
		},
		"start_response": func(id streamID, status int, h headers) error {
			return s.StartResponse(id, status, h...)
		},
		"accept_websocket": func(id streamID, subprotocol *string, h headers) error {
			if subprotocol == nil {
				subprotocol = new(string)
			}
			return s.AcceptWebSocket(id, *subprotocol, h...)
		},
	}
}

func (s *service) runInstruction(instruction []byte) error {
	var items []json.RawMessage
	var name string
	if err := json.Unmarshal(instruction, &items); err != nil {
		return err
	}
	if err := json.Unmarshal(items[0], &name); err != nil {
		return err
	}
	operation := reflect.ValueOf(s.listOperations()[name])
	if !operation.IsValid() {
		return fmt.Errorf("instruction %q is unknown", name)
	}
	var arguments []reflect.Value
	for index, item := range items[1:] {
		argument := reflect.New(operation.Type().In(index))
		if hasNull(item) && argument.Elem().Kind() != reflect.Pointer {
			return fmt.Errorf("argument %d of %s is null", index, name)
		}
		if err := json.Unmarshal(item, argument.Interface()); err != nil {
			return err
		}
		arguments = append(arguments, argument.Elem())
	}
	if results := operation.Call(arguments); len(results) > 0 && !results[0].IsNil() {
		return results[0].Interface().(error)
	}
	return nil
}

// hasNull finds the values that encoding/json would silently turn into zero.
func hasNull(value json.RawMessage) bool {
	var items []json.RawMessage
	if json.Unmarshal(value, &items) != nil {
		return false
	}
	for _, item := range items {
		if hasNull(item) {
			return true
		}
	}
	return items == nil
}

// callInstruction runs instruction from a background goroutine.
func (s *service) callInstruction(instruction []byte) {
	s.Call(func() error { return s.runInstruction(instruction) })
}

// deferInstruction takes a hold for each goroutine, because Go has no queue of callbacks to drain.
func (s *service) deferInstruction(mode string, delay seconds, instruction json.RawMessage) error {
	runLater := func() error {
		if mode != "callback" {
			s.awaitDelay(time.Duration(delay))
		}
		return s.runInstruction(instruction)
	}
	if mode == "handler" {
		return runLater()
	}
	release := s.Hold()
	go func() {
		if mode == "hold" {
			defer release()
			time.Sleep(time.Duration(delay))
			s.callInstruction(instruction)
			return
		}
		s.Call(func() error {
			release()
			return runLater()
		})
	}()
	return nil
}
