package splice

import (
	"bufio"
	"bytes"
	"encoding"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"log"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"time"

	"splice/internal/frame"
)

const (
	recoveryTimeout = 5 * time.Second
	// connCountPart tells the target how many handlers it will start.
	connCountPart = 0
	// handlerMemoryBytes is about what a handler's stack and read buffer need.
	handlerMemoryBytes = 16 << 10
)

// ConnServer serves each TCP, TLS or QUIC stream on a goroutine, as a loop around Accept does.
//
// A move waits until every goroutine is blocked in Read, and the target calls Handle again for each
// connection. Only State and each [Conn.State] move, by encoding/gob.
type ConnServer[ConnState any] struct {
	// Handle serves one connection, which is closed when it returns.
	Handle func(*Conn[ConnState])
	// Split finds the end of a request, as for a [bufio.Scanner]. Read returns no bytes of an
	// incomplete request, so a move never falls between the reads of one.
	Split bufio.SplitFunc
	// State is nil, or a pointer to the state that connections share.
	State any
	// HandleActivate, if set, runs under the service lock once this process holds the service and
	// has its connections. Start background goroutines there.
	HandleActivate func(*Context, InstanceInfo) error
}

// Serve serves until the service has moved away or is stopped. The process should then exit.
func (s ConnServer[ConnState]) Serve() error {
	return Serve(s.CreateService)
}

// CreateService returns the service that Serve runs, for the test kit.
func (s ConnServer[ConnState]) CreateService(context *Context) (Service, error) {
	if s.Handle == nil || s.Split == nil {
		return Service{}, errors.New("ConnServer must have Handle and Split")
	}
	for _, pointer := range []any{s.State, new(ConnState)} {
		if err := checkStatePointer(pointer); err != nil {
			return Service{}, err
		}
	}
	t := &connTable[ConnState]{server: s, context: context, conns: map[StreamID]*Conn[ConnState]{}}
	return Service{
		Snapshot:  t.encodeSnapshot,
		Restore:   t.decodeSnapshot,
		ListParts: func() []uint64 { return []uint64{connCountPart} },
		SnapshotPart: func(uint64) ([]byte, bool, error) {
			return frame.EncodeUint64(uint64(len(t.conns))), true, nil
		},
		RestorePart:    t.prefaultHeap,
		HandleActivate: t.handleActivate,
		HandleOpen:     t.handleOpen,
		HandleData: func(stream StreamID, data []byte) error {
			return t.updateConn(stream, func(r *connRecord) { r.Input = append(r.Input, data...) })
		},
		HandleFinish: func(stream StreamID) error {
			return t.updateConn(stream, func(r *connRecord) { r.IsFinished = true })
		},
		HandleClose: func(stream StreamID, _ CloseReason) error {
			return t.updateConn(stream, func(r *connRecord) { r.IsClosed = true })
		},
	}, nil
}

// connTable holds the connections whose handler has not returned. The service lock guards it.
type connTable[ConnState any] struct {
	server        ConnServer[ConnState]
	context       *Context
	conns         map[StreamID]*Conn[ConnState]
	hasPrefaulted bool
}

type connSnapshot[ConnState any] struct {
	Record connRecord
	State  ConnState
}

func (t *connTable[ConnState]) addConn(record connRecord) *Conn[ConnState] {
	conn := &Conn[ConnState]{table: t, record: record, wakeup: make(chan struct{}, 1)}
	t.conns[record.Stream] = conn
	t.context.MarkDirty(connCountPart)
	return conn
}

func (t *connTable[ConnState]) handleOpen(stream StreamID, info StreamInfo) error {
	if info.Request != nil {
		return errors.New("ConnServer serves byte streams; use Serve for WebSockets")
	}
	t.addConn(connRecord{Stream: stream, Client: info.ClientInfo}).startHandler()
	return nil
}

func (t *connTable[ConnState]) updateConn(stream StreamID, update func(*connRecord)) error {
	conn := t.conns[stream]
	if conn == nil {
		return nil
	}
	update(&conn.record)
	return conn.handleInput()
}

