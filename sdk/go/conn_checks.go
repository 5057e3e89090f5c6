package splice

import (
	"encoding/json"
	"fmt"
	"log"
	"reflect"
	"runtime"
	"time"
	"unsafe"

	"splice/internal/goroutines"
	"splice/internal/value"
	"splice/internal/variables"
)

const (
	// Until the release, a loss refuses the move. That time counts against the freeze timeout.
	earlyRecoveryTimeout = 300 * time.Millisecond
	// A goroutine, such as a hub, may register the connections for their handlers.
	rebuildTimeout  = 100 * time.Millisecond
	rebuildInterval = time.Millisecond
	// The goroutines that HandleActivate starts get this many times rebuildInterval to set their timers.
	activationIntervalCount = 10
)

// expectation is what the target must have once its handlers have restarted.
type expectation struct {
	Variables variableChanges
	Work      pendingWork
	IsForced  bool
	// SetupNames and IdleNames are those of the source's goroutineHistory.
	SetupNames, IdleNames map[string]bool
	// ConstantIndexes has, by the path from a variable, the objects to which the state points too.
	ConstantIndexes map[string]uint64
}

// processChecks finds what a move would lose outside the declared state. Its zero value finds
// nothing. See journal/bounded-checks.md.
type processChecks struct {
	isEnabled  bool
	localNames variables.Names
	variables  variableCheck
	history    goroutineHistory
	// startedCounts counts the goroutines by function, from the start of a source's pause.
	startedCounts   map[string]int
	activatedTimers activatedTimers
	// heldMutexes keeps interrupted handlers out of the state, from the settling until the snapshot.
	heldMutexes variables.HeldMutexes
	// work is what a target must start again.
	work            pendingWork
	isForced        bool
	constantIndexes map[string]uint64
	// hasExpectation lasts from the restore until the target has been compared.
	hasExpectation bool
	// initialGoroutines counts those that precede the restarts, by function.
	initialGoroutines map[string]int
}

func (s ConnServer[_]) createChecks() processChecks {
	names := variables.CreateNames(s.LocalVariables)
	set, err := variables.Find(names, s.State, s.Handle)
	if err != nil {
		log.Printf("moves cannot check the variables and timers of this executable: %v", err)
	}
	return processChecks{isEnabled: true, localNames: names, variables: createVariableCheck(set)}
}

// checkBeforePause does the checks that are possible while clients are served.
func (t *connTable[_]) checkBeforePause() error {
	c := &t.checks
	if !c.isEnabled {
		return nil
	}
	var fedStreams []StreamID
	for stream, conn := range t.conns {
		if conn.hasUnsolicitedOutput {
			fedStreams = append(fedStreams, stream)
		}
	}
	var dump []goroutines.Goroutine
	var list goroutineList
	var feedReaders []string
	m := t.context.instance.move
	t.context.Await(func() {
		if len(goroutines.CountStarted()) > 0 {
			dump, list = goroutines.Dump(), listGoroutines()
		}
		if len(fedStreams) > 0 {
			feedReaders = listFeedReaders()
		} else if len(list.started) > 0 {
			time.Sleep(minGoroutineAge)
		}
	})
	if t.context.instance.isAborted(m) {
		return errMoveAborted
	}
	c.history.recordDrain(dump, list)
	losses := c.variables.findOversizedValues()
	for _, name := range feedReaders {
		if !c.localNames.HasFunction(name) {
			const advice = "a move would lose or repeat its input; name it in LocalVariables to allow that"
			losses = append(losses, loss{fmt.Sprintf("the goroutine `%s` reads a feed, and %s", name, advice), fedStreams})
		}
	}
	if len(losses) > 0 && !m.isForced {
		return MoveRefusal(losses[0].cause)
	}
	t.interruptsAtFreeze = losses
	return nil
}

func (t *connTable[_]) encodeExpectation(targets map[uint64]value.Object) ([]byte, error) {
	c := &t.checks
	work, changes := t.listPendingWork(), c.variables.captureChanges(t.listAddresses())
	changes.HasInterruptedHandlers = len(t.listConns()) < len(t.conns)
	return json.Marshal(expectation{
		changes, work, t.context.IsMoveForced(), c.history.setupNames, c.history.idleNames, c.findConstantIndexes(targets),
	})
}

