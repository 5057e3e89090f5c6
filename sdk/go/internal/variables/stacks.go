package variables

import (
	"bytes"
	"debug/dwarf"
	"os"
	"reflect"
	"strconv"
	"strings"
	"time"
)

const (
	maxGoroutineCount = 1 << 20
	maxStackBytes     = 64 << 10
	// A word that is further from a stack is no address in the heap.
	maxHeapBytes = 1 << 38
)

var (
	// The runtime fills channels of these types. A reflect.Type points to the runtime's descriptor.
	timeType   = reflect.ValueOf(reflect.TypeOf(time.Time{})).Pointer()
	signalType = reflect.ValueOf(reflect.TypeOf((*os.Signal)(nil)).Elem()).Pointer()
	boolType   = reflect.ValueOf(reflect.TypeOf(false)).Pointer()
)

// fieldOffsets has the offsets of a struct's fields by name.
type fieldOffsets map[string]uintptr

func listFieldOffsets(valueType dwarf.Type) fieldOffsets {
	if pointer, isPointer := removeNames(valueType).(*dwarf.PtrType); isPointer {
		return listFieldOffsets(pointer.Type)
	}
	offsets := fieldOffsets{}
	for _, field := range removeNames(valueType).(*dwarf.StructType).Field {
		offsets[field.Name] = uintptr(field.ByteOffset)
	}
	return offsets
}

// channelLayout has the offsets in runtime.hchan.
type channelLayout struct{ length, capacity, elementBytes, elementType, sendIndex, receiveIndex uintptr }

// isFilledChannel tests the invariants of a channel, as address may be that of any object. Booleans and
// values without a size are tokens of a semaphore, and do not count.
func (l channelLayout) isFilledChannel(address uintptr) bool {
	length, capacity := readWord(address+l.length), readWord(address+l.capacity)
	if length == 0 || length > capacity || capacity > 1<<30 {
		return false
	}
	firstIndex, elementType := readWord(address+l.receiveIndex), readWord(address+l.elementType)
	elementBytes := uintptr(readNumber(address+l.elementBytes, 2))
	return firstIndex < capacity && (firstIndex+length)%capacity == readWord(address+l.sendIndex) && elementBytes > 0 &&
		elementType != timeType && elementType != signalType && elementType != boolType && readWord(elementType) == elementBytes
}

// VisitFilledChannels visits each goroutine that sleeps or waits for a channel of times, if its stack
// refers to a channel that holds values. listFunctions returns the functions on a goroutine's stack,
// the innermost first, or nil to skip it.
func (s *Set) VisitFilledChannels(listFunctions func(id string, labels uintptr) []string, visit func(id string, labels uintptr)) {
	ignoreFaults(func() {
		goroutineType := findField(s.goroutines.valueType, "array").Type
		waiterType := findField(goroutineType, "waiting").Type
		g, waiter := listFieldOffsets(goroutineType), listFieldOffsets(waiterType)
		c := listFieldOffsets(findField(waiterType, "c").Type)
		layout := channelLayout{c["qcount"], c["dataqsiz"], c["elemsize"], c["elemtype"], c["sendx"], c["recvx"]}
		pointerOffset := g["sched"] + listFieldOffsets(findField(goroutineType, "sched").Type)["sp"]
		endOffset := g["stack"] + listFieldOffsets(findField(goroutineType, "stack").Type)["hi"]
		offsetsByFunction := map[string][]uintptr{}
		var pools map[uintptr]bool
		isQueue := func(address uintptr) bool {
			if !layout.isFilledChannel(address) {
				return false
			}
			if pools == nil {
				pools = s.findSharedPools()
			}
			return !pools[address]
		}
		for _, goroutine := range readPointers(s.goroutines.address, wordBytes, maxGoroutineCount) {
			ignoreFaults(func() {
				id, labels := strconv.FormatUint(uint64(readWord(goroutine+g["goid"])), 10), readWord(goroutine+g["labels"])
				functions := listFunctions(id, labels)
				if len(functions) == 0 {
					return
				}
				waitsForTime := functions[0] == "time.Sleep"
				for it, count := readWord(goroutine+g["waiting"]), 0; it != 0 && count < 1<<16; it, count = readWord(it+waiter["waitlink"]), count+1 {
					waitsForTime = waitsForTime || readWord(readWord(it+waiter["c"])+layout.elementType) == timeType
				}
				if !waitsForTime {
					return
				}
				var offsets []uintptr
				for _, name := range functions {
					if _, isKnown := offsetsByFunction[name]; !isKnown {
						offsetsByFunction[name] = s.listChannelOffsets(name)
					}
					offsets = append(offsets, offsetsByFunction[name]...)
				}
				if searchStack(readWord(goroutine+pointerOffset), readWord(goroutine+endOffset), offsets, isQueue) {
					visit(id, labels)
				}
			})
		}
	})
}