func (t *connTable[ConnState]) encodeSnapshot() ([]byte, error) {
	conns := make([]connSnapshot[ConnState], 0, len(t.conns))
	for _, conn := range t.conns {
		conns = append(conns, connSnapshot[ConnState]{conn.record, conn.State})
	}
	var snapshot bytes.Buffer
	encoder := gob.NewEncoder(&snapshot)
	err := encoder.Encode(conns)
	if err == nil && t.server.State != nil {
		err = encoder.Encode(t.server.State)
	}
	return snapshot.Bytes(), err
}

func (t *connTable[ConnState]) decodeSnapshot(snapshot []byte) error {
	var conns []connSnapshot[ConnState]
	decoder := gob.NewDecoder(bytes.NewReader(snapshot))
	if err := decoder.Decode(&conns); err != nil {
		return err
	}
	for _, saved := range conns {
		conn := t.addConn(saved.Record)
		conn.State, conn.IsRecovered = saved.State, true
	}
	if t.server.State == nil {
		return nil
	}
	// gob omits zero values, so decoding over the initial state would keep its defaults.
	state := reflect.ValueOf(t.server.State).Elem()
	state.Set(reflect.Zero(state.Type()))
	return decoder.Decode(t.server.State)
}

// prefaultHeap takes the page faults of the handlers' memory ahead of the pause.
func (t *connTable[ConnState]) prefaultHeap(_ uint64, connCount []byte) error {
	if t.hasPrefaulted {
		return nil
	}
	t.hasPrefaulted = true
	memory := make([]byte, binary.LittleEndian.Uint64(connCount)*handlerMemoryBytes)
	for index := 0; index < len(memory); index += os.Getpagesize() {
		memory[index] = 1
	}
	runtime.GC()
	return nil
}

// handleActivate holds all input back until every handler has registered its connection.
func (t *connTable[ConnState]) handleActivate(info InstanceInfo) error {
	// The handlers allocate only live buffers, so each collection here is wasted pause time.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for _, conn := range t.conns {
		conn.startHandler()
	}
	i := t.context.instance
	i.waitWithTimeout(recoveryTimeout, func() bool { return i.holdCount == 0 })
	for stream, conn := range t.conns {
		if conn.isBusy {
			log.Printf("resetting stream %d, whose handler has not called Read", stream)
			t.context.Reset(stream, 0)
		}
	}
	return callWithValue(t.server.HandleActivate, t.context, info)
}

func checkStatePointer(pointer any) error {
	if pointer == nil {
		return nil
	}
	if reflect.TypeOf(pointer).Kind() != reflect.Pointer {
		return fmt.Errorf("State must be a pointer, not %T", pointer)
	}
	return checkFieldsExported(reflect.TypeOf(pointer), map[reflect.Type]bool{})
}

// checkFieldsExported rejects a type with a field that gob would silently omit.
func checkFieldsExported(stateType reflect.Type, visited map[reflect.Type]bool) error {
	switch reflect.New(stateType).Interface().(type) {
	case gob.GobEncoder, encoding.BinaryMarshaler:
		return nil
	}
	if visited[stateType] {
		return nil
	}
	visited[stateType] = true
	var children []reflect.Type
	switch stateType.Kind() {
	case reflect.Chan, reflect.Func:
		return fmt.Errorf("a value of type %v cannot move", stateType)
	case reflect.Map:
		children = append(children, stateType.Key(), stateType.Elem())
	case reflect.Pointer, reflect.Slice, reflect.Array:
		children = append(children, stateType.Elem())
	case reflect.Struct:
		for index := 0; index < stateType.NumField(); index++ {
			field := stateType.Field(index)
			if !field.IsExported() {
				return fmt.Errorf("field %s of %v cannot move: it is unexported", field.Name, stateType)
			}
			children = append(children, field.Type)
		}
	}
	for _, child := range children {
		if err := checkFieldsExported(child, visited); err != nil {
			return err
		}
	}
	return nil
}
