package splice

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"splice/internal/frame"
)

const (
	socketVariable  = "SPLICE_SIDECAR_SOCKET"
	tcpPrefix       = "tcp:"
	readBufferBytes = 64 << 10
)

// Serve serves until the service has moved away or is stopped. The process should then exit.
func Serve(createService func(*Context) (Service, error)) error {
	path := os.Getenv(socketVariable)
	if path == "" {
		return fmt.Errorf("%s is not set; run this with `splice sidecar --`", socketVariable)
	}
	network := "unix"
	if strings.HasPrefix(path, tcpPrefix) { // Package net sets TCP_NODELAY.
		network, path = "tcp", path[len(tcpPrefix):]
	}
	socket, err := net.Dial(network, path)
	if err != nil {
		return err
	}
	return ServeSocket(socket, createService)
}

// ServeSocket is like [Serve] for an existing connection to a sidecar, which it closes.
func ServeSocket(socket net.Conn, createService func(*Context) (Service, error)) (err error) {
	defer socket.Close()
	i := &instance{
		input:    bufio.NewReaderSize(socket, readBufferBytes),
		output:   startOutput(socket),
		result:   make(chan error, 1),
		queues:   map[queueKey]*queue{},
		holds:    map[*hold]time.Time{},
		clients:  newClientTable(),
		timeouts: frame.DefaultTimeouts,
	}
	defer i.output.flushAndClose()
	i.changed.L = &i.mutex
	i.context = &Context{instance: i}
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
	changed      sync.Cond
	currentTask  *task
	phase        phase
	isActivating bool
	// Handlers that restart in a restore have their commands deferred until the activation.
	defersCommands   bool
	deferredCommands []frame.Frame
	// holds has the time at which each began.
	holds           map[*hold]time.Time
	reportedBlocker string
	timeouts        frame.Timeouts
	hooks           moveHooks
	// callCount is the number of times that Context.Call has run a function.
	callCount uint64
	queues    map[queueKey]*queue
	clients   clientTable
	// move is nil unless this instance is the source of a move.
	move         *move
	restoreError error
	// adapter is set for a ConnServer, which moves as a process image.
	adapter *adapter
	// info is that of the last Activate or Moved event.
	info InstanceInfo
}

func (i *instance) sendHello() {
	var flags uint64
	if i.service.HandleWebSocketUpgrade != nil {
		flags |= frame.AnswersUpgradesFlag
	}
	if i.service.HandleHTTPRequest != nil {
		flags |= frame.AnswersRequestsFlag
	}
	if i.service.HandlePing != nil || i.service.HandlePong != nil {
		flags |= frame.GetsPingsFlag
	}
	option := ""
	if i.adapter != nil {
		if flags, option = flags|frame.ImageFlag, rolloutOption; i.adapter.allowsRollouts {
			flags |= frame.AllowsRolloutsFlag
		}
	}
	settings, _ := json.Marshal(struct {
		Settings
		RolloutOption string `json:"rollout_option,omitempty"`
	}{i.service.Settings, option})
	i.output.writeFrame(frame.Hello, frame.ProtocolVersion,
		frame.EncodeUint64(frame.ProtocolVersion), frame.EncodeUint64(flags), settings)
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
		// The handlers that these events wake would otherwise compete for the lock with each one.
		for err == nil && reader.isReader && i.phase != stopped && frame.IsBuffered(i.input) {
			if event, err = frame.Read(i.input); err == nil {
				err = i.dispatchEvent(event)
			}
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
		return json.Unmarshal(event.Payload, &i.timeouts)
	case frame.Activate:
		for _, command := range i.deferredCommands {
			i.output.writeFrame(command.Type, command.ID, command.Payload)
		}
		i.defersCommands, i.deferredCommands = false, nil
		i.setPhase(active)
		go i.reportBlockers()
		return i.blockEventsDuring(func() error { return i.handleActivate(event.Payload) })
	case frame.Moved:
		return json.Unmarshal(event.Payload, &i.info)
	case frame.Stop:
		return i.blockEventsDuring(func() error { return i.handleStop(event.Payload) })
	case frame.Prepare, frame.Copy, frame.Drain, frame.Quiesce, frame.Freeze:
		i.scheduleMoveStep(event)
	case frame.Resume:
		i.abortMove()
	case frame.RestorePart, frame.RemovePart, frame.Sync, frame.Restore:
		i.runRestoreStep(event)
	default:
		if event.Type <= frame.StreamConnection {
			i.dispatchClientEvent(event)
		}
	}
	return nil
}

func (i *instance) handleActivate(payload []byte) error {
	i.isActivating = true
	defer func() { i.isActivating = false }()
	if err := json.Unmarshal(payload, &i.info); err != nil || i.service.HandleActivate == nil {
		return err
	}
	return i.service.HandleActivate(i.info)
}

func (i *instance) handleStop(payload []byte) error {
	var reason string
	if err := json.Unmarshal(payload, &reason); err != nil {
		return err
	}
	if reason == "terminated" || reason == "finished" {
		i.waitWithTimeout(i.timeouts.Stop.Duration(), func() bool { return len(i.holds)+len(i.queues) == 0 })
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
