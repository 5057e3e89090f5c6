package splice

import (
	"unsafe"

	"splice/internal/variables"
)

// activatedTimers describes the timers that HandleActivate has set.
type activatedTimers struct {
	isOriginal map[variables.Timer]bool
	counts     map[variables.TimerKind]int
	// capturesConnection has the kinds of which one has captured a connection.
	capturesConnection map[variables.TimerKind]bool
}

func (t *connTable[_]) listTimers() (timers []variables.Timer) {
	if t.checks.variables.set == nil {
		return nil
	}
	for _, timer := range t.checks.variables.set.ListPendingTimers() {
		if !t.checks.localNames.HasFunction(timer.Function) {
			timers = append(timers, timer)
		}
	}
	return timers
}

// listAllAddresses is like listAddresses, but includes the closed connections.
func (t *connTable[_]) listAllAddresses() map[uintptr]uint64 {
	ids := make(map[uintptr]uint64, len(t.conns))
	for stream, conn := range t.conns {
		ids[uintptr(unsafe.Pointer(conn))] = uint64(stream)
	}
	return ids
}

func (t *connTable[_]) recordActivatedTimers(earlierTimers []variables.Timer) {
	a := activatedTimers{map[variables.Timer]bool{}, map[variables.TimerKind]int{}, map[variables.TimerKind]bool{}}
	isEarlier, ids := map[variables.Timer]bool{}, t.listAllAddresses()
	for _, timer := range earlierTimers {
		isEarlier[timer] = true
		a.counts[timer.TimerKind]--
	}
	for _, timer := range t.listTimers() {
		if a.counts[timer.TimerKind]++; !isEarlier[timer] {
			a.isOriginal[timer] = true
			if len(t.checks.variables.set.FindCapturedConnections(timer, ids, false)) > 0 {
				a.capturesConnection[timer.TimerKind] = true
			}
		}
	}
	t.checks.activatedTimers = a
}

// countTimers counts, by function, the timers that a target's restarts must set again. It also
// counts those that have replaced an expired timer of HandleActivate, as a periodic one does. The
// target's HandleActivate must set these.
func (t *connTable[_]) countTimers() (counts, replacementCounts map[string]int) {
	counts, replacementCounts = map[string]int{}, map[string]int{}
	set, a, timers := t.checks.variables.set, t.checks.activatedTimers, t.listTimers()
	if len(timers) == 0 {
		return counts, replacementCounts
	}
	ids, hasInterrupted := t.listAllAddresses(), false
	for _, conn := range t.conns {
		hasInterrupted = hasInterrupted || conn.isInterrupted
	}
	// An interrupted handler has not yet stopped the timers of its own connection.
	isOfInterrupted := func(timer variables.Timer) bool {
		owners := set.FindCapturedConnections(timer, ids, true)
		return len(owners) == 1 && t.conns[StreamID(owners[0])].isInterrupted
	}
	exemptCounts := map[variables.TimerKind]int{}
	for _, timer := range timers {
		if a.isOriginal[timer] && exemptCounts[timer.TimerKind] < a.counts[timer.TimerKind] {
			exemptCounts[timer.TimerKind]++
		}
	}
	for _, timer := range timers {
		switch kind := timer.TimerKind; {
		case a.isOriginal[timer] && a.counts[kind] > 0 || hasInterrupted && isOfInterrupted(timer):
		case exemptCounts[kind] < a.counts[kind] &&
			(a.capturesConnection[kind] || len(set.FindCapturedConnections(timer, ids, false)) == 0):
			exemptCounts[kind]++
			replacementCounts[kind.Function]++
		default:
			counts[kind.Function]++
		}
	}
	return counts, replacementCounts
}

// findMissingTimers affects every stream, because a timer may change the shared state.
func (t *connTable[_]) findMissingTimers(expected map[string]int) []loss {
	if len(expected) == 0 || t.checks.variables.set == nil {
		return nil
	}
	actual, _ := t.countTimers()
	return t.describeTimerLosses(listMissingFunctions(expected, actual))
}

func (t *connTable[_]) describeTimerLosses(names []string) (losses []loss) {
	for _, name := range names {
		losses = append(losses, describeWorkLoss("timer", name, t.listStreams()))
	}
	return losses
}

// checkReplacementTimers must follow HandleActivate. It compares no counts, and searches again, as a
// periodic timer is missing while it runs.
func (t *connTable[_]) checkReplacementTimers() {
	work := t.checks.work
	if len(work.ReplacementTimers) == 0 || t.checks.variables.set == nil {
		return
	}
	expected, actual := map[string]int{}, map[string]int{}
	for name := range work.ReplacementTimers {
		expected[name] = 1
	}
	for kind, count := range t.checks.activatedTimers.counts {
		if count > 0 {
			actual[kind.Function] = 1
		}
	}
	var missingNames []string
	t.waitForRebuild(func() bool {
		for _, timer := range t.listTimers() {
			if expected[timer.Function] > 0 {
				actual[timer.Function] = 1
			}
		}
		missingNames = listMissingFunctions(expected, actual)
		return len(missingNames) == 0
	})
	t.interruptAffectedConns(t.describeTimerLosses(missingNames))
}
