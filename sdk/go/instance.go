package splice

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"splice/internal/frame"
)

const (
	socketVariable      = "SPLICE_SIDECAR_SOCKET"
	maxProtocolVersion  = 2
	answersUpgradesFlag = 1
	answersRequestsFlag = 2
	readBufferBytes     = 64 << 10
	// Leaves HandleStop most of the 5 s after which the sidecar kills the process.
	terminationTimeout = 2 * time.Second
)

// Serve serves until the service has moved away or is stopped. The process should then exit.
func Serve(createService func(*Context) (Service, error)) error {
	path := os.Getenv(socketVariable)
	if path == "" {
		return fmt.Errorf("%s is not set; run this with `splice sidecar --`", socketVariable)
	}
	socket, err := net.Dial("unix", path)
	if err != nil {
		return err
	}
	return ServeSocket(socket, createService)
}

// ServeSocket is like [Serve] for an existing connection to a sidecar, which it closes.
func ServeSocket(socket net.Conn, createService func(*Context) (Service, error)) (err error) {
	defer socket.Close()
	i := &instance{
		input:   bufio.NewReaderSize(socket, readBufferBytes),
		output:  startOutput(socket),
		result:  make(chan error, 1),
		queues:  map[queueKey]*queue{},
		clients: newClientTable(),
	}
	defer i.output.flushAndClose()
	i.changed.L = &i.mutex
	i.context = &Context{i}
	if i.service, err = createService(i.context); err != nil {
		return err
	}
	if i.service.Snapshot == nil || i.service.Restore == nil {
		return errors.New("the service must have Snapshot and Restore")
	}
	i.sendHello()
	go i.readEvents()
	return <-i.result
}

type phase int

const (
	// waiting lasts until the activation, and from a snapshot until the end of its move.
	waiting phase = iota
	active
	stopped
)

// instance is the service in this process.
type instance struct {
	service Service
	context *Context
	input   *bufio.Reader
	output  *output
	result  chan error

	// mutex is the service lock. It guards the fields below, and the state of the service.
	mutex sync.Mutex
	// changed is signalled when a condition of waitUntil may have become true.
	changed         sync.Cond
	currentTask     *task
	phase           phase
	protocolVersion uint64
	holdCount       int
	// callCount is the number of times that Context.Call has run a function.
	callCount uint64
	queues    map[queueKey]*queue
	clients   clientTable
	// move is nil unless this instance is the source of a move.
	move         *move
	restoreError error
}

func (i *instance) sendHello() {
	var flags, lowestVersion uint64 = 0, 1
	if i.service.HandleWebSocketUpgrade != nil {
		flags |= answersUpgradesFlag
	}
	if i.service.HandleHTTPRequest != nil {
		flags |= answersRequestsFlag
	}
	if flags != 0 {
		lowestVersion = 2 // A version 1 sidecar would accept every upgrade without asking.
	}
	i.output.writeFrame(frame.Hello, lowestVersion,
		frame.EncodeUint64(maxProtocolVersion), frame.EncodeUint64(flags))
}

// readEvents dispatches events until a handler blocks, which passes the role to a new goroutine.
func (i *instance) readEvents() {
	for reader := (&task{isReader: true}); reader.isReader; {
		event, err := frame.Read(i.input)
		i.lockService(reader)
		if err != nil {
			err = fmt.Errorf("cannot read from the sidecar: %w", err)
		} else {
			err = i.dispatchEvent(event)
		}
		if reader.isReader && (err != nil || i.phase == stopped) {
			reader.isReader = false
			i.setPhase(stopped)
			i.result <- err
		}
		i.unlockService()
	}
}

func (i *instance) dispatchEvent(event frame.Frame) error {
	switch event.Type {
	case frame.Version:
		i.protocolVersion = event.ID
	case frame.Activate:
		i.setPhase(active)
		return i.blockEventsDuring(func() error { return i.handleActivate(event.Payload) })
	case frame.Stop:
		return i.blockEventsDuring(func() error { return i.handleStop(event.Payload) })
	case frame.Prepare, frame.Copy, frame.Freeze:
		i.scheduleMoveStep(event.Type)
	case frame.Resume:
		i.abortMove()
	case frame.RestorePart, frame.RemovePart, frame.Sync, frame.Restore:
		i.runRestoreStep(event)
	default:
		if event.Type <= frame.HTTPClose {
			i.dispatchClientEvent(event)
		}
	}
	return nil
}

func (i *instance) handleActivate(payload []byte) error {
	var info InstanceInfo
	if err := json.Unmarshal(payload, &info); err != nil || i.service.HandleActivate == nil {
		return err
	}
	return i.service.HandleActivate(info)
}

func (i *instance) handleStop(payload []byte) error {
	var reason string
	if err := json.Unmarshal(payload, &reason); err != nil {
		return err
	}
	if reason == "terminated" || reason == "finished" {
		i.waitWithTimeout(terminationTimeout, func() bool { return i.holdCount+len(i.queues) == 0 })
	}
	i.setPhase(stopped)
	for _, request := range i.clients.requests {
		request.cancelWait()
	}
	if i.service.HandleStop == nil {
		return nil
	}
	return i.service.HandleStop(reason)
}

func (i *instance) setPhase(next phase) {
	i.phase = next
	i.changed.Broadcast()
}

func (i *instance) releaseHold() {
	if i.holdCount--; i.holdCount == 0 {
		i.changed.Broadcast()
	}
}
