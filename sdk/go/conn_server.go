package splice

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"log"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"sort"
	"sync"
	"time"

	"splice/internal/frame"
	"splice/internal/goroutines"
	"splice/internal/value"
	"splice/internal/variables"
)

const (
	recoveryTimeout = 5 * time.Second
	// Handlers restart one by one for this long, and any further ones together.
	orderedRecoveryTimeout = time.Second
	collectionDelay        = 50 * time.Millisecond
	backlogLimitBytes      = 64 << 20
	// A forced move carries at most this much unread input, so that no client can prevent it.
	maxForcedInputBytes = 32 << 20
	// With fewer restarts, changing GOMAXPROCS costs more than it saves.
	minSingleThreadCount = 200
	// snapshotPrefix cannot start the gob stream that release 0.2.0 wrote.
	snapshotPrefix = "\x00splice-conns-2"
	// connCountPart tells the target how many handlers it will start, and which channels are closed.
	connCountPart  = 0
	connCountBytes = 8
	// handlerMemoryBytes is about what a handler's stack and read buffer need.
	handlerMemoryBytes = 16 << 10
)

// ConnServer serves each TCP, TLS or QUIC stream on a goroutine, as a loop around Accept does.
//
// A move waits until every goroutine is blocked in Read, and the target calls Handle again for each
// connection. Only State and each [Conn.State] move.
type ConnServer[ConnState any] struct {
	// Handle serves one connection, which is closed when it returns.
	Handle func(*Conn[ConnState])
	// Split finds the end of a request, as for a [bufio.Scanner]. Read returns no bytes of an
	// incomplete request, so a move never falls between the reads of one.
	Split bufio.SplitFunc
	// State is nil, or a pointer to the state that connections share.
	State any
	// LocalVariables names the variables, fields and functions whose loss must not refuse a move. A
	// function stands for its goroutines and timers.
	LocalVariables []string
	// HandleActivate, if set, runs under the service lock once this process holds the service and
	// has its connections, or once a restarted handler waits for another goroutine. Start
	// background goroutines there.
	HandleActivate func(*Context, InstanceInfo) error
	// HandleFreeze and HandleAbort are those of [Service].
	HandleFreeze, HandleAbort func() error
}

// Serve serves until the service has moved away or is stopped. The process should then exit.
func (s ConnServer[ConnState]) Serve() error {
	if err := checkStatePointer(s.State); err != nil {
		return err
	}
	checks := s.createChecks()
	return Serve(func(context *Context) (Service, error) { return s.createService(context, checks) })
}

// CreateService returns the service that Serve runs, for the test kit.
func (s ConnServer[ConnState]) CreateService(context *Context) (Service, error) {
	return s.createService(context, processChecks{})
}

