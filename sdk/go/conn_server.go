package splice

import (
	"bufio"
	"errors"
	"fmt"
	"log"
	"os"
	"reflect"
	"time"

	"splice/internal/value"
)

const (
	backlogLimitBytes        = 64 << 20
	namespaceRequestVariable = "SPLICE_NAMESPACE_REQUEST_FILE"
	namespacePollInterval    = 2 * time.Millisecond
	rolloutOption            = "AllowsRollouts: true to the ConnServer"
)

// ConnServer serves each TCP, TLS or QUIC stream on a goroutine, as a loop around Accept does.
//
// A move carries the whole process. A rollout waits until every handler is blocked in Read, and the
// new program calls Handle again for each connection. It keeps only State and each [Conn.State].
type ConnServer[ConnState any] struct {
	// Handle serves one connection, which is closed when it returns.
	Handle func(*Conn[ConnState])
	// Split finds the end of a request, as for a [bufio.Scanner]. Read returns no bytes of an
	// incomplete request, so a rollout never falls between the reads of one.
	Split bufio.SplitFunc
	// AllowsRollouts accepts the connections of another program, with only the declared state.
	AllowsRollouts bool
	// State is nil, or a pointer to the state that connections share.
	State any
	// HandleActivate, if set, runs once this program holds the service and its handlers have restarted.
	// Start work with external effects there. The hooks and the functions of [Context.Call] run one at
	// a time, and may call the methods of a [Conn].
	HandleActivate func(*Context, InstanceInfo) error
	// HandleFreeze, if set, runs before a rollout's snapshot, once every handler
	// is blocked in Read. HandleAbort follows it if that rollout is aborted.
	HandleFreeze, HandleAbort func() error
	// Deprecated: LocalVariables has no effect.
	LocalVariables []string
}

// Serve serves until another program has the service, or it is stopped. The process should then exit.
//
// Unless SPLICE_NAMESPACES is set, the sidecar ends the process here, and starts it again in namespaces.
func (s ConnServer[ConnState]) Serve() error {
	if err := s.checkOptions(); err != nil {
		return err
	}
	requestNamespaces()
	return Serve(s.CreateService)
}

// CreateService returns the service that Serve runs, for the test kit.
func (s ConnServer[ConnState]) CreateService(context *Context) (Service, error) {
	if err := s.checkOptions(); err != nil {
		return Service{}, err
	}
	t := &connTable[ConnState]{server: s, context: context, conns: map[StreamID]*Conn[ConnState]{}}
	t.stateLock.context = context
	context.instance.adapter = &adapter{s.AllowsRollouts, t.handleOutputStop}
	return Service{
		Settings:       Settings{BacklogLimitBytes: backlogLimitBytes},
		Snapshot:       t.encodeSnapshot,
		Restore:        t.restoreConns,
		RestorePart:    t.checkUndeclaredState,
		HandleDrain:    t.handleDrain,
		IsDrained:      t.isDrained,
		HandleFreeze:   t.handleFreeze,
		HandleAbort:    t.handleAbort,
		HandleActivate: t.handleActivate,
		HandleOpen:     t.handleOpen,
		HandleWritable: t.handleWritable,
		HandleData: func(stream StreamID, data []byte) error {
			return t.updateConn(stream, func(r *connRecord) {
				if r.IsClosed {
					return
				}
				if len(r.Input) == 0 {
					r.Input = data
				} else {
					r.Input = append(r.Input, data...)
				}
			})
		},
		HandleFinish: func(stream StreamID) error {
			return t.updateConn(stream, func(r *connRecord) { r.IsFinished = true })
		},
		HandleClose: func(stream StreamID, reason CloseReason) error {
			return t.updateConn(stream, func(r *connRecord) {
				r.IsReset, r.IsClosed = !r.IsClosed && reason.Name != "finished", true
			})
		},
	}, nil
}

