package variables

import (
	"debug/dwarf"
	"reflect"
	"unsafe"
)

// runtimeTypeAttribute is DW_AT_go_runtime_type.
const runtimeTypeAttribute dwarf.Attr = 0x2904

// typeIndex finds the type of an interface's value by the address of the runtime's descriptor.
type typeIndex struct {
	offsets map[uintptr]dwarf.Offset
	// baseAddress is what each runtimeTypeAttribute is relative to.
	baseAddress uintptr
}

func (t *typeIndex) addEntry(entry *dwarf.Entry, name string) {
	address, _ := entry.Val(runtimeTypeAttribute).(uint64)
	if address == 0 {
		return
	}
	if t.offsets[uintptr(address)] = entry.Offset; name == "int" {
		t.baseAddress = reflect.ValueOf(reflect.TypeOf(0)).Pointer() - uintptr(address)
	}
}

// readTypeAddress returns the address of the runtime's descriptor, or 0 for a nil interface.
func readTypeAddress(interfaceType *dwarf.StructType, address uintptr) uintptr {
	typeAddress := readWord(address)
	if typeAddress != 0 && interfaceType.StructName == "runtime.iface" {
		return readWord(typeAddress + wordBytes)
	}
	return typeAddress
}

func getRuntimeType(typeAddress uintptr) reflect.Type {
	var sample any
	*(*uintptr)(unsafe.Pointer(&sample)) = typeAddress
	return reflect.TypeOf(sample)
}

// readDynamicValue returns the value of the interface at address. Its valueType is nil if the
// debugging information lacks the type, as it may if no variable, field or parameter has it.
func (s *Set) readDynamicValue(typeAddress, address uintptr) variable {
	offset, isKnown := s.types.offsets[typeAddress-s.types.baseAddress]
	if !isKnown {
		return variable{}
	}
	valueType, err := s.closures.data.Type(offset)
	if err != nil {
		return variable{}
	}
	if isPointerShaped(valueType) {
		return variable{valueType, address + wordBytes}
	}
	return variable{valueType, readWord(address + wordBytes)}
}

// isPointerShaped returns whether an interface stores such a value directly, without a pointer to it.
func isPointerShaped(valueType dwarf.Type) bool {
	switch valueType := removeNames(valueType).(type) {
	case *dwarf.PtrType, *dwarf.FuncType:
		return true
	case *dwarf.ArrayType:
		return valueType.Count == 1 && isPointerShaped(valueType.Type)
	case *dwarf.StructType:
		return len(valueType.Field) == 1 && isPointerShaped(valueType.Field[0].Type)
	}
	return false
}
