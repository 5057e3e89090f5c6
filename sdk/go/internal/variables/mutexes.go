package variables

import (
	"strings"
	"sync"
	"unsafe"
)

// HeldMutexes has the function that unlocks each.
type HeldMutexes []func()

// UnlockAll has no effect if it is repeated.
func (h *HeldMutexes) UnlockAll() {
	for _, unlock := range *h {
		unlock()
	}
	*h = nil
}

// TryLockMutexes locks the mutexes that the variables reach, a sync.RWMutex for reading. It also
// returns the paths of those that are locked already. The caller must disable collections.
func (s *Set) TryLockMutexes() (held HeldMutexes, lockedPaths []string) {
	visited := map[uintptr]bool{}
	isMutex := func(name string) bool { return name == "sync.Mutex" || name == "sync.RWMutex" }
	s.VisitObjects(isMutex, nil, func(path []byte, typeName string, address uintptr) {
		if visited[address] {
			return
		}
		visited[address] = true
		if tryLock, unlock := getLockMethods(typeName, address); tryLock() {
			held = append(held, unlock)
		} else {
			lockedPaths = append(lockedPaths, strings.ReplaceAll(string(path), "*", ""))
		}
	})
	return held, lockedPaths
}

//go:nocheckptr
func getLockMethods(typeName string, address uintptr) (tryLock func() bool, unlock func()) {
	if typeName == "sync.Mutex" {
		mutex := (*sync.Mutex)(unsafe.Add(nil, address))
		return mutex.TryLock, mutex.Unlock
	}
	mutex := (*sync.RWMutex)(unsafe.Add(nil, address))
	return mutex.TryRLock, mutex.RUnlock
}
