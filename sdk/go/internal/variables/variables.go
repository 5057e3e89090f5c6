// Package variables reads the application's package variables, captured variables and timers through
// the executable's debugging information. See journal/undeclared-state.md.
package variables

import (
	"debug/dwarf"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"reflect"
	"runtime/debug"
	"strings"
	"unsafe"
)

// addressOperation is DW_OP_addr.
const addressOperation = 3

// origin gives the load address of a position-independent executable.
var origin byte

var (
	packagePath = reflect.TypeOf(Names{}).PkgPath()
	libraryPath = strings.TrimSuffix(packagePath, "/internal/variables")
	modulePath  = findModulePath()
)

type variable struct {
	valueType dwarf.Type
	address   uintptr
}

// Names has unqualified names of variables, fields and functions.
type Names map[string]bool

// CreateNames returns a set.
func CreateNames(names []string) Names {
	set := Names{}
	for _, name := range names {
		set[name] = true
	}
	return set
}

// IsIgnored takes the qualified name of a variable or field.
func (n Names) IsIgnored(name string) bool {
	return n[name[strings.LastIndex(name, ".")+1:]]
}

// HasFunction is true for the closures inside a function of the set too.
func (n Names) HasFunction(name string) bool {
	for _, part := range strings.Split(strings.TrimSuffix(name, "-fm"), ".")[1:] {
		if n[part] {
			return true
		}
	}
	return n[name]
}

// Set has the variables of package main, and of the other packages of its module.
type Set struct {
	Names
	values map[string]variable
	// processors is runtime.allp, and goroutines is runtime.allgs.
	processors, goroutines   variable
	stateAddress, stateBytes uintptr
	holderTypes              map[dwarf.Type]bool
	typeKinds                map[dwarf.Type]typeKind
	types                    typeIndex
	closures                 closureReader
	functionHashes           map[uintptr]uint64
	// handler keeps the captured variables alive.
	handler any
}

// Find returns an error for a stripped executable. state is nil or a pointer, and is left out. What
// the function handler captures is included.
func Find(ignoredNames Names, state, handler any) (*Set, error) {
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
	var originAddress uint64
	for _, symbol := range symbols {
		if symbol.Name == packagePath+".origin" {
			originAddress = symbol.Value
		}
	}
	if originAddress == 0 {
		return nil, fmt.Errorf("symbol %s.origin is missing", packagePath)
	}
	loadOffset := uintptr(unsafe.Pointer(&origin)) - uintptr(originAddress)
	s := &Set{Names: ignoredNames, values: map[string]variable{}, holderTypes: map[dwarf.Type]bool{}, handler: handler}
	s.typeKinds, s.functionHashes = map[dwarf.Type]typeKind{}, map[uintptr]uint64{}
	s.types.offsets = map[uintptr]dwarf.Offset{}
	if state != nil {
		s.stateAddress, s.stateBytes = reflect.ValueOf(state).Pointer(), reflect.TypeOf(state).Elem().Size()
	}
	closures := closureReader{data: data, locals: map[string][]local{}, fields: map[string][]local{}}
	if err := s.readEntries(data, loadOffset, closures.locals); err != nil {
		return nil, err
	}
	for _, name := range []string{".rodata", ".data.rel.ro"} {
		if section := file.Section(name); section != nil {
			content, _ := section.Data()
			closures.addLayouts(content)
		}
	}
	s.closures = closures
	// The second word of an interface is the function value.
	address := (*[2]uintptr)(unsafe.Pointer(&s.handler))[1]
	ignoreFaults(func() { closures.addCaptures(s.values, address, maxClosureDepth) })
	return s, nil
}

func (s *Set) readEntries(data *dwarf.Data, loadOffset uintptr, locals map[string][]local) error {
	functionName, isApplication := "", false
	for entries := data.Reader(); ; {
		entry, err := entries.Next()
		if entry == nil {
			return err
		}
		name, _ := entry.Val(dwarf.AttrName).(string)
		location, _ := entry.Val(dwarf.AttrLocation).([]byte)
		typeOffset, hasType := entry.Val(dwarf.AttrType).(dwarf.Offset)
		isVariable := hasType && (entry.Tag == dwarf.TagVariable || entry.Tag == dwarf.TagFormalParameter)
		s.types.addEntry(entry, name)
		switch {
		case entry.Tag == dwarf.TagCompileUnit:
			if isApplication = isApplicationPackage(name); !isApplication && name != "runtime" {
				entries.SkipChildren()
			}
		case entry.Tag == dwarf.TagSubprogram && isApplication:
			functionName = name
		case !isVariable:
			entries.SkipChildren()
		case len(location) != 9 || location[0] != addressOperation:
			closureOffset, _ := entry.Val(closureOffsetAttribute).(int64)
			locals[functionName] = append(locals[functionName], local{name, typeOffset, closureOffset})
		case isApplication || name == "runtime.allp" || name == "runtime.allgs":
			valueType, err := data.Type(typeOffset)
			if err != nil {
				return err
			}
			value := variable{valueType, loadOffset + uintptr(binary.LittleEndian.Uint64(location[1:]))}
			if isApplication {
				s.values[name] = value
			} else if name == "runtime.allp" {
				s.processors = value
			} else {
				s.goroutines = value
			}
		}
	}
}

func (s *Set) isInState(valueType dwarf.Type, address uintptr) bool {
	return address-s.stateAddress < s.stateBytes && valueType.Size() <= int64(s.stateBytes)
}

func findModulePath() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Path != "" && info.Main.Path != libraryPath {
		return info.Main.Path
	}
	return "main"
}

func isApplicationPackage(path string) bool {
	return path == "main" || path != "" && strings.HasPrefix(path+"/", modulePath+"/")
}

// IsApplicationName takes the qualified name of a function or type.
func IsApplicationName(name string) bool {
	return strings.HasPrefix(name, "main.") || strings.HasPrefix(name, modulePath+".") ||
		strings.HasPrefix(name, modulePath+"/")
}

// IsLibraryName is true for the functions of package splice.
func IsLibraryName(name string) bool {
	return strings.HasPrefix(name, libraryPath+".")
}
