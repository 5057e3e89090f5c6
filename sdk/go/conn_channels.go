package splice

import (
	"encoding/json"
	"fmt"
	"time"

	"splice/internal/goroutines"
)

const (
	// Ahead of the pause, a target's startup has this long to close the channels that the source's has.
	startupTimeout  = 3 * time.Second
	startupInterval = 10 * time.Millisecond
)

// encodeClosedChannels returns nil if no variable is a closed channel.
func (c *processChecks) encodeClosedChannels() (encoded []byte) {
	if c.variables.set == nil {
		return nil
	}
	var names []string
	for name, isClosed := range c.variables.set.ListClosedChannels() {
		if isClosed {
			names = append(names, name)
		}
	}
	if len(names) > 0 {
		encoded, _ = json.Marshal(names)
	}
	return encoded
}

// waitForStartup waits while one of the source's closed channels is open and a goroutine may close it.
func (c *processChecks) waitForStartup(closedChannels []byte) {
	var names []string
	if c.variables.set == nil || json.Unmarshal(closedChannels, &names) != nil {
		return
	}
	isAnyOpen := func() (isOpen bool) {
		channels := c.variables.set.ListClosedChannels()
		for _, name := range names {
			isClosed, exists := channels[name]
			isOpen = isOpen || exists && !isClosed
		}
		return isOpen
	}
	for deadline := time.Now().Add(startupTimeout); isAnyOpen() && time.Now().Before(deadline) && len(goroutines.CountStarted()) > 0; {
		time.Sleep(startupInterval)
	}
}

// listFilledChannels returns the open connections' goroutines that wait for a ticker or sleep, and
// refer to a channel that holds values. Such a goroutine is idle although it has work.
func (t *connTable[_]) listFilledChannels(dump []goroutines.Goroutine) streamsByFunction {
	set, filled := t.checks.variables.set, streamsByFunction{}
	if set == nil {
		return filled
	}
	streams, stacks := map[uintptr]StreamID{}, map[string]goroutines.Stack{}
	for stream, conn := range t.conns {
		if address := conn.labelsAddress.Load(); address != 0 && !conn.record.IsClosed {
			streams[address] = stream
		}
	}
	for _, goroutine := range dump {
		stacks[goroutine.ID] = goroutine.Stack
	}
	set.VisitFilledChannels(func(id string, labelsAddress uintptr) []string {
		if streams[labelsAddress] == 0 || t.checks.localNames.HasFunction(stacks[id].GetName()) {
			return nil
		}
		return stacks[id]
	}, func(id string, labelsAddress uintptr) {
		name := stacks[id].GetName()
		filled[name] = append(filled[name], streams[labelsAddress])
	})
	return filled
}

// findLostChannels accepts a channel that a restart fills too, such as a pool.
func (t *connTable[_]) findLostChannels() (losses []loss) {
	expected := t.checks.work.FilledChannels
	if len(expected) == 0 {
		return nil
	}
	actual := t.listFilledChannels(goroutines.Dump())
	for _, name := range listSortedKeys(expected) {
		if missing := subtractIDs(expected[name], actual[name]); len(missing) > 0 {
			const format = "the goroutine `%s` waits for a time while its channel holds values; take a Hold, or name it in LocalVariables"
			losses = append(losses, loss{fmt.Sprintf(format, name), missing})
		}
	}
	return losses
}