func (s ConnServer[ConnState]) createService(context *Context, checks processChecks) (Service, error) {
	if s.Handle == nil || s.Split == nil {
		return Service{}, errors.New("ConnServer must have Handle and Split")
	}
	for _, pointer := range []any{s.State, new(ConnState)} {
		if err := checkStatePointer(pointer); err != nil {
			return Service{}, err
		}
	}
	t := &connTable[ConnState]{server: s, checks: checks, context: context, conns: map[StreamID]*Conn[ConnState]{}}
	t.checks.history.idleNames = map[string]bool{}
	context.instance.handleOutputStop = func(stream StreamID) {
		if conn := t.conns[stream]; conn != nil {
			conn.isOutputStopped = true
		}
	}
	// HandleFreeze may lock a mutex that the handlers need.
	context.instance.freezesOnlyInPause = true
	if checks.isEnabled {
		context.instance.settleWork = t.settleGoroutines
	}
	return Service{
		Settings:    Settings{BacklogLimitBytes: backlogLimitBytes},
		HandleDrain: t.checkBeforePause,
		HandleFreeze: func() error {
			t.interruptAffectedConns(append(t.findExcessInput(), t.interruptsAtFreeze...))
			return callIfSet(s.HandleFreeze)
		},
		HandleAbort: s.HandleAbort,
		HandleWritable: func(stream StreamID) error {
			if conn := t.conns[stream]; conn != nil {
				return conn.handleWritable()
			}
			return nil
		},
		Snapshot: t.encodeSnapshot,
		Restore:  t.restoreConns,
		ListParts: func() []uint64 {
			// The test kit lists the parts again after the snapshot.
			if context.instance.phase == active {
				t.closedChannels = t.checks.encodeClosedChannels()
			}
			return []uint64{connCountPart}
		},
		SnapshotPart: func(uint64) ([]byte, bool, error) {
			return append(frame.EncodeUint64(uint64(len(t.conns))), t.closedChannels...), true, nil
		},
		RestorePart: func(key uint64, part []byte) error {
			if key == frame.ExpectationPart {
				return t.checks.restoreExpectation(part)
			}
			if !t.hasPrefaulted && len(part) > connCountBytes {
				t.checks.waitForStartup(part[connCountBytes:])
			}
			return t.prefaultHeap(part)
		},
		HandleActivate: t.handleActivate,
		HandleOpen:     t.handleOpen,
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
		HandleClose: func(stream StreamID, _ CloseReason) error {
			return t.updateConn(stream, func(r *connRecord) { r.IsClosed = true })
		},
	}, nil
}

// connTable holds the connections whose handler has not returned. The service lock guards it.
type connTable[ConnState any] struct {
	server  ConnServer[ConnState]
	context *Context
	conns   map[StreamID]*Conn[ConnState]
	// busyCount is the number of conns with isBusy.
	busyCount     int
	hasPrefaulted bool
	hasRestarted  bool
	workers       workerPool
	// gcPercent is the setting to restore after the activation.
	gcPercent int
	// threadCount is the GOMAXPROCS to restore after the restarts, or 0.
	threadCount int
	checks      processChecks
	// closedChannels is the end of connCountPart.
	closedChannels []byte
	// interruptsAtFreeze has what a forced move has found before its pause.
	interruptsAtFreeze []loss
	// After a move, each handler starts once startingConn has called Read.
	unstartedConns []*Conn[ConnState]
	startingConn   *Conn[ConnState]
	lastSequence   uint64
}

type connSnapshot[ConnState any] struct {
	Record connRecord
	State  ConnState
}

func (t *connTable[ConnState]) addConn(record connRecord) *Conn[ConnState] {
	conn := &Conn[ConnState]{table: t, record: record, wakeup: make(chan struct{}, 1)}
	conn.hold = hold{cause: "the handler of stream", id: uint64(record.Stream), interrupt: conn.interruptHandler}
	t.conns[record.Stream] = conn
	t.context.MarkDirty(connCountPart)
	return conn
}

