package splice

import (
	"log"
	"time"
)

// moveHooks runs HandleDrain, HandleFreeze and HandleAbort one at a time. An unfinished hook has a
// hold, so no snapshot falls inside it.
type moveHooks struct {
	// running is the hold of the unfinished drain or freeze hook.
	running *hold
	// freezeDeadline is, for HandleFreeze, until when an abort keeps the clients waiting for it.
	freezeDeadline time.Time
	// isAbortQueued means that HandleAbort waits for that hook, or runs after it.
	isAbortQueued bool
	// suspendsQueues starts no handler while an abort waits for its hooks.
	suspendsQueues bool
}

func (i *instance) callHook(m *move, name string, hook func() error, freezeDeadline time.Time) error {
	i.waitUntil(func() bool { return i.isAborted(m) || !i.hooks.isAbortQueued })
	if i.isAborted(m) {
		return errMoveAborted
	}
	running := &hold{cause: name}
	i.hooks.running, i.hooks.freezeDeadline = running, freezeDeadline
	i.acquireHold(running)
	defer func() {
		i.hooks.running = nil
		i.releaseHold(running)
		i.changed.Broadcast()
	}()
	return callIfSet(hook)
}

// callFreezeHook calls HandleFreeze, unless this move has done so.
func (i *instance) callFreezeHook(m *move) error {
	if m.hasCalledFreezeHook {
		return nil
	}
	m.hasCalledFreezeHook = true
	deadline := time.Now().Add(i.timeouts.FreezeHook.Duration())
	return i.callHook(m, "HandleFreeze", i.service.HandleFreeze, deadline)
}

// callAbortHook returns once client events may run. HandleAbort may then still wait for a slow hook.
func (i *instance) callAbortHook() error {
	if i.hooks.isAbortQueued {
		return nil // That call also stands for the moves that have failed since.
	}
	i.hooks.suspendsQueues = true
	defer func() {
		i.hooks.suspendsQueues = false
		i.changed.Broadcast()
	}()
	isHookFinished := func() bool { return i.hooks.running == nil }
	if timeout := time.Until(i.hooks.freezeDeadline); timeout > 0 {
		i.waitWithTimeout(timeout, isHookFinished)
	}
	if isHookFinished() {
		i.runAbortHook()
		return nil
	}
	i.hooks.isAbortQueued = true
	queued := &hold{cause: "HandleAbort"}
	i.acquireHold(queued)
	go func() {
		i.lockService(&task{})
		defer i.unlockService()
		if i.waitUntil(isHookFinished); i.phase != stopped {
			i.runAbortHook()
		}
		i.hooks.isAbortQueued = false
		i.releaseHold(queued)
		i.changed.Broadcast()
	}()
	return nil
}

// runAbortHook only logs an error, because an aborted move costs no connection.
func (i *instance) runAbortHook() {
	if err := catchPanic(func() error { return callIfSet(i.service.HandleAbort) }); err != nil {
		log.Printf("HandleAbort failed: %v", err)
	}
}
