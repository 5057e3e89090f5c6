package splice

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"time"

	"splice/internal/goroutines"
)

const (
	// The pause waits this long for a goroutine to become idle or end.
	minGoroutineAge = 100 * time.Millisecond
	// It waits this long if the goroutine's function has been seen idle.
	idleTimeout  = 500 * time.Millisecond
	dumpInterval = time.Millisecond
	// With this many goroutines in the drain, a function is known well enough to shorten the pause.
	minCommonCount = 64
)

// goroutineHistory is what a source has seen of its goroutines.
type goroutineHistory struct {
	// oldIDs has those that precede the last Drain, and handlerNames is the field of its list.
	oldIDs, handlerNames map[string]bool
	// started is that field of the list.
	started streamsByFunction
	// idleNames has the functions that have been idle.
	idleNames map[string]bool
	// setupNames has the functions that a new connection starts before its first Read. It is nil
	// until the service's first connection.
	setupNames map[string]bool
	// hasNewRareGoroutine describes the last dump.
	hasNewRareGoroutine bool
	// sleepingNames has the common functions of the last dump that the pause does not wait for.
	sleepingNames map[string]bool
	// neverIdle has the goroutines that the last pause has awaited in vain.
	neverIdle []goroutines.Goroutine
	// filledChannels and lockedMutexes are the fields of pendingWork for the last pause.
	filledChannels streamsByFunction
	lockedMutexes  []string
}

func (h *goroutineHistory) recordDrain(dump []goroutines.Goroutine, list goroutineList) {
	h.oldIDs, h.handlerNames, h.started = map[string]bool{}, list.handlerNames, list.started
	for _, goroutine := range dump {
		if h.oldIDs[goroutine.ID] = true; goroutine.IsIdle() {
			h.idleNames[goroutine.GetName()] = true
		}
	}
}

// listUnsettled returns the goroutines that may soon become idle or end.
func (h *goroutineHistory) listUnsettled(dump []goroutines.Goroutine) (unsettled []goroutines.Goroutine) {
	h.hasNewRareGoroutine, h.sleepingNames = false, map[string]bool{}
	for _, goroutine := range dump {
		if name := goroutine.GetName(); h.setupNames[name] && goroutine.IsIdle() {
			h.idleNames[name] = true
		}
	}
	for _, goroutine := range dump {
		name, isOld := goroutine.GetName(), h.oldIDs[goroutine.ID]
		if !isOld && goroutine.IsStarted() && len(h.started[name]) < minCommonCount {
			h.hasNewRareGoroutine = true
		}
		isSettled := isOld && !h.handlerNames[name] && !h.idleNames[name] && !goroutine.IsRunning()
		// Such a function is probably a loop around time.Sleep. The target verifies that.
		if len(h.started[name]) >= minCommonCount && !h.idleNames[name] && h.setupNames[name] {
			isSettled, h.sleepingNames[name] = true, true
		}
		if goroutine.IsIdle() && (isOld || !goroutine.IsStarted() || h.setupNames[name]) {
			isSettled, h.idleNames[name] = true, true
		}
		if !isSettled {
			unsettled = append(unsettled, goroutine)
		}
	}
	return unsettled
}

// settleGoroutines waits in the pause until no hold exists and all goroutines are idle at once, so
// that no request or reply is in a channel. Tickers can prevent that, so after minGoroutineAge it
// is enough that each has been idle.
func (t *connTable[_]) settleGoroutines(m *move) error {
	i, h := t.context.instance, &t.checks.history
	h.neverIdle, h.sleepingNames, h.filledChannels, h.lockedMutexes = nil, nil, nil, nil
	var startTime time.Time
	hadFilledChannels := false
	unsettledCounts := map[string]int{}
	for dumpCount := 1; ; dumpCount++ {
		if m.isForced && !i.isAborted(m) {
			i.interruptHolds(m)
		}
		if i.waitUntil(func() bool { return i.isAborted(m) || len(i.holds) == 0 }); i.isAborted(m) {
			return errMoveAborted
		}
		if dumpCount == 1 {
			t.checks.startedCounts = goroutines.CountStarted()
			if startTime = time.Now(); len(t.checks.startedCounts) == 0 && t.busyCount == 0 {
				return nil
			}
		}
		dumpTime := time.Now()
		dump := goroutines.Dump()
		unsettled, timeout := h.listUnsettled(dump), minGoroutineAge
		h.neverIdle = nil
		for _, goroutine := range unsettled {
			if unsettledCounts[goroutine.ID]++; unsettledCounts[goroutine.ID] == dumpCount && !goroutine.IsIdle() {
				h.neverIdle = append(h.neverIdle, goroutine)
				// A handler that is busy without a hold was interrupted, and has had its time.
				if (h.idleNames[goroutine.GetName()] || goroutine.IsRunning()) && t.busyCount == 0 {
					timeout = idleTimeout
				}
			}
		}
		if elapsed := dumpTime.Sub(startTime); len(unsettled) == 0 || elapsed >= timeout {
			if err := t.checkInterruptedHandlers(); err != nil {
				return err
			}
			h.filledChannels = t.listFilledChannels(dump)
			// A writer may have taken its values since the dump, so a further dump must follow a flush.
			isFlushed := len(h.filledChannels) == 0 && !hadFilledChannels
			hadFilledChannels = len(h.filledChannels) > 0
			if (isFlushed || elapsed >= idleTimeout) && t.lockMutexes(elapsed >= mutexTimeout) {
				return nil
			}
		}
		// A dump stops every goroutine, so they get as long to run.
		i.waitWithTimeout(dumpInterval+time.Since(dumpTime), func() bool { return i.isAborted(m) })
	}
}

