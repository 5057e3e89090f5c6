package splice

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"
	"unicode/utf8"

	"splice/internal/frame"
)

// maxErrorCode is the largest QUIC variable-length integer.
const maxErrorCode = 1<<62 - 1

const maxControlPayloadBytes = 125

// ErrNotActive means that this process does not hold the service, or has taken its snapshot.
var ErrNotActive = errors.New("the service is not active")

var callerPool = sync.Pool{New: func() any { return &task{hold: hold{cause: "a function in Context.Call"}} }}

// Context has the operations of a service on its clients, timers and state. They need the service
// lock, which handlers hold outside [Context.Await]. Other goroutines take it with [Context.Call].
//
// An operation on a closed stream or connection has no effect. Payloads are copied at once. An
// error means an invalid argument or [ErrNotActive], and nothing is sent then.
type Context struct {
	instance *instance
	// stateLock is set in the Context of a ConnServer's program, and replaces the service lock there.
	stateLock *stateLock
}

// enterService ensures that the caller has the service lock until it calls leave.
func (c *Context) enterService() (leave func()) {
	if c.stateLock == nil {
		c.instance.checkLocked()
		return func() {}
	}
	c.instance.lockService(&task{})
	return c.instance.unlockService
}

// Await releases the service lock while work runs, so that other clients are served meanwhile. work
// must use neither the Context nor the service's state. A snapshot still waits for the caller.
func (c *Context) Await(work func()) {
	if c.stateLock != nil {
		c.stateLock.runUnlocked(work)
		return
	}
	defer c.instance.lockService(c.instance.prepareToBlock())
	c.instance.unlockService()
	work()
}

// Call runs function under the service lock, once the service is active. The caller must not hold
// that lock. Call returns [ErrNotActive], without running function, if the service has stopped.
func (c *Context) Call(function func() error) error {
	if c.stateLock != nil {
		return c.stateLock.runCall(function)
	}
	i := c.instance
	caller := callerPool.Get().(*task)
	defer callerPool.Put(caller)
	i.lockService(caller)
	defer i.unlockService()
	defer i.releaseTaskHold(caller)
	if err := i.acquireHoldWhenActive(caller); err != nil {
		return err
	}
	return function()
}

// Hold delays the snapshot until release is called, which any goroutine may do at any time.
// A hold that lasts over 5 s refuses moves.
func (c *Context) Hold() (release func()) {
	i := c.instance
	defer c.enterService()()
	h := &hold{cause: "a hold"}
	i.acquireHold(h)
	var once sync.Once
	return func() {
		go once.Do(func() {
			i.mutex.Lock()
			defer i.mutex.Unlock()
			i.releaseHold(h)
		})
	}
}

// Send sends one message on a WebSocket, or bytes on any other stream.
func (c *Context) Send(stream StreamID, message Message) error {
	if message.IsText {
		return c.sendText(frame.SendText, uint64(stream), nil, message.Data)
	}
	return c.sendCommand(frame.SendBinary, uint64(stream), message.Data)
}

// Broadcast sends message on each of streams. It crosses each link only once.
func (c *Context) Broadcast(streams []StreamID, message Message) error {
	ids := make([]byte, 0, 8*len(streams))
	for _, stream := range streams {
		ids = binary.LittleEndian.AppendUint64(ids, uint64(stream))
	}
	if message.IsText {
		return c.sendText(frame.BroadcastText, uint64(len(streams)), ids, message.Data)
	}
	return c.sendCommand(frame.BroadcastBinary, uint64(len(streams)), ids, message.Data)
}

// SendPing sends a WebSocket Ping frame of at most 125 bytes. HandlePong gets the answer.
func (c *Context) SendPing(stream StreamID, payload []byte) error {
	return c.sendControlFrame(frame.SendPing, stream, payload)
}

// SendPong sends an unsolicited Pong frame. The sidecar itself answers a client's Ping.
func (c *Context) SendPong(stream StreamID, payload []byte) error {
	return c.sendControlFrame(frame.SendPong, stream, payload)
}

// GetInstanceInfo describes the current holder. A move of a [ConnServer]'s process changes it.
func (c *Context) GetInstanceInfo() InstanceInfo {
	defer c.enterService()()
	return c.instance.info
}

// IsMoveForced returns whether the current move interrupts the work that blocks it.
func (c *Context) IsMoveForced() bool {
	defer c.enterService()()
	return c.instance.move != nil && c.instance.move.isForced
}

// Interrupt ends a stream that blocks a forced move: with status 1012 or 503, or else by a reset.
func (c *Context) Interrupt(stream StreamID) error {
	return c.sendCommand(frame.Interrupt, uint64(stream))
}

// Finish half-closes stream after all output. Input still arrives.
func (c *Context) Finish(stream StreamID) error {
	return c.sendCommand(frame.FinishStream, uint64(stream))
}

// Close finishes stream and discards its further input.
func (c *Context) Close(stream StreamID) error {
	return c.sendCommand(frame.CloseStream, uint64(stream))
}

// CloseWebSocket closes stream with a code that RFC 6455 allows. reason is truncated to 123 bytes.
func (c *Context) CloseWebSocket(stream StreamID, code uint16, reason string) error {
	if !(1000 <= code && code <= 1003 || 1007 <= code && code <= 1014 || 3000 <= code && code <= 4999) {
		return fmt.Errorf("code %d is outside 1000 to 1003, 1007 to 1014 and 3000 to 4999", code)
	}
	prefix := binary.LittleEndian.AppendUint16(nil, code)
	return c.sendText(frame.CloseWebSocket, uint64(stream), prefix, []byte(reason))
}

