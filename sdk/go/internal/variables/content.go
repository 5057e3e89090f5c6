package variables

import (
	"debug/dwarf"
	"hash/crc32"
	"math/bits"
	"runtime"
	"strings"
)

// hashMultiplier is 2^64 divided by the golden ratio.
const hashMultiplier = 0x9e3779b97f4a7c15

// contentHasher computes a hash of all data that a value reaches. It does not depend on addresses,
// or on the order of a map's entries.
type contentHasher struct {
	*Set
	remainingCost int
	// visited has the targets of pointers, and pending those that are still to be read.
	visited map[variable]bool
	pending []variable
	// skipsChannels is for a registry of connections, whose channels a ticker may fill at any time.
	skipsChannels bool
}

func mixHash(hash, word uint64) uint64 {
	return bits.RotateLeft64((hash^word+1)*hashMultiplier, 29) * hashMultiplier
}

// hashContent adds up the hashes of all objects, so their order and their cycles do not matter.
func (h *contentHasher) hashContent(root variable) uint64 {
	h.visited, h.pending = map[variable]bool{root: true}, []variable{root}
	return h.hashPending()
}

// hashColumn is like hashContent for one field of a slice's or array's elements.
func (h *contentHasher) hashColumn(field *dwarf.StructField, first, length, elementBytes uintptr) (hash uint64) {
	h.visited, h.pending = map[variable]bool{}, nil
	for index := uintptr(0); index < length && h.remainingCost > 0; index++ {
		hash = h.hashValue(hash, field.Type, first+index*elementBytes+uintptr(field.ByteOffset), true)
	}
	return mixHash(hash, uint64(length)) + h.hashPending()
}

func (h *contentHasher) hashPending() (sum uint64) {
	for len(h.pending) > 0 && h.remainingCost > 0 {
		next := h.pending[len(h.pending)-1]
		h.pending = h.pending[:len(h.pending)-1]
		sum += h.hashValue(0, next.valueType, next.address, true)
	}
	return sum
}

// hashValue includes the fields behind a pointer if followsPointers is set, so that the order of
// a slice of pointers matters.
func (h *contentHasher) hashValue(hash uint64, valueType dwarf.Type, address uintptr, followsPointers bool) uint64 {
	if h.remainingCost--; h.isInState(valueType, address) {
		return hash
	}
	switch valueType := removeNames(valueType).(type) {
	case interface{ Basic() *dwarf.BasicType }:
		return h.hashMemory(hash, address, uintptr(valueType.Basic().ByteSize))
	case *dwarf.ArrayType:
		return h.hashElements(hash, valueType.Type, address, uintptr(valueType.Count), followsPointers)
	case *dwarf.FuncType:
		return mixHash(hash, h.hashFunction(readWord(address)))
	case *dwarf.PtrType:
		if followsPointers {
			return h.hashTarget(hash, variable{valueType.Type, readWord(address)})
		}
	case *dwarf.StructType:
		switch {
		case isString(valueType):
			return h.hashMemory(hash, readWord(address), readWord(address+wordBytes))
		case isSlice(valueType) && followsPointers:
			elementType := valueType.Field[0].Type.(*dwarf.PtrType).Type
			return h.hashElements(hash, elementType, readWord(address), readWord(address+wordBytes), true)
		case !isSlice(valueType) && h.classifyType(valueType) == dataKind:
			for _, field := range valueType.Field {
				if !h.Names[field.Name] {
					hash = h.hashValue(hash, field.Type, address+uintptr(field.ByteOffset), followsPointers)
				}
			}
		}
	}
	return hash
}

func (h *contentHasher) hashTarget(hash uint64, target variable) uint64 {
	switch h.classifyType(target.valueType) {
	case mapKind:
		var sum uint64
		if target.address != 0 {
			mapReader{&h.remainingCost, func(entry []variable) {
				var entryHash uint64
				for _, part := range entry {
					entryHash = h.hashValue(entryHash, part.valueType, part.address, true)
				}
				sum += mixHash(entryHash, 0)
			}}.readMap(target.valueType.(*dwarf.StructType), target.address)
		}
		return mixHash(hash, sum)
	case channelKind:
		if target.address != 0 && !h.skipsChannels {
			return h.hashChannel(hash, target)
		}
	case dataKind:
		if target.address == 0 {
			return mixHash(hash, 0)
		}
		if h.remainingCost -= pointerCost; !h.visited[target] {
			h.visited[target], h.pending = true, append(h.pending, target)
		}
		return h.hashValue(mixHash(hash, 1), target.valueType, target.address, false)
	}
	return hash
}