// checkInterruptedHandlers fails the attempt while such a handler may be writing to the state.
func (t *connTable[_]) checkInterruptedHandlers() error {
	for _, goroutine := range t.checks.history.neverIdle {
		if t.busyCount > 0 && goroutine.IsRunning() && !goroutine.IsStarted() {
			return fmt.Errorf("the handler `%s` still runs after its interruption", goroutine.GetName())
		}
	}
	return nil
}

// runOnOneProcessor keeps other goroutines from running in parallel with function. The runtime ends
// the process if it iterates a map during a write to it. Without a collection, a goroutine that
// wakes meanwhile loses the processor inside such a write only after a whole time slice.
func runOnOneProcessor(function func()) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	function()
}

// recordSetupGoroutines runs before the first Read of the service's first connection.
func (c *Conn[_]) recordSetupGoroutines() {
	// A goroutine shows its function only once it has run.
	isAnyRunning := func() (isRunning bool) {
		for _, goroutine := range goroutines.Dump() {
			isRunning = isRunning || goroutine.IsRunning()
		}
		return isRunning
	}
	for startTime := time.Now(); isAnyRunning() && time.Since(startTime) < idleTimeout; {
		time.Sleep(dumpInterval)
	}
	started, dump := listGoroutines().started, goroutines.Dump()
	c.callService(func() error {
		for _, goroutine := range dump {
			if goroutine.IsIdle() {
				c.table.checks.history.idleNames[goroutine.GetName()] = true
			}
		}
		for name, streams := range started {
			if len(subtractIDs([]StreamID{c.record.Stream}, streams)) == 0 {
				c.table.checks.history.setupNames[name] = true
			}
		}
		return nil
	})
}

// updateGoroutineList avoids the slow list if only common functions have gained or lost goroutines
// since the drain. If no restart creates those again, the older ones refuse the move.
func (c *processChecks) updateGoroutineList() goroutineList {
	if len(c.history.neverIdle) > 0 || c.history.hasNewRareGoroutine {
		return listGoroutines()
	}
	for _, streams := range c.history.started {
		if len(streams) < minCommonCount {
			return listGoroutines()
		}
	}
	return goroutineList{started: c.history.started}
}

// listPendingWork must follow settleGoroutines.
func (t *connTable[_]) listPendingWork() pendingWork {
	c := &t.checks
	work := pendingWork{Goroutines: streamsByFunction{}, NeverIdle: streamsByFunction{}}
	work.Timers, work.ReplacementTimers = t.countTimers()
	work.FilledChannels, work.LockedMutexes = c.history.filledChannels, c.history.lockedMutexes
	if !c.isEnabled || len(c.startedCounts) == 0 {
		return work
	}
	selectOpen := func(streams []StreamID) (open []StreamID) {
		for _, stream := range streams {
			if conn := t.conns[stream]; conn != nil && !conn.record.IsClosed {
				open = append(open, stream)
			}
		}
		return open
	}
	list := c.updateGoroutineList()
	for name, streams := range list.started {
		// A connection's own goroutine, such as its heartbeat, may notice the close only later.
		if open := selectOpen(streams); len(open) > 0 || c.history.setupNames[name] && len(t.conns) == 0 {
			streams = open
		}
		if count := c.startedCounts[name]; len(streams) > count && list.busy == nil {
			streams = streams[:count]
		}
		if len(streams) > 0 && !c.localNames.HasFunction(name) {
			if work.Goroutines[name] = streams; c.history.sleepingNames[name] {
				work.NeverIdle[name] = streams
			}
		}
	}
	for _, goroutine := range c.history.neverIdle {
		name := goroutine.GetName()
		if _, exists := work.NeverIdle[name]; !exists && !c.localNames.HasFunction(name) {
			work.NeverIdle[name] = selectOpen(list.busy[name])
		}
	}
	return work
}
