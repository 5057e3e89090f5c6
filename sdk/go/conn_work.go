package splice

import (
	"fmt"
	"strings"
	"time"

	"splice/internal/goroutines"
	"splice/internal/variables"
)

// A goroutine that ends within this time is not compared with the target's.
const minGoroutineAge = 100 * time.Millisecond

// pendingWork is the application's code that will run later on the source.
type pendingWork struct {
	// Goroutines has, by function, the stream of the handler that has started each.
	Goroutines map[string][]StreamID
	// Timers counts the pending calls of time.AfterFunc by function.
	Timers map[string]int
}

// listLastingGoroutines returns those that handlers have started, and one that reads a feed.
func listLastingGoroutines(canHaveFeed bool) (started map[string][]StreamID, feedReader string) {
	if !canHaveFeed && len(countStartedGoroutines()) == 0 {
		return nil, ""
	}
	earlierStarted, earlierReaders := listGoroutines()
	if len(earlierStarted) == 0 && (!canHaveFeed || len(earlierReaders) == 0) {
		return nil, ""
	}
	time.Sleep(minGoroutineAge)
	laterStarted, laterReaders := listGoroutines()
	started = map[string][]StreamID{}
	for name, counts := range laterStarted {
		for stream, count := range counts {
			for index := 0; index < count && index < earlierStarted[name][stream]; index++ {
				started[name] = append(started[name], stream)
			}
		}
	}
	for _, name := range listSortedKeys(laterReaders) {
		if canHaveFeed && earlierReaders[name] {
			return started, name
		}
	}
	return started, ""
}

func countStartedGoroutines() map[string]int {
	counts := goroutines.CountEntries()
	for name := range counts {
		if !isStartedFunction(name) {
			delete(counts, name)
		}
	}
	return counts
}

func isStartedFunction(name string) bool {
	return name != "main.main" && variables.IsApplicationName(name)
}

// listGoroutines counts the started ones by function and stream.
func listGoroutines() (started map[string]map[StreamID]int, readers map[string]bool) {
	started, readers = map[string]map[StreamID]int{}, map[string]bool{}
	for _, group := range goroutines.List() {
		name, stack := group.GetEntry(), strings.Join(group.Functions, " ")
		if group.Stream != 0 && isStartedFunction(name) {
			if started[name] == nil {
				started[name] = map[StreamID]int{}
			}
			started[name][StreamID(group.Stream)] += group.Count
		}
		// An idle HTTP connection has a reader too.
		isReader := strings.Contains(stack, "internal/poll.(*FD).Read") && !strings.HasPrefix(name, "net/http.")
		if isReader && !variables.IsLibraryName(name) {
			readers[name] = true
		}
	}
	return started, readers
}

// hasAllGoroutines compares totals, because a revision may rename a function.
func (w pendingWork) hasAllGoroutines(initialCounts map[string]int) bool {
	if len(w.Goroutines) == 0 {
		return true
	}
	missingCount := 0
	for _, streams := range w.Goroutines {
		missingCount += len(streams)
	}
	for name, count := range countStartedGoroutines() {
		if count > initialCounts[name] {
			missingCount -= count - initialCounts[name]
		}
	}
	return missingCount <= 0
}

// findMissingGoroutines is slow, so call hasAllGoroutines first.
func (w pendingWork) findMissingGoroutines() (losses []loss) {
	actual, _ := listGoroutines()
	for _, name := range listSortedKeys(w.Goroutines) {
		var missing []StreamID
		for _, stream := range w.Goroutines[name] {
			if actual[name][stream] == 0 {
				missing = append(missing, stream)
			} else {
				actual[name][stream]--
			}
		}
		if len(missing) > 0 {
			losses = append(losses, describeWorkLoss("goroutine", name, missing))
		}
	}
	return losses
}

// findMissingTimers compares totals first, because a revision may rename a function.
func (w pendingWork) findMissingTimers(actual map[string]int) (losses []loss) {
	missingCount := 0
	for _, count := range actual {
		missingCount -= count
	}
	for _, name := range listSortedKeys(w.Timers) {
		if missingCount += w.Timers[name]; actual[name] < w.Timers[name] {
			losses = append(losses, describeWorkLoss("timer", name, nil))
		}
	}
	if missingCount <= 0 {
		return nil
	}
	return losses
}

func describeWorkLoss(kind, name string, streams []StreamID) loss {
	const advice = "start it for a recovered connection, take a Hold, or name it in LocalVariables"
	return loss{fmt.Sprintf("the %s `%s` is unfinished, and no restart creates it again; %s", kind, name, advice), streams}
}
