package variables

import (
	"debug/dwarf"
	"runtime"
)

const (
	maxTimerCount = 20_000
	// timerSearchCost limits the search of what one timer has captured.
	timerSearchCost = 100
	// stoppedTimerFlag is timerZombie, from Go 1.23.
	stoppedTimerFlag = 4
)

// pendingStatuses are timerWaiting, timerModifiedEarlier and timerModifiedLater, before Go 1.23.
var pendingStatuses = map[uint32]bool{1: true, 7: true, 8: true}

// TimerKind identifies the calls of time.AfterFunc that run the same code.
type TimerKind struct {
	Function string
	// capturedHash covers the functions that Function has captured, as a helper's wrapper does.
	capturedHash uint64
}

// Timer is a call of time.AfterFunc. Two values are equal if they describe the same call.
type Timer struct {
	TimerKind
	address, closure uintptr
}

// ListPendingTimers returns those that run a function of the application.
func (s *Set) ListPendingTimers() (pending []Timer) {
	isAfterFunc := map[uintptr]bool{}
	offsetsByFunction := map[string][]uintptr{}
	ignoreFaults(func() {
		timerType, timers := s.listTimers()
		for _, timer := range timers {
			if timer == 0 || !isPending(timerType, timer) {
				continue
			}
			callback := readWord(readWord(findFieldAddress(timerType, timer, "f")))
			if _, isKnown := isAfterFunc[callback]; !isKnown {
				isAfterFunc[callback] = runtime.FuncForPC(callback).Name() == "time.goFunc"
			}
			if !isAfterFunc[callback] {
				continue
			}
			closure := readWord(findFieldAddress(timerType, timer, "arg") + wordBytes)
			kind := TimerKind{Function: runtime.FuncForPC(readWord(closure)).Name()}
			if !IsApplicationName(kind.Function) {
				continue
			}
			if _, isKnown := offsetsByFunction[kind.Function]; !isKnown {
				offsetsByFunction[kind.Function] = s.closures.listFunctionOffsets(kind.Function)
			}
			for _, offset := range offsetsByFunction[kind.Function] {
				ignoreFaults(func() { kind.capturedHash = mixHash(kind.capturedHash, s.hashFunction(readWord(closure+offset))) })
			}
			pending = append(pending, Timer{kind, timer, closure})
		}
	})
	return pending
}

// FindCapturedConnections returns the values of ids for the connections that timer has captured.
// With isIndirect, it also searches the captured structs and collections.
func (s *Set) FindCapturedConnections(timer Timer, ids map[uintptr]uint64, isIndirect bool) []uint64 {
	w := referenceWalker{Set: s, ids: ids, visited: map[uintptr]bool{}, remainingCost: timerSearchCost}
	ignoreFaults(func() {
		captures := map[string]variable{}
		s.closures.addCaptures(captures, timer.closure, maxClosureDepth)
		// Without a known layout, the first capture may be a connection, or an interface with one.
		for offset := uintptr(wordBytes); len(captures) == 0 && offset <= 2*wordBytes; offset += wordBytes {
			w.visitAddress(readWord(timer.closure + offset))
		}
		for _, value := range captures {
			structType, isStruct := removeNames(value.valueType).(*dwarf.StructType)
			if isIndirect && s.canHoldConnection(value.valueType) || isStruct && isInterface(structType) ||
				ids[readWord(value.address)] != 0 {
				w.searchValue(value.valueType, value.address)
			}
		}
	})
	return w.IDs
}

// listTimers reads the heap of each processor.
func (s *Set) listTimers() (timerType dwarf.Type, timers []uintptr) {
	heap := findField(findField(s.processors.valueType, "array").Type, "timers")
	offset := uintptr(heap.ByteOffset)
	if inner := findField(heap.Type, "heap"); inner != nil {
		heap, offset = inner, offset+uintptr(inner.ByteOffset)
	}
	// From Go 1.23, an entry is a struct that starts with the pointer.
	entryType := findField(heap.Type, "array").Type.(*dwarf.PtrType).Type
	if timerType = entryType; findField(entryType, "timer") != nil {
		timerType = findField(entryType, "timer").Type
	}
	for _, processor := range readPointers(s.processors.address, wordBytes, maxTimerCount) {
		timers = append(timers, readPointers(processor+offset, uintptr(entryType.Size()), maxTimerCount-len(timers))...)
	}
	return timerType, timers
}

func isPending(timerType dwarf.Type, timer uintptr) bool {
	if status := findField(timerType, "status"); status != nil {
		return pendingStatuses[uint32(readNumber(timer+uintptr(status.ByteOffset), 4))]
	}
	isStopped := readByte(findFieldAddress(timerType, timer, "state"))&stoppedTimerFlag != 0
	return !isStopped && readWord(findFieldAddress(timerType, timer, "when")) != 0
}

func readPointers(slice, entryBytes uintptr, maxCount int) (pointers []uintptr) {
	first, length := readWord(slice), int(readWord(slice+wordBytes))
	for index := 0; index < length && index < maxCount; index++ {
		pointers = append(pointers, readWord(first+uintptr(index)*entryBytes))
	}
	return pointers
}