func (s ConnServer[ConnState]) checkOptions() error {
	if s.Handle == nil || s.Split == nil {
		return errors.New("ConnServer must have Handle and Split")
	}
	if err := checkStatePointer(s.State); err != nil {
		return err
	}
	return checkStatePointer(new(ConnState))
}

// adapter is what an instance knows of its ConnServer.
type adapter struct {
	allowsRollouts bool
	// handleOutputStop learns that a QUIC client has stopped reading a stream.
	handleOutputStop func(StreamID)
}

// connTable holds the connections whose handler has not returned. The service lock guards it.
type connTable[ConnState any] struct {
	server    ConnServer[ConnState]
	context   *Context
	conns     map[StreamID]*Conn[ConnState]
	stateLock stateLock
	// isHookBlockingEvents means that no confirmation of output arrives until a hook has returned.
	isHookBlockingEvents bool
	// busyCount is the number of conns with isBusy.
	busyCount       int
	hasCalledFreeze bool
	drainDeadline   time.Time
	// In a rollout, each handler starts once startingConn has called Read.
	unstartedConns []*Conn[ConnState]
	startingConn   *Conn[ConnState]
}

func (t *connTable[ConnState]) addConn(record connRecord) *Conn[ConnState] {
	conn := &Conn[ConnState]{table: t, record: record, wakeup: make(chan struct{}, 1)}
	conn.hold = hold{cause: "the handler of stream", id: uint64(record.Stream)}
	t.conns[record.Stream] = conn
	return conn
}

func (t *connTable[_]) handleActivate(info InstanceInfo) (err error) {
	if t.server.HandleActivate != nil {
		context := &Context{instance: t.context.instance, stateLock: &t.stateLock}
		err = t.runBlockingHook(func() error { return t.server.HandleActivate(context, info) })
	}
	t.context.instance.isActivating = false
	t.resumeReaders()
	return err
}

// runBlockingHook runs a hook during which no client event arrives.
func (t *connTable[_]) runBlockingHook(hook func() error) error {
	t.isHookBlockingEvents = true
	defer func() { t.isHookBlockingEvents = false }()
	t.context.instance.changed.Broadcast()
	return t.stateLock.runHook(hook)
}

// resumeReaders delivers the requests that a rollout has withheld.
func (t *connTable[_]) resumeReaders() {
	for stream, conn := range t.conns {
		if err := conn.handleInput(); err != nil {
			log.Printf("resetting stream %d: %v", stream, err)
			t.context.Reset(stream, 0)
		}
	}
}

func (t *connTable[_]) handleOpen(stream StreamID, info StreamInfo) error {
	if info.Request != nil {
		return errors.New("ConnServer serves byte streams; use Serve for WebSockets")
	}
	t.addConn(connRecord{Stream: stream, Client: info.ClientInfo}).startHandler()
	return nil
}

func (t *connTable[_]) handleWritable(stream StreamID) error {
	if conn := t.conns[stream]; conn != nil {
		return conn.handleWritable()
	}
	return nil
}

func (t *connTable[_]) handleOutputStop(stream StreamID) {
	if conn := t.conns[stream]; conn != nil {
		conn.record.IsOutputClosed = true
	}
}

func (t *connTable[_]) updateConn(stream StreamID, update func(*connRecord)) error {
	conn := t.conns[stream]
	if conn == nil {
		return nil
	}
	update(&conn.record)
	return conn.handleInput()
}

// requestNamespaces returns only if the sidecar need not or cannot start the command again.
func requestNamespaces() {
	path := os.Getenv(namespaceRequestVariable)
	if path == "" || os.WriteFile(path, nil, 0o600) != nil {
		return
	}
	for _, err := os.Stat(path); err == nil; _, err = os.Stat(path) {
		time.Sleep(namespacePollInterval)
	}
}

func checkStatePointer(pointer any) error {
	if pointer == nil {
		return nil
	}
	if reflect.TypeOf(pointer).Kind() != reflect.Pointer {
		return fmt.Errorf("State must be a pointer, not %T", pointer)
	}
	return value.CheckType(reflect.TypeOf(pointer), map[reflect.Type]bool{})
}
