package variables

import (
	"debug/dwarf"
	"encoding/binary"
	"hash/crc32"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"unsafe"
)

const (
	maxDepth = 6
	// maxElementDepth reaches the fields behind a pointer, but not its references to other elements.
	maxElementDepth = 3
	// SampleCost and FullCost limit the values, and words of strings, that are read of one variable.
	SampleCost = 256
	FullCost   = 1 << 24
)

var (
	// mapPattern matches the struct behind a map, before and from Go 1.24.
	mapPattern = regexp.MustCompile(`^(hash|map)<`)
	// No restart creates an empty group of connections again, and no client notices that.
	groupMapPattern = regexp.MustCompile(`^\w+<[^,]*,(map)?\[.*(\*|chan|net\.Conn|io\.)`)
)

// Value describes a variable or a field.
type Value struct {
	Checksum uint32
	// NumberBytes is 0 unless the value is one number, which can be written without its lock.
	NumberBytes uintptr `json:",omitempty"`
	Number      uint64  `json:",omitempty"`
	address     uintptr
}

// SetNumber needs a NumberBytes above 0.
//
//go:nocheckptr
func (v Value) SetNumber(number uint64) {
	switch pointer := unsafe.Add(nil, v.address); v.NumberBytes {
	case 1:
		*(*uint8)(pointer) = uint8(number)
	case 2:
		*(*uint16)(pointer) = uint16(number)
	case 4:
		atomic.StoreUint32((*uint32)(pointer), uint32(number))
	case 8:
		atomic.StoreUint64((*uint64)(pointer), number)
	}
}

// ReadValues returns each variable and field. A map counts by its length.
func (s *Set) ReadValues(maxCost int) map[string]Value { return s.walkValues(maxCost).values }

// HoldsChannels returns whether a variable or field is a map or slice of channels.
func (s *Set) HoldsChannels(name string) bool { return s.walkValues(SampleCost).channelNames[name] }

// ListResources returns, for each interface and each pointer to a library's value outside a
// collection, whether it is not nil.
func (s *Set) ListResources() Names { return s.walkValues(SampleCost).resources }

func (s *Set) walkValues(maxCost int) valueWalker {
	w := valueWalker{Set: s, values: map[string]Value{}, channelNames: Names{}, resources: Names{}}
	for name, value := range s.values {
		w.remainingCost = maxCost
		ignoreFaults(func() { w.addValue(name, value.valueType, value.address, maxDepth, false) })
	}
	return w
}

type valueWalker struct {
	*Set
	values        map[string]Value
	channelNames  Names
	resources     Names
	remainingCost int
}

// addValue records no number inside a collection, such as a slice or a container/list.
func (w *valueWalker) addValue(name string, valueType dwarf.Type, address uintptr, depth int, isInCollection bool) {
	if w.remainingCost--; depth == 0 || address == 0 || w.isInState(valueType, address) || w.IsIgnored(name) {
		return
	}
	switch valueType := valueType.(type) {
	case interface{ Basic() *dwarf.BasicType }:
		size := uintptr(valueType.Basic().ByteSize)
		w.addMemory(name, address, size)
		_, isFlag := valueType.(*dwarf.BoolType)
		if !isFlag && !isInCollection && size <= wordBytes && valueType.Basic().Name != "uintptr" {
			w.values[name] = Value{w.values[name].Checksum, size, readNumber(address, size), address}
		}
	case *dwarf.TypedefType:
		w.addValue(name, valueType.Type, address, depth, isInCollection)
	case *dwarf.ArrayType:
		w.addElements(name, valueType.Type, address, int(valueType.Count), depth)
	case *dwarf.PtrType:
		target := readWord(address)
		structType, isStruct := valueType.Type.(*dwarf.StructType)
		if !isStruct || !mapPattern.MatchString(structType.StructName) {
			if w.isData(valueType.Type.Common().Name) {
				w.addBytes(name, strconv.AppendBool(nil, target == 0))
			} else if !isInCollection {
				w.resources[name] = target != 0
			}
			w.addValue(name, valueType.Type, target, depth-1, isInCollection)
		} else if !groupMapPattern.MatchString(structType.StructName) {
			w.recordChannels(name, structType.StructName)
			length := 0
			if target != 0 {
				length = int(readWord(target)) // As the compiler implements len.
			}
			w.addLength(name, length)
		}
	case *dwarf.StructType:
		switch structName := valueType.StructName; {
		case isString(valueType):
			w.addString(name, readWord(address), int(readWord(address+wordBytes)))
		case isSlice(valueType):
			elementType := valueType.Field[0].Type.(*dwarf.PtrType).Type
			w.recordChannels(name, structName)
			w.addElements(name, elementType, readWord(address), int(readWord(address+wordBytes)), depth)
		case structName == "runtime.iface" || structName == "runtime.eface":
			if !isInCollection {
				w.resources[name] = readWord(address) != 0
			}
		case w.isData(structName):
			isInCollection = isInCollection || structName == "container/list.List" || structName == "sync/atomic.Bool"
			for _, field := range valueType.Field {
				fieldAddress := address + uintptr(field.ByteOffset)
				w.addValue(name+"."+field.Name, field.Type, fieldAddress, depth-1, isInCollection)
			}
		}
	}
}

func (w *valueWalker) addElements(name string, elementType dwarf.Type, first uintptr, length, depth int) {
	w.addLength(name, length)
	if depth--; depth > maxElementDepth {
		depth = maxElementDepth
	}
	for index := 0; index < length && w.remainingCost > 0; index++ {
		w.addValue(name, elementType, first+uintptr(index)*uintptr(elementType.Size()), depth, true)
	}
}

// addString reads a short string whatever the remaining cost, which other fields may have changed.
func (w *valueWalker) addString(name string, address uintptr, length int) {
	w.addLength(name, length)
	if length > SampleCost && length > w.remainingCost*wordBytes {
		length = SampleCost
	}
	w.remainingCost -= length / wordBytes
	w.addMemory(name, address, uintptr(length))
}

func (w *valueWalker) recordChannels(name, typeName string) {
	if strings.Contains(typeName, "chan ") || strings.Contains(typeName, "chan<- ") {
		w.channelNames[name] = true
	}
}

func (w *valueWalker) addLength(name string, length int) {
	w.addBytes(name, binary.AppendUvarint(nil, uint64(length)))
}

func (w *valueWalker) addMemory(name string, address, length uintptr) {
	checksum := ^w.values[name].Checksum
	for offset := uintptr(0); offset < length; offset++ {
		checksum = crc32.IEEETable[byte(checksum)^readByte(address+offset)] ^ checksum>>8
	}
	w.values[name] = Value{Checksum: ^checksum}
}

func (w *valueWalker) addBytes(name string, data []byte) {
	w.values[name] = Value{Checksum: crc32.Update(w.values[name].Checksum, crc32.IEEETable, data)}
}

// isData is false for a library's type, such as a mutex, a connection or a database pool.
func (s *Set) isData(typeName string) bool {
	name, _, _ := strings.Cut(typeName, "[")
	path := strings.TrimSuffix(name[:strings.LastIndex(name, ".")+1], ".")
	return strings.HasPrefix(name, "struct {") || path == "sync/atomic" || path == "container/list" ||
		isApplicationPackage(path)
}
