package splice

import "sync"

// stateLock serializes a ConnServer's hooks and the functions of its Context.Call. They run without
// the service lock, because they may call a Conn's methods, or wait for a goroutine that does.
type stateLock struct {
	// context is the instance's own, which expects the service lock.
	context *Context
	// callMutex queues the calls without a hold each, which could delay a snapshot forever.
	callMutex sync.Mutex
	// owner is guarded by the service lock.
	owner lockOwner
	// hookWaiterCount is guarded by the service lock. A hook precedes the calls that wait.
	hookWaiterCount int
}

type lockOwner int

const (
	noOwner lockOwner = iota
	hookOwner
	callOwner
)

// runHook needs the service lock. hook may be nil.
func (l *stateLock) runHook(hook func() error) error {
	if hook == nil {
		return nil
	}
	return l.runFunction(hookOwner, hook)
}

func (l *stateLock) runCall(function func() error) error {
	l.callMutex.Lock()
	defer l.callMutex.Unlock()
	return l.context.Call(func() error { return l.runFunction(callOwner, function) })
}

func (l *stateLock) runFunction(owner lockOwner, function func() error) (err error) {
	if l.acquire(owner); l.context.instance.phase == stopped {
		return ErrNotActive
	}
	defer l.release()
	l.context.Await(func() { err = function() })
	return err
}

// runUnlocked is Context.Await for the owner.
func (l *stateLock) runUnlocked(work func()) {
	i, waiter := l.context.instance, &task{}
	i.lockService(waiter)
	owner := l.release()
	i.unlockService()
	defer func() {
		i.lockService(waiter)
		defer i.unlockService()
		l.acquire(owner)
	}()
	if owner == callOwner {
		l.callMutex.Unlock()
		defer l.callMutex.Lock()
	}
	work()
}

// acquire stops waiting if the instance stops.
func (l *stateLock) acquire(owner lockOwner) {
	if owner == hookOwner {
		l.hookWaiterCount++
		defer func() { l.hookWaiterCount-- }()
	}
	l.context.instance.waitUntil(func() bool {
		return l.owner == noOwner && (owner == hookOwner || l.hookWaiterCount == 0)
	})
	l.owner = owner
}

func (l *stateLock) release() (owner lockOwner) {
	owner, l.owner = l.owner, noOwner
	l.context.instance.changed.Broadcast()
	return owner
}
