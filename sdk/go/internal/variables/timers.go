package variables

import (
	"runtime"
)

const maxTimerCount = 20_000

// pendingStatuses are timerWaiting, timerModifiedEarlier and timerModifiedLater.
var pendingStatuses = map[uint64]bool{1: true, 7: true, 8: true}

// CountTimers returns how many calls of time.AfterFunc are pending for each of the application's
// functions. It finds none from Go 1.23, whose runtime has another layout.
func (s *Set) CountTimers() map[string]int {
	counts, remainingCount := map[uintptr]int{}, maxTimerCount
	ignoreFaults(func() {
		timers := findField(findField(s.processors.valueType, "array").Type, "timers")
		timerType := findField(timers.Type, "array").Type
		readField := func(timer uintptr, name string, offset uintptr) uintptr {
			return readWord(timer + uintptr(findField(timerType, name).ByteOffset) + offset)
		}
		isAfterFunc := map[uintptr]bool{}
		for _, processor := range readPointers(s.processors.address, maxTimerCount) {
			for _, timer := range readPointers(processor+uintptr(timers.ByteOffset), remainingCount) {
				if remainingCount--; timer == 0 || !pendingStatuses[uint64(uint32(readField(timer, "status", 0)))] {
					continue
				}
				callback := readWord(readField(timer, "f", 0))
				if _, isKnown := isAfterFunc[callback]; !isKnown {
					isAfterFunc[callback] = runtime.FuncForPC(callback).Name() == "time.goFunc"
				}
				if isAfterFunc[callback] {
					counts[readWord(readField(timer, "arg", wordBytes))]++
				}
			}
		}
	})
	result := map[string]int{}
	for function, count := range counts {
		if name := runtime.FuncForPC(function).Name(); IsApplicationName(name) {
			result[name] += count
		}
	}
	return result
}

func readPointers(slice uintptr, maxCount int) (pointers []uintptr) {
	first, length := readWord(slice), int(readWord(slice+wordBytes))
	for index := 0; index < length && index < maxCount; index++ {
		pointers = append(pointers, readWord(first+uintptr(index)*wordBytes))
	}
	return pointers
}
