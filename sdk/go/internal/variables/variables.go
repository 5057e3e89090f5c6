// Package variables finds the application's package variables in the executable's debugging
// information, and computes their checksums. See journal/undeclared-state.md.
package variables

import (
	"debug/dwarf"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"reflect"
	"regexp"
	"runtime/debug"
	"strconv"
	"strings"
	"unsafe"
)

const (
	// addressOperation is DW_OP_addr.
	addressOperation = 3
	maxDepth         = 6
	wordBytes        = 8
	// maxElementDepth reaches the fields behind a pointer, but not its references to other elements.
	maxElementDepth = 3
	// maxElementCount bounds the time for a large table in a move's pause.
	maxElementCount = 4096
)

// origin gives the load address of a position-independent executable.
var origin byte

var (
	// mapPattern matches the struct behind a map, before and from Go 1.24.
	mapPattern = regexp.MustCompile(`^(hash|map)<`)
	// No restart creates an empty group of connections again, and no client notices that.
	groupMapPattern = regexp.MustCompile(`^\w+<[^,]*,(map)?\[.*(\*|chan|net\.Conn|io\.)`)
)

type variable struct {
	valueType dwarf.Type
	address   uintptr
}

// Set has the variables of package main, and of the other packages of its module.
type Set struct {
	values       map[string]variable
	modulePath   string
	ignoredNames map[string]bool
}

// Find returns an error for a stripped executable. ignoredNames are those of variables or fields.
func Find(ignoredNames []string) (*Set, error) {
	file, err := elf.Open("/proc/self/exe")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	symbols, err := file.Symbols()
	if err != nil {
		return nil, err
	}
	data, err := file.DWARF()
	if err != nil {
		return nil, err
	}
	libraryPath := reflect.TypeOf(Set{}).PkgPath()
	var originAddress uint64
	for _, symbol := range symbols {
		if symbol.Name == libraryPath+".origin" {
			originAddress = symbol.Value
		}
	}
	if originAddress == 0 {
		return nil, fmt.Errorf("symbol %s.origin is missing", libraryPath)
	}
	loadOffset := uintptr(unsafe.Pointer(&origin)) - uintptr(originAddress)
	s := &Set{values: map[string]variable{}, modulePath: "main", ignoredNames: map[string]bool{}}
	if info, ok := debug.ReadBuildInfo(); ok && !strings.HasPrefix(libraryPath, info.Main.Path+"/internal/") {
		s.modulePath = info.Main.Path
	}
	for _, name := range ignoredNames {
		s.ignoredNames[name] = true
	}
	for entries := data.Reader(); ; {
		entry, err := entries.Next()
		if entry == nil {
			return s, err
		}
		name, _ := entry.Val(dwarf.AttrName).(string)
		if entry.Tag != dwarf.TagCompileUnit || !s.isApplicationPackage(name) {
			entries.SkipChildren()
		}
		location, _ := entry.Val(dwarf.AttrLocation).([]byte)
		typeOffset, hasType := entry.Val(dwarf.AttrType).(dwarf.Offset)
		if entry.Tag != dwarf.TagVariable || !hasType || len(location) != 9 || location[0] != addressOperation {
			continue
		}
		valueType, err := data.Type(typeOffset)
		if err != nil {
			return nil, err
		}
		s.values[name] = variable{valueType, loadOffset + uintptr(binary.LittleEndian.Uint64(location[1:]))}
	}
}

func (s *Set) isApplicationPackage(path string) bool {
	return path == "main" || path != "" && strings.HasPrefix(path+"/", s.modulePath+"/")
}

