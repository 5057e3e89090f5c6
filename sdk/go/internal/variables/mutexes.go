package variables

import (
	"reflect"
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
// returns the paths of those that are locked already, and of the variables whose search exceeds MaxCost,
// as their remainder may have a locked one. The caller must disable collections.
func (s *Set) TryLockMutexes() (held HeldMutexes, lockedPaths []string) {
	isHeld, isReported := map[any]bool{}, map[any]bool{}
	w := objectWalker{Set: s, isExhaustive: true, selectsType: func(name string) bool { return lockTypes[name] != nil }}
	lockMutex := func(path []byte, mutex any, tryLock func() bool, unlock func()) {
		switch {
		case isHeld[mutex] || isReported[mutex]:
		case !tryLock():
			isReported[mutex], lockedPaths = true, append(lockedPaths, strings.ReplaceAll(string(path), "*", ""))
		case w.isInsideState:
			// The marshaler of such a value usually locks it.
			unlock()
		default:
			isHeld[mutex], held = true, append(held, unlock)
		}
	}
	// The walker identifies a value by its address, so each copy stays alive and on the heap.
	var copies []*any
	visitCopy := func(path []byte, value any) {
		copies = append(copies, &value)
		address := uintptr(unsafe.Pointer(&value))
		w.visitInterface(append(path, "[]"...), readWord(address), address)
	}
	isSearched := map[any]bool{}
	w.visit = func(path []byte, typeName string, address uintptr) {
		switch it := createPointer(lockTypes[typeName], address).(type) {
		case *sync.Mutex:
			lockMutex(path, it, it.TryLock, it.Unlock)
		case *sync.RWMutex:
			lockMutex(path, it, it.TryRLock, it.RUnlock)
		case *sync.Cond:
			visitCopy(path, it.L)
		case *sync.Map:
			if !isSearched[it] {
				isSearched[it] = true
				it.Range(func(key, value any) bool {
					visitCopy(path, key)
					visitCopy(path, value)
					w.remainingCost -= pointerCost
					return w.remainingCost > 0
				})
			}
		}
	}
	for _, name := range w.visitVariables() {
		lockedPaths = append(lockedPaths, name+" (too large to search)")
	}
	return held, lockedPaths
}

// lockTypes has the library types that are or may refer to a mutex of the application.
var lockTypes = map[string]reflect.Type{
	"sync.Mutex":   reflect.TypeOf((*sync.Mutex)(nil)),
	"sync.RWMutex": reflect.TypeOf((*sync.RWMutex)(nil)),
	"sync.Cond":    reflect.TypeOf((*sync.Cond)(nil)),
	"sync.Map":     reflect.TypeOf((*sync.Map)(nil)),
}

//go:nocheckptr
func createPointer(pointerType reflect.Type, address uintptr) any {
	return reflect.NewAt(pointerType.Elem(), unsafe.Add(nil, address)).Interface()
}
