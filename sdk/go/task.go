package splice

import (
	"fmt"
	"runtime/debug"
	"time"
)

// task is a goroutine that runs service code. A handler starts on the goroutine that has read its
// event, so a handler that never blocks costs no goroutine switch.
type task struct {
	isReader bool
	// blocksEvents keeps the role of the reader with this task while it waits.
	blocksEvents bool
	// hold and queue are those of the handler that the task runs.
	hold hold
	// isHolding means that hold must be acquired before the task releases the lock. Most never do.
	isHolding bool
	queue     *queue
}

func (i *instance) lockService(owner *task) {
	i.mutex.Lock()
	i.currentTask = owner
}

func (i *instance) unlockService() {
	i.currentTask = nil
	i.mutex.Unlock()
}

func (i *instance) checkLocked() {
	if i.currentTask == nil {
		panic("splice: the Context was used outside a handler or inside Await; use Context.Call")
	}
}

// prepareToBlock lets another goroutine read the later events, and returns the current task.
func (i *instance) prepareToBlock() *task {
	i.checkLocked()
	current := i.currentTask
	if current.isHolding {
		current.isHolding = false
		i.acquireHold(&current.hold)
	}
	if current.isReader && !current.blocksEvents {
		current.isReader = false
		go i.readEvents()
	}
	return current
}

// waitUntil releases the service lock until condition is true or the instance has stopped.
func (i *instance) waitUntil(condition func() bool) {
	for i.phase != stopped && !condition() {
		current := i.prepareToBlock()
		i.currentTask = nil
		i.changed.Wait()
		i.currentTask = current
	}
}

func (i *instance) waitWithTimeout(timeout time.Duration, condition func() bool) {
	hasExpired := false
	timer := time.AfterFunc(timeout, func() {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		hasExpired = true
		i.changed.Broadcast()
	})
	defer timer.Stop()
	i.waitUntil(func() bool { return hasExpired || condition() })
}

// blockEventsDuring runs service code that all later events must wait for.
func (i *instance) blockEventsDuring(function func() error) error {
	current := i.currentTask
	current.blocksEvents = true
	defer func() { current.blocksEvents = false }()
	return catchPanic(function)
}

func catchPanic(function func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	return function()
}