// findSharedPools returns the channels of pointers to a library's type that a variable reaches outside
// any collection, and through no struct with a connection. Any other may belong to a connection.
func (s *Set) findSharedPools() map[uintptr]bool {
	selectsType := func(name string) bool {
		element := strings.TrimPrefix(name, "hchan<*")
		return isConnectionName(name) ||
			element != name && strings.Contains(element, ".") && !IsApplicationName(element) && !IsLibraryName(element)
	}
	channels, ownerPaths := map[string]uintptr{}, Names{}
	s.VisitObjects(selectsType, func(Elements) ([]uintptr, bool) { return nil, false }, func(path []byte, typeName string, address uintptr) {
		switch {
		case bytes.ContainsRune(path, '['):
		case !isConnectionName(typeName):
			channels[string(path)] = address
		case s.values[strings.TrimRight(string(path), "*")].address == 0: // It is a field, not a variable.
			ownerPaths[string(path[:bytes.LastIndexByte(path, '.')+1])] = true
		}
	})
	pools := map[uintptr]bool{}
	for path, address := range channels {
		hasOwner := false
		for ownerPath := range ownerPaths {
			hasOwner = hasOwner || strings.HasPrefix(path, ownerPath)
		}
		pools[address] = pools[address] || !hasOwner
	}
	return pools
}

// searchStack returns whether a word points to a queue, or to an object with one at offsets.
func searchStack(start, end uintptr, offsets []uintptr, isQueue func(uintptr) bool) (isFound bool) {
	isPointer := func(word uintptr) bool {
		return word%wordBytes == 0 && word>>32 != 0 && word+maxHeapBytes-start < 2*maxHeapBytes
	}
	for address := start; address < end && end-start <= maxStackBytes && !isFound; address += wordBytes {
		if word := readWord(address); isPointer(word) {
			ignoreFaults(func() { isFound = isQueue(word) })
			for _, offset := range offsets {
				ignoreFaults(func() {
					field := readWord(word + offset)
					isFound = isFound || isPointer(field) && isQueue(field)
				})
			}
		}
	}
	return isFound
}

// listChannelOffsets returns where the targets of a function's pointer variables have a channel.
func (s *Set) listChannelOffsets(functionName string) (offsets []uintptr) {
	isChannel := func(valueType dwarf.Type) bool {
		pointer, isPointer := removeNames(valueType).(*dwarf.PtrType)
		return isPointer && s.classifyType(pointer.Type) == channelKind
	}
	for _, it := range s.closures.locals[functionName] {
		valueType, _ := s.closures.data.Type(it.typeOffset)
		pointer, isPointer := removeNames(valueType).(*dwarf.PtrType)
		if !isPointer {
			continue
		}
		if strings.HasPrefix(it.name, "&") && isChannel(pointer.Type) {
			offsets = append(offsets, 0)
		} else if target, isStruct := removeNames(pointer.Type).(*dwarf.StructType); isStruct && IsApplicationName(target.StructName) {
			for _, field := range target.Field {
				if isChannel(field.Type) && !s.IsIgnored(field.Name) {
					offsets = append(offsets, uintptr(field.ByteOffset))
				}
			}
		}
	}
	return offsets
}
