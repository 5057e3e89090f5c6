package splice

import (
	"fmt"
	"strings"
	"time"

	"splice/internal/goroutines"
	"splice/internal/variables"
)

const (
	feedSampleCount    = 7
	feedSampleInterval = 20 * time.Millisecond
)

// streamsByFunction has, for each goroutine of a function, the stream of its handler.
type streamsByFunction map[string][]StreamID

// pendingWork is the application's code that will run later on the source.
type pendingWork struct {
	// Goroutines has those that handlers have started.
	Goroutines streamsByFunction
	// NeverIdle has the handlers and their goroutines that were not idle in the whole pause. A loop
	// around time.Sleep is not idle on the target either. Any other was in the middle of its work.
	NeverIdle streamsByFunction
	// Timers counts the pending calls of time.AfterFunc by function.
	Timers map[string]int
	// ReplacementTimers counts those that stand for an expired timer of HandleActivate.
	ReplacementTimers map[string]int
	// FilledChannels has the goroutines that wait for a time and refer to a channel with values.
	FilledChannels streamsByFunction
	// LockedMutexes has those that stayed locked beside an interrupted handler.
	LockedMutexes []string
}

func (w pendingWork) isEmpty() bool {
	return len(w.Goroutines)+len(w.NeverIdle)+len(w.Timers)+len(w.FilledChannels)+len(w.LockedMutexes) == 0
}

// goroutineList describes the goroutines of this process.
type goroutineList struct {
	// started has the goroutines that handlers have started, and busy those and the handlers that
	// are not idle.
	started, busy streamsByFunction
	// handlerNames has the functions of all handlers and their goroutines.
	handlerNames map[string]bool
	// readers has the functions that read a socket or pipe.
	readers map[string]bool
}

func listGoroutines() goroutineList {
	list := goroutineList{streamsByFunction{}, streamsByFunction{}, map[string]bool{}, map[string]bool{}}
	for _, group := range goroutines.List() {
		name, stream := group.GetName(), StreamID(group.Stream)
		for index := 0; index < group.Count && stream != 0 && name != ""; index++ {
			if list.handlerNames[name] = true; group.IsStarted() {
				list.started[name] = append(list.started[name], stream)
			}
			if !group.CanBeIdle() {
				list.busy[name] = append(list.busy[name], stream)
			}
		}
		// An idle HTTP connection has a reader too.
		entry := group.Stack[len(group.Stack)-1]
		isReader := strings.Contains(strings.Join(group.Stack, " "), "internal/poll.(*FD).Read")
		if isReader && !strings.HasPrefix(entry, "net/http.") && !variables.IsLibraryName(entry) {
			list.readers[entry] = true
		}
	}
	return list
}

// listFeedReaders returns the functions that wait for a socket or pipe most of the time.
func listFeedReaders() (names []string) {
	counts := map[string]int{}
	for index := 0; index < feedSampleCount; index++ {
		time.Sleep(feedSampleInterval)
		for name := range listGoroutines().readers {
			counts[name]++
		}
	}
	for _, name := range listSortedKeys(counts) {
		if counts[name] > feedSampleCount/2 {
			names = append(names, name)
		}
	}
	return names
}

// listMissingFunctions returns those with a lower count in actual. A revision may rename a
// function, so one that expected lacks may replace one that actual lacks, if their counts are equal.
func listMissingFunctions(expected, actual map[string]int) (names []string) {
	newFunctionCounts := map[int]int{}
	for name, count := range actual {
		if expected[name] == 0 {
			newFunctionCounts[count]++
		}
	}
	for _, name := range listSortedKeys(expected) {
		if count := expected[name]; actual[name] == 0 && newFunctionCounts[count] > 0 {
			newFunctionCounts[count]--
		} else if actual[name] < count {
			names = append(names, name)
		}
	}
	return names
}

// findMissingGoroutines takes the counts that precede the restarts.
func (w pendingWork) findMissingGoroutines(initialCounts map[string]int) (losses []loss) {
	if len(w.Goroutines)+len(w.NeverIdle) == 0 {
		return nil
	}
	expectedCounts := map[string]int{}
	actualCounts, busyCounts := goroutines.CountStartedAndBusy()
	// The slow list is not needed for a function whose goroutines are all busy here too.
	var idleNames []string
	for _, name := range listSortedKeys(w.NeverIdle) {
		if busyCounts[name] < actualCounts[name] || busyCounts[name]-initialCounts[name] < len(w.NeverIdle[name]) {
			idleNames = append(idleNames, name)
		}
	}
	for name, streams := range w.Goroutines {
		expectedCounts[name] = len(streams)
	}
	for name := range actualCounts {
		actualCounts[name] -= initialCounts[name]
	}
	missingNames := listMissingFunctions(expectedCounts, actualCounts)
	if len(missingNames)+len(idleNames) == 0 {
		return nil
	}
	addLosses := func(names []string, expected, actual streamsByFunction) {
		for _, name := range names {
			if missing := subtractIDs(expected[name], actual[name]); len(missing) > 0 {
				losses = append(losses, describeWorkLoss("goroutine", name, missing))
			}
		}
	}
	actual := listGoroutines()
	addLosses(missingNames, w.Goroutines, actual.started)
	addLosses(idleNames, w.NeverIdle, actual.busy)
	return losses
}

func describeWorkLoss(kind, name string, streams []StreamID) loss {
	const advice = "start it for a recovered connection, take a Hold, or name it in LocalVariables"
	return loss{fmt.Sprintf("the %s `%s` is unfinished, and no restart creates it again; %s", kind, name, advice), streams}
}
