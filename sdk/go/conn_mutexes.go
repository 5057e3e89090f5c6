package splice

import (
	"strings"
	"time"

	"splice/internal/goroutines"
)

const (
	// The pause of a forced move waits this long for an interrupted handler to unlock a mutex.
	mutexTimeout = 200 * time.Millisecond
	// marshalerCheckInterval is the time between two searches for a marshaler that waits for a mutex.
	marshalerCheckInterval = 20 * time.Millisecond
)

// lockMutexes keeps interrupted handlers out of their critical sections until the snapshot is encoded.
// If one is locked, it locks none and returns false, unless isLastAttempt is set.
func (t *connTable[_]) lockMutexes(isLastAttempt bool) bool {
	c := &t.checks
	// A mutex that HandleFreeze has locked looks like one that a handler holds.
	if t.busyCount == 0 || c.variables.set == nil || t.server.HandleFreeze != nil {
		return true
	}
	runOnOneProcessor(func() { c.heldMutexes, c.history.lockedMutexes = c.variables.set.TryLockMutexes() })
	if len(c.history.lockedMutexes) > 0 && !isLastAttempt {
		c.heldMutexes.UnlockAll()
		return false
	}
	return true
}

// runWithHeldMutexes unlocks them after encode, or once a marshaler blocks, as it may need one.
func (c *processChecks) runWithHeldMutexes(encode func()) {
	if len(c.heldMutexes) == 0 {
		encode()
		return
	}
	held, done := c.heldMutexes, make(chan struct{})
	c.heldMutexes = nil
	defer close(done)
	go func() {
		defer held.UnlockAll()
		for !isMarshalerBlocked() {
			select {
			case <-done:
				return
			case <-time.After(marshalerCheckInterval):
			}
		}
	}()
	encode()
}

func isMarshalerBlocked() bool {
	for _, goroutine := range goroutines.Dump() {
		if !goroutine.IsRunning() && strings.Contains(strings.Join(goroutine.Stack, " "), "/internal/value.Encode") {
			return true
		}
	}
	return false
}
