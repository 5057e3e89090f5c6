package variables

import (
	"debug/dwarf"
	"runtime/debug"
	"unsafe"
)

// Addresses are integers. A concurrent write can make one invalid, and the runtime ends the process
// if it finds an invalid pointer on a stack.

const wordBytes = 8

// ignoreFaults ends read at a fault, which means that another goroutine was writing the value.
func ignoreFaults(read func()) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	read()
}

//go:nocheckptr
//go:norace
func readByte(address uintptr) byte { return *(*byte)(unsafe.Add(nil, address)) }

//go:nocheckptr
//go:norace
func readWord(address uintptr) uintptr { return *(*uintptr)(unsafe.Add(nil, address)) }

func readNumber(address, size uintptr) (number uint64) {
	if size == wordBytes {
		return uint64(readWord(address))
	}
	for index := uintptr(0); index < size; index++ {
		number |= uint64(readByte(address+index)) << (8 * index)
	}
	return number
}

func isString(valueType *dwarf.StructType) bool {
	return len(valueType.Field) == 2 && valueType.Field[0].Name == "str" && valueType.Field[1].Name == "len"
}

func isSlice(valueType *dwarf.StructType) bool {
	return len(valueType.Field) == 3 && valueType.Field[0].Name == "array" && valueType.Field[2].Name == "cap"
}

// readElements returns a nil elementType unless value is a slice or an array.
func readElements(value variable) (elementType dwarf.Type, first, length uintptr) {
	switch valueType := removeNames(value.valueType).(type) {
	case *dwarf.ArrayType:
		return valueType.Type, value.address, uintptr(valueType.Count)
	case *dwarf.StructType:
		if isSlice(valueType) {
			return valueType.Field[0].Type.(*dwarf.PtrType).Type, readWord(value.address), readWord(value.address + wordBytes)
		}
	}
	return nil, 0, 0
}

// findField follows names and pointers to a struct. It returns nil if that has no such field.
func findField(valueType dwarf.Type, name string) *dwarf.StructField {
	switch valueType := valueType.(type) {
	case *dwarf.TypedefType:
		return findField(valueType.Type, name)
	case *dwarf.PtrType:
		return findField(valueType.Type, name)
	case *dwarf.StructType:
		for _, field := range valueType.Field {
			if field.Name == name {
				return field
			}
		}
	}
	return nil
}

func removeNames(valueType dwarf.Type) dwarf.Type {
	if typedef, ok := valueType.(*dwarf.TypedefType); ok {
		return removeNames(typedef.Type)
	}
	return valueType
}
