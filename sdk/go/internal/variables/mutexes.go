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
// returns the paths of those that are locked already. The caller must disable collections.
func (s *Set) TryLockMutexes() (held HeldMutexes, lockedPaths []string) {
	isHeld, isReported := map[any]bool{}, map[any]bool{}
	w := objectWalker{Set: s, isExhaustive: true, selectsType: func(name string) bool { return lockTypes[name] != nil }}
	w.visit = func(path []byte, typeName string, address uintptr) {
		visitMutexes(createPointer(lockTypes[typeName], address), func(mutex any, tryLock func() bool, unlock func()) {
			switch {
			case isHeld[mutex] || isReported[mutex]:
			case !tryLock():
				isReported[mutex], lockedPaths = true, append(lockedPaths, strings.ReplaceAll(string(path), "*", ""))
			case w.isInsideState:
				// The encoder may copy a value, and its marshaler would wait forever for the copy's mutex.
				unlock()
			default:
				isHeld[mutex], held = true, append(held, unlock)
			}
		})
	}
	w.visitVariables()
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

func visitMutexes(pointer any, visit func(mutex any, tryLock func() bool, unlock func())) {
	switch it := pointer.(type) {
	case *sync.Mutex:
		visit(it, it.TryLock, it.Unlock)
	case *sync.RWMutex:
		visit(it, it.TryRLock, it.RUnlock)
	case *sync.Cond:
		visitMutexes(it.L, visit)
	case *sync.Map:
		it.Range(func(_, value any) bool {
			if _, isNested := value.(*sync.Map); !isNested {
				visitMutexes(value, visit)
			}
			return true
		})
	}
}