// Reset aborts both directions of stream.
func (c *Context) Reset(stream StreamID, code uint64) error {
	return c.sendErrorCode(frame.Reset, uint64(stream), code)
}

// PauseReading holds the input of stream at the client. Events already in flight still arrive.
func (c *Context) PauseReading(stream StreamID) error {
	return c.sendCommand(frame.PauseReading, uint64(stream))
}

// ResumeReading undoes PauseReading.
func (c *Context) ResumeReading(stream StreamID) error {
	return c.sendCommand(frame.ResumeReading, uint64(stream))
}

// RequestWritable asks for one HandleWritable, once everything sent so far has left the backlog.
func (c *Context) RequestWritable(stream StreamID) error {
	return c.sendCommand(frame.RequestWritable, uint64(stream))
}

// RequestStatus asks for one HandleStatus.
func (c *Context) RequestStatus(stream StreamID) error {
	return c.sendCommand(frame.RequestStatus, uint64(stream))
}

// SendDatagram sends a QUIC or UDP datagram. It may be dropped.
func (c *Context) SendDatagram(connection ConnectionID, data []byte) error {
	return c.sendCommand(frame.SendDatagram, uint64(connection), data)
}

// OpenStream opens a QUIC stream. HandleStreamOpened gets its id with token.
func (c *Context) OpenStream(connection ConnectionID, token uint64, isBidirectional bool) error {
	flag := []byte{0}
	if isBidirectional {
		flag[0] = 1
	}
	return c.sendCommand(frame.OpenStream, uint64(connection), frame.EncodeUint64(token), flag)
}

// FinishConnection closes a QUIC connection cleanly once all of its streams have ended.
func (c *Context) FinishConnection(connection ConnectionID) error {
	return c.sendCommand(frame.FinishConnection, uint64(connection))
}

// CloseConnection aborts a UDP flow, or a QUIC connection and its streams.
func (c *Context) CloseConnection(connection ConnectionID, code uint64) error {
	return c.sendErrorCode(frame.CloseConnection, uint64(connection), code)
}

// FinishService closes every client cleanly after its output, and has the service deleted.
func (c *Context) FinishService() error {
	// The caller may exit at once.
	defer c.instance.output.flushFrames(c.instance.timeouts.Stop.Duration())
	return c.sendCommand(frame.FinishService, 0)
}

// SetTimer calls HandleTimer with key once. It replaces the timer with that key, and survives moves.
func (c *Context) SetTimer(key uint64, delay time.Duration) error {
	if delay < 0 {
		delay = 0
	}
	return c.sendCommand(frame.SetTimer, key, frame.EncodeUint64(uint64(delay.Microseconds())))
}

// CancelTimer cancels a timer. If it has just expired, HandleTimer is still called.
func (c *Context) CancelTimer(key uint64) error {
	return c.sendCommand(frame.CancelTimer, key)
}

// MarkDirty records that the part key was changed, added or removed.
func (c *Context) MarkDirty(key uint64) {
	defer c.enterService()()
	if c.instance.move != nil {
		c.instance.move.markDirty(key)
	}
}

func (c *Context) sendText(command frame.Type, id uint64, prefix, text []byte) error {
	if !utf8.Valid(text) {
		return fmt.Errorf("text %.40q is not valid UTF-8", text)
	}
	return c.sendCommand(command, id, prefix, text)
}

func (c *Context) sendControlFrame(command frame.Type, stream StreamID, payload []byte) error {
	if len(payload) > maxControlPayloadBytes {
		return fmt.Errorf("payload length %d exceeds %d", len(payload), maxControlPayloadBytes)
	}
	return c.sendCommand(command, uint64(stream), payload)
}

func (c *Context) sendErrorCode(command frame.Type, id, code uint64) error {
	if code > maxErrorCode {
		return fmt.Errorf("code %d exceeds %d", code, uint64(maxErrorCode))
	}
	return c.sendCommand(command, id, frame.EncodeUint64(code))
}

func (c *Context) sendCommand(command frame.Type, id uint64, pieces ...[]byte) error {
	defer c.enterService()()
	if c.instance.phase != active {
		return ErrNotActive
	}
	if length := frame.CountBytes(pieces); length > frame.MaxPayloadBytes {
		return fmt.Errorf("payload length %d exceeds %d", length, frame.MaxPayloadBytes)
	}
	c.instance.recordCommand(command, id)
	if i := c.instance; i.defersCommands {
		i.deferredCommands = append(i.deferredCommands, frame.Frame{Type: command, ID: id, Payload: bytes.Join(pieces, nil)})
		return nil
	}
	c.instance.output.writeFrame(command, id, pieces...)
	return nil
}

// acquireHoldWhenActive adds a hold even if it fails. The hold precedes the wait, so that a task
// that an aborted move has delayed runs before the next snapshot.
func (i *instance) acquireHoldWhenActive(owner *task) error {
	owner.isHolding = true
	i.waitUntil(func() bool { return i.phase == active })
	if i.phase != active {
		return ErrNotActive
	}
	i.callCount++
	return nil
}
