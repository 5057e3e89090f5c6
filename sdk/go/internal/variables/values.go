package variables

import (
	"debug/dwarf"
	"hash/crc32"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"unsafe"
)

const (
	// maxDepth limits the fields that have a name of their own.
	maxDepth = 6
	// MaxCost limits the values that are read of one collection. A pointer counts as pointerCost
	// values, and bytesPerCost bytes of text or numbers as one.
	MaxCost      = 1 << 23
	pointerCost  = 16
	bytesPerCost = 64
	// ContentSuffix ends the name of the Value that covers all data behind a variable or field.
	ContentSuffix = "[]"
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
	// IsTooLarge means that the value exceeds MaxCost.
	IsTooLarge bool `json:"-"`
	IsChannel  bool `json:"-"`
	address    uintptr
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

// ReadValues returns each variable and field.
func (s *Set) ReadValues() map[string]Value { return s.walkValues(true).values }

// HoldsChannels returns whether a variable or field is a map or slice of channels.
func (s *Set) HoldsChannels(name string) bool { return s.walkValues(false).channelNames[name] }

// ListResources returns, for each interface and each pointer to a library's value outside a
// collection, whether it is not nil.
func (s *Set) ListResources() Names { return s.walkValues(false).resources }

// ListClosedChannels returns, for each channel outside a collection, whether it is closed.
func (s *Set) ListClosedChannels() Names { return s.walkValues(false).closedChannels }

func (s *Set) walkValues(readsContent bool) valueWalker {
	w := valueWalker{s, map[string]Value{}, Names{}, Names{}, Names{}, readsContent}
	for name, value := range s.values {
		ignoreFaults(func() { w.addValue(name, value.valueType, value.address, maxDepth, false) })
	}
	return w
}

type valueWalker struct {
	*Set
	values         map[string]Value
	channelNames   Names
	resources      Names
	closedChannels Names
	readsContent   bool
}

// addValue records no number or resource if isPrivate is set, as inside an atomic.Bool.
func (w *valueWalker) addValue(name string, valueType dwarf.Type, address uintptr, depth int, isPrivate bool) {
	if address == 0 || w.isInState(valueType, address) || w.IsIgnored(name) {
		return
	}
	if depth == 0 {
		w.addContent(name, variable{valueType, address})
		return
	}
	switch valueType := valueType.(type) {
	case interface{ Basic() *dwarf.BasicType }:
		size := uintptr(valueType.Basic().ByteSize)
		w.addMemory(name, address, size)
		_, isFlag := valueType.(*dwarf.BoolType)
		if !isFlag && !isPrivate && size <= wordBytes && valueType.Basic().Name != "uintptr" {
			w.values[name] = Value{w.values[name].Checksum, size, readNumber(address, size), false, false, address}
		}
	case *dwarf.TypedefType:
		w.addValue(name, valueType.Type, address, depth, isPrivate)
	case *dwarf.ArrayType, *dwarf.FuncType:
		w.addContent(name, variable{valueType, address})
	case *dwarf.PtrType:
		target := readWord(address)
		structType, isStruct := valueType.Type.(*dwarf.StructType)
		if w.classifyType(valueType.Type) == channelKind {
			w.closedChannels[name] = target != 0 && readNumber(findFieldAddress(valueType.Type, target, "closed"), 4) != 0
		}
		if w.classifyType(valueType.Type) == channelKind && w.readsContent {
			w.addContent(name, variable{valueType, address})
			w.values[name+ContentSuffix] = Value{Checksum: w.values[name+ContentSuffix].Checksum, IsChannel: true}
		}
		if !isStruct || !mapPattern.MatchString(structType.StructName) {
			if w.isData(valueType.Type.Common().Name) {
				w.addBytes(name, strconv.AppendBool(nil, target == 0))
			} else if !isPrivate {
				w.resources[name] = target != 0
			}
			w.addValue(name, valueType.Type, target, depth-1, isPrivate)
		} else if !groupMapPattern.MatchString(structType.StructName) {
			w.recordChannels(name, structType.StructName)
			w.addContent(name, variable{valueType, address})
		}
	case *dwarf.StructType:
		switch structName := valueType.StructName; {
		case isString(valueType) || isSlice(valueType) || structName == "container/list.List":
			w.recordChannels(name, structName)
			w.addContent(name, variable{valueType, address})
		case structName == "runtime.iface" || structName == "runtime.eface":
			if !isPrivate {
				w.resources[name] = readWord(address) != 0
			}
			w.addDynamicValue(name, readTypeAddress(valueType, address), address, depth, isPrivate)
		case w.isData(structName):
			isPrivate = isPrivate || structName == "sync/atomic.Bool"
			for _, field := range valueType.Field {
				fieldAddress := address + uintptr(field.ByteOffset)
				w.addValue(name+"."+field.Name, field.Type, fieldAddress, depth-1, isPrivate)
			}
		}
	}
}

// addDynamicValue adds the type and the value of an interface. A library's value counts as nil.
func (w *valueWalker) addDynamicValue(name string, typeAddress, address uintptr, depth int, isPrivate bool) {
	if w.addBytes(name, nil); typeAddress == 0 {
		return
	}
	dataType := getRuntimeType(typeAddress)
	isPointer := dataType.Kind() == reflect.Pointer
	if isPointer {
		dataType = dataType.Elem()
	}
	if path := dataType.PkgPath(); path != "" && !isApplicationPackage(path) {
		return
	}
	w.addBytes(name, []byte(dataType.String()))
	if value := w.readDynamicValue(typeAddress, address); value.valueType != nil {
		// Any value but a pointer's target is immutable, and may be in read-only memory.
		w.addValue(name, value.valueType, value.address, depth-1, isPrivate || !isPointer)
	}
}

func (w *valueWalker) addContent(name string, value variable) {
	if !w.readsContent {
		return
	}
	hasher := contentHasher{Set: w.Set, remainingCost: MaxCost}
	hasher.skipsChannels = w.channelNames[name] || w.canHoldConnection(value.valueType)
	addHash := func(name string, computeHash func() uint64) {
		// A fault leaves this entry, which counts as a change.
		w.values[name+ContentSuffix] = Value{}
		checksum := uint32(mixHash(computeHash(), 0) >> 32)
		w.values[name+ContentSuffix] = Value{Checksum: checksum, IsTooLarge: hasher.remainingCost <= 0}
	}
	elementType, first, length := readElements(value)
	element, isStruct := removeNames(elementType).(*dwarf.StructType)
	if !isStruct || !w.isData(element.StructName) || len(element.Field) == 0 || w.channelNames[name] {
		addHash(name, func() uint64 { return hasher.hashContent(value) })
		return
	}
	for _, field := range element.Field {
		if !w.Names[field.Name] {
			addHash(name+"."+field.Name, func() uint64 { return hasher.hashColumn(field, first, length, uintptr(element.Size())) })
		}
	}
}

func (w *valueWalker) recordChannels(name, typeName string) {
	if strings.Contains(typeName, "chan ") || strings.Contains(typeName, "chan<- ") {
		w.channelNames[name] = true
	}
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
	name, _, _ := strings.Cut(strings.TrimPrefix(typeName, "noalg."), "[")
	path := strings.TrimSuffix(name[:strings.LastIndex(name, ".")+1], ".")
	return strings.HasPrefix(name, "struct {") || path == "sync/atomic" || path == "container/list" ||
		isApplicationPackage(path)
}