func (t *connTable[ConnState]) handleOpen(stream StreamID, info StreamInfo) error {
	if info.Request != nil {
		return errors.New("ConnServer serves byte streams; use Serve for WebSockets")
	}
	t.lastSequence++
	conn := t.addConn(connRecord{Stream: stream, Client: info.ClientInfo, Sequence: t.lastSequence})
	if history := &t.checks.history; t.checks.isEnabled && history.setupNames == nil {
		history.setupNames, conn.recordsSetup = map[string]bool{}, true
	}
	conn.startHandler()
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

// listConns returns the connections in the order in which their handlers have registered them.
func (t *connTable[ConnState]) listConns() []*Conn[ConnState] {
	conns := make([]*Conn[ConnState], 0, len(t.conns))
	for _, conn := range t.conns {
		if !conn.isInterrupted {
			conns = append(conns, conn)
		}
	}
	sort.Slice(conns, func(left, right int) bool {
		first, second := &conns[left].record, &conns[right].record
		return first.Sequence < second.Sequence || first.Sequence == second.Sequence && first.Stream < second.Stream
	})
	return conns
}

// listStates returns a pointer to the shared state, and one to that of each connection.
func (t *connTable[ConnState]) listStates(conns []*Conn[ConnState]) []any {
	states := []any{t.server.State}
	if t.server.State == nil {
		states[0] = new(struct{})
	}
	for _, conn := range conns {
		states = append(states, &conn.State)
	}
	return states
}

func (t *connTable[ConnState]) encodeSnapshot() ([]byte, error) {
	defer t.checks.heldMutexes.UnlockAll()
	conns := t.listConns()
	records := make([]connRecord, len(conns))
	for index, conn := range conns {
		records[index] = conn.record
	}
	snapshot := bytes.NewBufferString(snapshotPrefix)
	if err := gob.NewEncoder(snapshot).Encode(records); err != nil {
		return nil, err
	}
	encoded := snapshot.Bytes()
	var targets map[uint64]value.Object
	var err error
	encodeStates := func() { encoded, targets, err = value.Encode(encoded, t.listStates(conns)...) }
	if t.busyCount > 0 { // An interrupted handler has not returned.
		t.checks.runWithHeldMutexes(func() { runOnOneProcessor(encodeStates) })
	} else {
		encodeStates()
	}
	if err != nil || !t.checks.isEnabled {
		return encoded, err
	}
	changes, err := t.encodeExpectation(targets)
	if err == nil {
		t.context.instance.output.writeFrame(frame.Part, frame.ExpectationPart, changes)
	}
	return encoded, err
}

// findExcessInput selects, in a forced move, the streams with the most unread input.
func (t *connTable[_]) findExcessInput() []loss {
	if !t.context.IsMoveForced() {
		return nil
	}
	conns := t.listConns()
	sort.Slice(conns, func(left, right int) bool { return len(conns[left].record.Input) < len(conns[right].record.Input) })
	var streams []StreamID
	totalBytes := 0
	for _, conn := range conns {
		if totalBytes += len(conn.record.Input); totalBytes > maxForcedInputBytes {
			streams = append(streams, conn.record.Stream)
		}
	}
	if len(streams) == 0 {
		return nil
	}
	return []loss{{fmt.Sprintf("the unread input of %d bytes exceeds %d", totalBytes, maxForcedInputBytes), streams}}
}

// restoreConns restarts the handlers before the release if they must rebuild something.
func (t *connTable[ConnState]) restoreConns(snapshot []byte) error {
	if err := t.decodeSnapshot(snapshot); err != nil || !t.checks.hasExpectation || t.checks.isForced {
		return err
	}
	i := t.context.instance
	i.defersCommands, i.isActivating = true, true
	i.setPhase(active)
	t.restartHandlers()
	i.waitWithTimeout(earlyRecoveryTimeout, t.haveRestartsEnded)
	var losses []loss
	if t.haveRestartsEnded() {
		losses = t.compareWithSource()
	} else if restartedCount := len(t.conns) - len(t.unstartedConns) - t.busyCount; restartedCount > 0 {
		losses = t.checks.variables.findUntouchedValues()
	}
	if len(losses) > 0 {
		return MoveRefusal(losses[0].cause)
	}
	return nil
}

// haveRestartsEnded ignores other holds, such as that of a Write, which may need an event to end.
func (t *connTable[_]) haveRestartsEnded() bool { return t.startingConn == nil && t.busyCount == 0 }

// isRestartBlocked returns whether a handler waits for another goroutine before its first Read.
func isRestartBlocked() bool {
	for _, goroutine := range goroutines.Dump() {
		isHandler := !goroutine.IsStarted() && goroutine.GetName() != "main.main"
		if isHandler && !goroutine.IsRunning() && goroutine.CanBeIdle() && !variables.IsLibraryName(goroutine.Stack[0]) {
			return true
		}
	}
	return false
}

func (t *connTable[ConnState]) restartHandlers() {
	if !t.hasRestarted {
		t.hasRestarted, t.unstartedConns = true, t.listConns()
		// Handlers restart one by one, so further threads would only be woken and put to sleep.
		if t.checks.isEnabled && len(t.unstartedConns) >= minSingleThreadCount {
			t.threadCount = runtime.GOMAXPROCS(1)
		}
		t.startNextHandler()
	}
}

func (t *connTable[ConnState]) decodeSnapshot(snapshot []byte) error {
	if !bytes.HasPrefix(snapshot, []byte(snapshotPrefix)) {
		return t.decodeGobSnapshot(snapshot)
	}
	var records []connRecord
	input := bytes.NewBuffer(snapshot[len(snapshotPrefix):])
	if err := gob.NewDecoder(input).Decode(&records); err != nil {
		return err
	}
	conns := make([]*Conn[ConnState], len(records))
	for index, record := range records {
		conns[index] = t.addConn(record)
		conns[index].IsRecovered, t.lastSequence = true, record.Sequence
	}
	return t.checks.decodeStates(input.Bytes(), t.listStates(conns))
}

// decodeGobSnapshot loads a snapshot of release 0.2.0.
func (t *connTable[ConnState]) decodeGobSnapshot(snapshot []byte) error {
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
func (t *connTable[ConnState]) prefaultHeap(connCount []byte) error {
	if t.hasPrefaulted {
		return nil
	}
	t.hasPrefaulted = true
	memory := make([]byte, binary.LittleEndian.Uint64(connCount)*handlerMemoryBytes)
	for index := 0; index < len(memory); index += os.Getpagesize() {
		memory[index] = 1
	}
	runtime.GC()
	// The restore and the handlers allocate mostly live memory, so a collection is wasted pause time.
	t.gcPercent = debug.SetGCPercent(-1)
	t.workers.addWorkers(int(binary.LittleEndian.Uint64(connCount)))
	return nil
}

// handleActivate holds all input back until every handler has registered its connection.
func (t *connTable[ConnState]) handleActivate(info InstanceInfo) error {
	if t.gcPercent > 0 {
		// The first collection would delay the input that has waited in the pause.
		defer time.AfterFunc(collectionDelay, func() { debug.SetGCPercent(t.gcPercent) })
	}
	i := t.context.instance
	t.restartHandlers()
	var err error
	var once sync.Once
	activate := func() { err = t.callHandleActivate(info) }
	// The restarts may wait for a goroutine, such as a hub, that HandleActivate starts.
	waitForRestarts := func(timeout time.Duration, haveEnded func() bool) {
		for deadline := time.Now().Add(timeout); !haveEnded() && time.Now().Before(deadline); {
			startingConn := t.startingConn
			i.waitWithTimeout(rebuildTimeout, haveEnded)
			if t.server.HandleActivate != nil && !haveEnded() && t.startingConn == startingConn && isRestartBlocked() {
				once.Do(activate)
			}
		}
	}
	waitForRestarts(orderedRecoveryTimeout, func() bool { return t.startingConn == nil })
	for t.startingConn != nil {
		t.startNextHandler()
	}
	waitForRestarts(recoveryTimeout, t.haveRestartsEnded)
	t.interruptAffectedConns(t.compareWithSource())
	for _, conn := range t.conns {
		if conn.isBusy && !conn.isInterrupted {
			log.Printf("resetting stream %d, whose handler has not called Read", conn.record.Stream)
			t.context.Reset(conn.record.Stream, 0)
		}
	}
	once.Do(activate)
	t.checkReplacementTimers()
	return err
}

// startNextHandler runs on the goroutine of the previous one, which saves a thread's wake-up.
func (t *connTable[ConnState]) startNextHandler() {
	if len(t.unstartedConns) == 0 {
		t.startingConn = nil
		t.workers.stopIdleWorkers()
		runtime.GOMAXPROCS(t.threadCount)
		t.context.instance.changed.Broadcast()
		return
	}
	t.startingConn, t.unstartedConns = t.unstartedConns[0], t.unstartedConns[1:]
	t.startingConn.startHandler()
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
