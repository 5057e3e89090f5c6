package splice

import (
	"encoding/json"
	"fmt"
	"log"
	"reflect"
	"time"
	"unsafe"

	"splice/internal/variables"
)

const (
	// Until the release, a loss refuses the move. That time counts against the freeze timeout.
	earlyRecoveryTimeout = 300 * time.Millisecond
	// A goroutine, such as a hub, may register the connections for their handlers.
	rebuildTimeout  = 100 * time.Millisecond
	rebuildInterval = time.Millisecond
)

// expectation is what the target must have once its handlers have restarted.
type expectation struct {
	Variables variableChanges
	Work      pendingWork
	IsForced  bool
}

// processChecks finds what a move would lose outside the declared state. Its zero value finds
// nothing. See journal/bounded-checks.md.
type processChecks struct {
	isEnabled  bool
	localNames variables.Names
	variables  variableCheck
	// lastingGoroutines are those of a source's last Drain.
	lastingGoroutines map[string][]StreamID
	// work is what a target must start again.
	work     pendingWork
	isForced bool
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

// checkBeforePause does all that takes time in proportion to the data, while clients are served.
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
	var losses []loss
	var started map[string][]StreamID
	var feedReader string
	m := t.context.instance.move
	t.context.Await(func() {
		losses = c.variables.findHiddenLosses()
		started, feedReader = listLastingGoroutines(len(fedStreams) > 0)
	})
	if t.context.instance.isAborted(m) {
		return errMoveAborted
	}
	c.lastingGoroutines = started
	if feedReader != "" && !c.localNames.HasFunction(feedReader) {
		const advice = "a move would lose or repeat its input; name it in LocalVariables to allow that"
		losses = append(losses, loss{fmt.Sprintf("the goroutine `%s` reads a feed, and %s", feedReader, advice), fedStreams})
	}
	if len(losses) > 0 && !m.isForced {
		return MoveRefusal(losses[0].cause)
	}
	t.interruptsAtFreeze = losses
	return nil
}

func (t *connTable[_]) encodeExpectation() ([]byte, error) {
	c := &t.checks
	work := pendingWork{map[string][]StreamID{}, t.countTimers()}
	for name, streams := range c.lastingGoroutines {
		for _, stream := range streams {
			if conn := t.conns[stream]; conn != nil && !conn.record.IsClosed && !c.isLocalFunction(name) {
				work.Goroutines[name] = append(work.Goroutines[name], stream)
			}
		}
	}
	return json.Marshal(expectation{c.variables.captureChanges(t.listAddresses()), work, t.context.IsMoveForced()})
}

func (c *processChecks) restoreExpectation(part []byte) error {
	var expected expectation
	err := json.Unmarshal(part, &expected)
	c.variables.expected, c.work, c.isForced = expected.Variables, expected.Work, expected.IsForced
	entryCount := len(expected.Variables.Values) + len(expected.Variables.References)
	c.hasExpectation = c.isEnabled && entryCount+len(c.work.Goroutines)+len(c.work.Timers) > 0
	if len(c.work.Goroutines) > 0 {
		c.initialGoroutines = countStartedGoroutines()
	}
	return err
}

func (c *processChecks) isLocalFunction(name string) bool {
	return c.localNames.HasFunction(name) || disposablePattern.MatchString(name)
}

func (t *connTable[_]) countTimers() map[string]int {
	if t.checks.variables.set == nil {
		return nil
	}
	counts := t.checks.variables.set.CountTimers()
	for name := range counts {
		if t.checks.isLocalFunction(name) {
			delete(counts, name)
		}
	}
	return counts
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

// compareWithSource needs every handler to have restarted. Only its first call has an effect.
func (t *connTable[_]) compareWithSource() (losses []loss) {
	c := &t.checks
	if !c.hasExpectation {
		return nil
	}
	c.hasExpectation = false
	// HandleActivate may start the work, but only after the release.
	checksWork := t.server.HandleActivate == nil
	isRebuilt := false
	t.waitForRebuild(func() bool {
		losses = c.variables.findLosses(t.listAddresses())
		isRebuilt = len(losses) == 0 && (!checksWork || t.hasAllWork())
		return isRebuilt
	})
	if len(losses) == 0 {
		t.restoreNumbers()
	}
	if checksWork && !isRebuilt {
		losses = append(losses, t.findMissingWork()...)
	}
	return losses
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

func (t *connTable[_]) findMissingTimers() []loss {
	if len(t.checks.work.Timers) == 0 || t.checks.variables.set == nil {
		return nil
	}
	return t.checks.work.findMissingTimers(t.countTimers())
}

func (t *connTable[_]) hasAllWork() bool {
	return t.checks.work.hasAllGoroutines(t.checks.initialGoroutines) && len(t.findMissingTimers()) == 0
}

func (t *connTable[_]) findMissingWork() []loss {
	losses := t.findMissingTimers()
	if !t.checks.work.hasAllGoroutines(t.checks.initialGoroutines) {
		losses = append(losses, t.checks.work.findMissingGoroutines()...)
	}
	return losses
}

// reportMissingWork follows a HandleActivate. Work may have ended by then, so it resets no stream.
func (t *connTable[_]) reportMissingWork() {
	t.context.Call(func() error {
		for _, loss := range t.findMissingWork() {
			log.Printf("the move may not be exact: %s", loss.cause)
		}
		return nil
	})
}

func (t *connTable[_]) waitForRebuild(isRebuilt func() bool) {
	for deadline := time.Now().Add(rebuildTimeout); !isRebuilt() && time.Now().Before(deadline); {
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
