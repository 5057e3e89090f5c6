package variables

import (
	"debug/dwarf"
	"runtime"
)

const (
	maxTimerCount = 20_000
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

// CountTimers returns how many calls of time.AfterFunc are pending for the application's functions.
func (s *Set) CountTimers() map[TimerKind]int {
	counts, isAfterFunc := map[TimerKind]int{}, map[uintptr]bool{}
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
			counts[kind]++
		}
	})
	return counts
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