func (c *processChecks) restoreExpectation(part []byte) error {
	expected := expectation{IdleNames: c.history.idleNames}
	err := json.Unmarshal(part, &expected)
	c.variables.expected, c.work, c.isForced = expected.Variables, expected.Work, expected.IsForced
	entryCount := len(expected.Variables.Values) + len(expected.Variables.References)
	c.hasExpectation = c.isEnabled && (entryCount > 0 || !c.work.isEmpty())
	c.history.setupNames, c.constantIndexes = expected.SetupNames, expected.ConstantIndexes
	if len(c.work.Goroutines) > 0 {
		c.initialGoroutines = goroutines.CountStarted()
	}
	return err
}

// listAddresses returns the stream of each open connection by its address.
func (t *connTable[_]) listAddresses() map[uintptr]uint64 {
	ids := make(map[uintptr]uint64, len(t.conns))
	for stream, conn := range t.conns {
		if !conn.record.IsClosed {
			ids[uintptr(unsafe.Pointer(conn))] = uint64(stream)
		}
	}
	return ids
}

func (t *connTable[_]) listStreams() (streams []StreamID) {
	for _, id := range t.listAddresses() {
		streams = append(streams, StreamID(id))
	}
	return streams
}

// compareWithSource needs every handler to have restarted. Only its first call has an effect.
func (t *connTable[_]) compareWithSource() (losses []loss) {
	c := &t.checks
	if !c.hasExpectation {
		return nil
	}
	c.hasExpectation = false
	// A restart that has not ended is reset too.
	c.variables.expected.HasInterruptedHandlers = c.variables.expected.HasInterruptedHandlers || t.busyCount > 0
	var missingWork []loss
	t.waitForRebuild(func() bool {
		losses, missingWork = c.variables.findLosses(t.listAddresses()), t.findMissingWork()
		return len(losses)+len(missingWork) == 0
	})
	if len(losses) == 0 {
		t.restoreNumbers()
	}
	return append(losses, missingWork...)
}

// restoreNumbers waits until the restarts no longer count. After a loss it must not run, because a
// number may be an index into what was lost.
func (t *connTable[_]) restoreNumbers() {
	var writes map[variables.Value]uint64
	t.waitForRebuild(func() bool {
		earlierWrites, isRecounted := writes, false
		writes, isRecounted = t.checks.variables.listNumberWrites()
		return !isRecounted || reflect.DeepEqual(writes, earlierWrites)
	})
	for value, number := range writes {
		value.SetNumber(number)
	}
}

func (t *connTable[_]) findMissingWork() (losses []loss) {
	work := t.checks.work
	losses = append(t.findMissingTimers(work.Timers), work.findMissingGoroutines(t.checks.initialGoroutines)...)
	for _, name := range work.LockedMutexes {
		cause := fmt.Sprintf("an interrupted handler may hold the mutex `%s`, and have changed the state in part", name)
		losses = append(losses, loss{cause, t.listStreams()})
	}
	return append(losses, t.findLostChannels()...)
}

// callHandleActivate runs on each holder, so the variables and timers that it sets need no move.
func (t *connTable[_]) callHandleActivate(info InstanceInfo) error {
	if t.server.HandleActivate == nil {
		return nil
	}
	earlierTimers, goroutineCount := t.listTimers(), runtime.NumGoroutine()
	err := t.checks.variables.excludeChanges(func() error { return t.server.HandleActivate(t.context, info) })
	for index := 0; index < activationIntervalCount && runtime.NumGoroutine() > goroutineCount; index++ {
		time.Sleep(rebuildInterval)
	}
	t.recordActivatedTimers(earlierTimers)
	return err
}

func (t *connTable[_]) waitForRebuild(isRebuilt func() bool) {
	// One call may outlast the timeout, so the last must start after it.
	deadline := time.Now().Add(rebuildTimeout)
	for isLast := false; !isRebuilt() && !isLast; isLast = time.Now().After(deadline) {
		t.context.instance.waitWithTimeout(rebuildInterval, func() bool { return false })
	}
}

// interruptAffectedConns is for the losses that can no longer refuse the move.
func (t *connTable[_]) interruptAffectedConns(losses []loss) {
	for _, loss := range losses {
		log.Printf("the move is not exact, and resets %d streams: %s", len(loss.streams), loss.cause)
		for _, stream := range loss.streams {
			if conn := t.conns[stream]; conn != nil && !conn.isInterrupted {
				conn.interruptHandler()
			}
		}
	}
}
