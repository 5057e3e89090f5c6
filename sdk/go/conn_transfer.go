package splice

// This file transfers a ConnServer's connections and declared state to another process.

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"sort"
	"strings"
	"time"

	"splice/internal/value"
)

const (
	snapshotPrefix = "\x00splice-conns-2"
	// Before the pause, the handlers get this long to work off their input.
	drainTimeout = time.Second
	// Under this key, release 0.4.0 describes what its program has not declared.
	undeclaredStatePart = 1<<64 - 2
)

type nameSet = map[string]json.RawMessage

// undeclaredState is the content of undeclaredStatePart.
type undeclaredState struct {
	Variables struct{ Values, References nameSet }
	Work      struct{ Goroutines, Timers nameSet }
}

func (t *connTable[_]) handleDrain() error {
	t.drainDeadline = time.Now().Add(drainTimeout)
	return nil
}

func (t *connTable[_]) isDrained() bool { return t.busyCount == 0 || hasExpired(t.drainDeadline) }

// handleFreeze calls the hook only after the handlers, because it may lock a mutex that they need.
func (t *connTable[_]) handleFreeze() error {
	i := t.context.instance
	m := i.move
	if i.waitUntil(func() bool { return i.isAborted(m) || t.busyCount == 0 }); i.isAborted(m) {
		return errMoveAborted
	}
	t.hasCalledFreeze = true
	return t.runBlockingHook(t.server.HandleFreeze)
}

func (t *connTable[_]) handleAbort() error {
	defer t.resumeReaders()
	if !t.hasCalledFreeze {
		return nil
	}
	t.hasCalledFreeze = false
	return t.runBlockingHook(t.server.HandleAbort)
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
	conns := make([]*Conn[ConnState], 0, len(t.conns))
	for _, conn := range t.conns {
		conns = append(conns, conn)
	}
	sort.Slice(conns, func(left, right int) bool { return conns[left].record.Stream < conns[right].record.Stream })
	records := make([]connRecord, len(conns))
	for index, conn := range conns {
		records[index] = conn.record
	}
	snapshot := bytes.NewBufferString(snapshotPrefix)
	if err := gob.NewEncoder(snapshot).Encode(records); err != nil {
		return nil, err
	}
	return value.Encode(snapshot.Bytes(), t.listStates(conns)...)
}

func (t *connTable[ConnState]) decodeSnapshot(snapshot []byte) ([]*Conn[ConnState], error) {
	if !bytes.HasPrefix(snapshot, []byte(snapshotPrefix)) {
		return nil, errors.New("the snapshot is not from a ConnServer of release 0.3.0 or later")
	}
	var records []connRecord
	input := bytes.NewBuffer(snapshot[len(snapshotPrefix):])
	if err := gob.NewDecoder(input).Decode(&records); err != nil {
		return nil, err
	}
	conns := make([]*Conn[ConnState], len(records))
	for index, record := range records {
		conns[index] = t.addConn(record)
		conns[index].IsRecovered = true
	}
	return conns, value.Decode(input.Bytes(), t.listStates(conns)...)
}

// restoreConns restarts the handlers while the source can still resume. Their output follows the
// activation. They start one at a time for 40% of the freeze timeout, and the rest get as long again.
func (t *connTable[ConnState]) restoreConns(snapshot []byte) error {
	conns, err := t.decodeSnapshot(snapshot)
	if err != nil {
		return err
	}
	i := t.context.instance
	i.defersCommands, i.isActivating = true, true
	i.setPhase(active)
	t.unstartedConns = conns
	t.startNextHandler()
	i.waitWithTimeout(i.timeouts.Interrupt.Duration(), func() bool { return t.startingConn == nil })
	for t.startingConn != nil {
		t.startNextHandler()
	}
	i.waitWithTimeout(i.timeouts.Interrupt.Duration(), func() bool { return t.busyCount == 0 })
	for _, conn := range conns {
		if conn.record.IsClosed {
			return MoveRefusal(fmt.Sprintf("%v ends if it restarts; see its log", &conn.hold))
		}
		if conn.isBusy {
			const format = "%v and %d more have not called Read within the sidecar's --freeze-timeout-ms"
			return fmt.Errorf(format, &conn.hold, t.busyCount-1)
		}
	}
	return nil
}

// startNextHandler runs on the goroutine of the previous one, which saves a thread's wake-up.
func (t *connTable[_]) startNextHandler() {
	if len(t.unstartedConns) == 0 {
		t.startingConn = nil
		t.context.instance.changed.Broadcast()
		return
	}
	t.startingConn, t.unstartedConns = t.unstartedConns[0], t.unstartedConns[1:]
	t.startingConn.startHandler()
}

// checkUndeclaredState is for a source of release 0.4.0, for which the sidecar does not check
// AllowsRollouts. Its other part is only a hint.
func (t *connTable[_]) checkUndeclaredState(key uint64, part []byte) error {
	if key != undeclaredStatePart || t.server.AllowsRollouts {
		return nil
	}
	var undeclared undeclaredState
	if err := json.Unmarshal(part, &undeclared); err != nil {
		return err
	}
	var names []string
	variables, work := undeclared.Variables, undeclared.Work
	for _, set := range []nameSet{variables.Values, variables.References, work.Goroutines, work.Timers} {
		for name := range set {
			names = append(names, "`"+name+"`")
		}
	}
	if sort.Strings(names); len(names) == 0 {
		return nil
	}
	const format = "the new program would start %.500s anew; declare what must continue, and add %s"
	return MoveRefusal(fmt.Sprintf(format, strings.Join(names, ", "), rolloutOption))
}