// ComputeChecksums returns a checksum for each variable and field outside state, which is nil or a
// pointer. A map counts by its length, because iterating it beside a writer would end the process.
func (s *Set) ComputeChecksums(state any) map[string]uint32 {
	w := walker{Set: s, checksums: map[string]uint32{}}
	if state != nil {
		w.stateAddress, w.stateBytes = reflect.ValueOf(state).Pointer(), reflect.TypeOf(state).Elem().Size()
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	for name, value := range s.values {
		func() {
			defer func() { _ = recover() }() // Another goroutine was writing a string or slice.
			w.addValue(name, value.valueType, value.address, maxDepth)
		}()
	}
	return w.checksums
}

// walker keeps addresses as integers. A concurrent write can make one invalid, and the runtime ends
// the process if it finds an invalid pointer on a stack.
type walker struct {
	*Set
	stateAddress, stateBytes uintptr
	checksums                map[string]uint32
}

func (w walker) addValue(name string, valueType dwarf.Type, address uintptr, depth int) {
	isInState := address-w.stateAddress < w.stateBytes && valueType.Size() <= int64(w.stateBytes)
	if depth == 0 || address == 0 || isInState || w.ignoredNames[name[strings.LastIndex(name, ".")+1:]] {
		return
	}
	switch valueType := valueType.(type) {
	case interface{ Basic() *dwarf.BasicType }:
		w.addMemory(name, address, uintptr(valueType.Basic().ByteSize))
	case *dwarf.TypedefType:
		w.addValue(name, valueType.Type, address, depth)
	case *dwarf.ArrayType:
		w.addElements(name, valueType.Type, address, int(valueType.Count), depth)
	case *dwarf.PtrType:
		target := readWord(address)
		structType, isStruct := valueType.Type.(*dwarf.StructType)
		if !isStruct || !mapPattern.MatchString(structType.StructName) {
			if w.isData(valueType.Type.Common().Name) {
				w.addBytes(name, strconv.AppendBool(nil, target == 0))
			}
			w.addValue(name, valueType.Type, target, depth-1)
		} else if !groupMapPattern.MatchString(structType.StructName) {
			length := 0
			if target != 0 {
				length = int(readWord(target)) // As the compiler implements len.
			}
			w.addLength(name, length)
		}
	case *dwarf.StructType:
		switch structName := valueType.StructName; {
		case len(valueType.Field) == 2 && valueType.Field[0].Name == "str" && valueType.Field[1].Name == "len":
			w.addMemory(name, readWord(address), readWord(address+wordBytes))
		case len(valueType.Field) == 3 && valueType.Field[0].Name == "array" && valueType.Field[2].Name == "cap":
			elementType := valueType.Field[0].Type.(*dwarf.PtrType).Type
			w.addElements(name, elementType, readWord(address), int(readWord(address+wordBytes)), depth)
		case w.isData(structName):
			for _, field := range valueType.Field {
				w.addValue(name+"."+field.Name, field.Type, address+uintptr(field.ByteOffset), depth-1)
			}
		}
	}
}

func (w walker) addElements(name string, elementType dwarf.Type, first uintptr, length, depth int) {
	w.addLength(name, length)
	if depth--; depth > maxElementDepth {
		depth = maxElementDepth
	}
	for index := 0; index < length && index < maxElementCount; index++ {
		w.addValue(name, elementType, first+uintptr(index)*uintptr(elementType.Size()), depth)
	}
}

func (w walker) addLength(name string, length int) {
	w.addBytes(name, binary.AppendUvarint(nil, uint64(length)))
}

func (w walker) addMemory(name string, address, length uintptr) {
	checksum := ^w.checksums[name]
	for offset := uintptr(0); offset < length; offset++ {
		checksum = crc32.IEEETable[byte(checksum)^readByte(address+offset)] ^ checksum>>8
	}
	w.checksums[name] = ^checksum
}

//go:nocheckptr
func readByte(address uintptr) byte { return *(*byte)(unsafe.Add(nil, address)) }

//go:nocheckptr
func readWord(address uintptr) uintptr { return *(*uintptr)(unsafe.Add(nil, address)) }

func (w walker) addBytes(name string, data []byte) {
	w.checksums[name] = crc32.Update(w.checksums[name], crc32.IEEETable, data)
}

// isData is false for a library's type, such as a mutex, a connection or a database pool.
func (w walker) isData(typeName string) bool {
	name, _, _ := strings.Cut(typeName, "[")
	path := strings.TrimSuffix(name[:strings.LastIndex(name, ".")+1], ".")
	return strings.HasPrefix(name, "struct {") || path == "sync/atomic" || path == "container/list" ||
		w.isApplicationPackage(path)
}