// hashChannel leaves hash unchanged for an open channel that is empty, or holds only tokens without a
// size, as a rate limiter does, or pointers to a library's values, as a pool does.
func (h *contentHasher) hashChannel(hash uint64, channel variable) uint64 {
	getAddress := func(name string) uintptr { return findFieldAddress(channel.valueType, channel.address, name) }
	if readNumber(getAddress("closed"), 4) != 0 {
		hash = mixHash(hash, 1)
	}
	length, capacity, firstIndex := readWord(getAddress("qcount")), readWord(getAddress("dataqsiz")), readWord(getAddress("recvx"))
	if length == 0 || h.visited[channel] {
		return hash
	}
	h.visited[channel] = true
	defer delete(h.visited, channel)
	waiter := findField(findField(channel.valueType, "recvq").Type, "first").Type
	element, isTyped := removeNames(findField(waiter, "elem").Type).(*dwarf.PtrType)
	if readNumber(getAddress("elemsize"), 2) == 0 || isTyped && h.isLibraryPointer(element.Type) {
		return hash
	}
	for index := uintptr(0); isTyped && index < length && h.remainingCost > 0; index++ {
		offset := (firstIndex + index) % capacity * uintptr(element.Type.Size())
		hash = h.hashValue(hash, element.Type, readWord(getAddress("buf"))+offset, true)
	}
	return mixHash(hash, uint64(length)+1)
}

// isLibraryPointer is false for a pointer to a connection.
func (s *Set) isLibraryPointer(valueType dwarf.Type) bool {
	pointer, isPointer := removeNames(valueType).(*dwarf.PtrType)
	if !isPointer {
		return false
	}
	target, isStruct := removeNames(pointer.Type).(*dwarf.StructType)
	return isStruct && s.classifyType(target) == opaqueKind && !isInterface(target) &&
		!strings.Contains(target.StructName, "<") && !IsLibraryName(target.StructName)
}

// hashFunction uses the name, which does not depend on the load address.
func (s *Set) hashFunction(closure uintptr) uint64 {
	if closure == 0 {
		return 0
	}
	entry := readWord(closure)
	if _, isKnown := s.functionHashes[entry]; !isKnown {
		s.functionHashes[entry] = uint64(crc32.ChecksumIEEE([]byte(runtime.FuncForPC(entry).Name())))
	}
	return s.functionHashes[entry]
}

func (h *contentHasher) hashElements(hash uint64, elementType dwarf.Type, first, length uintptr, followsPointers bool) uint64 {
	elementBytes := uintptr(elementType.Size())
	if _, isBasic := removeNames(elementType).(interface{ Basic() *dwarf.BasicType }); isBasic {
		return h.hashMemory(hash, first, length*elementBytes)
	}
	for index := uintptr(0); index < length && h.remainingCost > 0; index++ {
		hash = h.hashValue(hash, elementType, first+index*elementBytes, followsPointers)
	}
	return mixHash(hash, uint64(length))
}

func (h *contentHasher) hashMemory(hash uint64, address, length uintptr) uint64 {
	if h.remainingCost -= int(length / bytesPerCost); h.remainingCost <= 0 {
		return hash
	}
	hash = mixHash(hash, uint64(length))
	for ; length >= wordBytes; address, length = address+wordBytes, length-wordBytes {
		hash = mixHash(hash, uint64(readWord(address)))
	}
	return mixHash(hash, readNumber(address, length))
}

type typeKind int

const (
	// opaqueKind is for a library's type, and for a map of groups of connections.
	opaqueKind typeKind = iota + 1
	mapKind
	channelKind
	dataKind
)

func (s *Set) classifyType(valueType dwarf.Type) typeKind {
	kind := s.typeKinds[valueType]
	if kind != 0 {
		return kind
	}
	kind = opaqueKind
	switch resolved := removeNames(valueType).(type) {
	case interface{ Basic() *dwarf.BasicType }, *dwarf.ArrayType, *dwarf.PtrType, *dwarf.FuncType:
		kind = dataKind
	case *dwarf.StructType:
		if name := resolved.StructName; strings.HasPrefix(name, "hchan<") {
			// The runtime fills the channels of tickers and signals.
			if name != "hchan<time.Time>" && name != "hchan<os.Signal>" {
				kind = channelKind
			}
		} else if !mapPattern.MatchString(name) {
			if isString(resolved) || isSlice(resolved) || s.isData(name) {
				kind = dataKind
			}
		} else if !groupMapPattern.MatchString(name) {
			kind = mapKind
		}
	}
	s.typeKinds[valueType] = kind
	return kind
}
