package variables

import (
	"debug/dwarf"
	"reflect"
	"strconv"
	"strings"
)

// maxPathBytes limits the depth of the search.
const maxPathBytes = 1024

// ObjectVisitor gets an object's path, such as `main.roles["admin"]*`, which is valid during the call.
type ObjectVisitor func(path []byte, typeName string, address uintptr)

// Elements describes an array or a slice.
type Elements struct {
	Path                        []byte
	First, Length, ElementBytes uintptr
	// IsFlat means that the elements point to nothing that the search would visit.
	IsFlat bool
	// FlatTargetBytes is above 0 if each element is a pointer to a flat value of that size.
	FlatTargetBytes uintptr
}

// ReadTarget needs a FlatTargetBytes above 0.
func (e Elements) ReadTarget(index uintptr) uintptr { return readWord(e.First + index*wordBytes) }

// IndexSelector returns the indexes of the elements to search, unless it selects all.
type IndexSelector func(Elements) (indexes []uintptr, selectsAll bool)

// VisitObjects visits what the variables reach outside the state, if selectsType accepts its type's name.
// selectIndexes may be nil.
func (s *Set) VisitObjects(selectsType func(string) bool, selectIndexes IndexSelector, visit ObjectVisitor) {
	w := objectWalker{Set: s, selectsType: selectsType, selectIndexes: selectIndexes, visit: visit}
	w.visitVariables()
}

// visitVariables returns the names of the variables whose search has exhausted MaxCost. An exhaustive
// search has that limit for all variables together, because a pause that times out can lose the state.
func (w *objectWalker) visitVariables() (oversizedNames []string) {
	w.reachingTypes, w.flatTypes = map[dwarf.Type]bool{}, map[dwarf.Type]bool{}
	w.remainingCost = MaxCost
	for name, value := range w.values {
		if !w.IsIgnored(name) {
			w.visited = map[variable]bool{}
			if !w.isExhaustive {
				w.remainingCost = MaxCost
			}
			ignoreFaults(func() { w.visitValue(append(make([]byte, 0, maxPathBytes), name...), value) })
			if w.remainingCost <= 0 {
				oversizedNames = append(oversizedNames, name)
				if w.isExhaustive {
					break
				}
			}
		}
	}
	return oversizedNames
}

type objectWalker struct {
	*Set
	selectsType              func(string) bool
	visit                    ObjectVisitor
	selectIndexes            IndexSelector
	reachingTypes, flatTypes map[dwarf.Type]bool
	visited                  map[variable]bool
	remainingCost            int
	// isExhaustive includes the state, the values of interfaces, and the keys and values of every map.
	// Paths are then not unique.
	isExhaustive bool
	// isInsideState is set while the search is in the state, or in what that points to.
	isInsideState bool
}

func getTypeName(valueType dwarf.Type) string {
	if structType, isStruct := valueType.(*dwarf.StructType); isStruct {
		return structType.StructName
	}
	return valueType.Common().Name
}

func (w *objectWalker) canReachSelection(valueType dwarf.Type) bool {
	canReach, isKnown := w.reachingTypes[valueType]
	if !isKnown {
		canReach = reachesType(valueType, w.selectsType, map[dwarf.Type]bool{})
		w.reachingTypes[valueType] = canReach
	}
	return canReach
}

func (w *objectWalker) visitValue(path []byte, value variable) {
	if w.remainingCost--; len(path) > maxPathBytes || !w.canReachSelection(value.valueType) {
		return
	}
	if !w.isInsideState && w.isInState(value.valueType, value.address) {
		if !w.isExhaustive {
			return
		}
		w.isInsideState = true
		defer func() { w.isInsideState = false }()
	}
	if name := getTypeName(value.valueType); w.selectsType(name) {
		w.visit(path, name, value.address)
	}
	if elementType, first, length := readElements(value); elementType != nil {
		if _, isBasic := removeNames(elementType).(interface{ Basic() *dwarf.BasicType }); !isBasic {
			w.visitElements(elementType, Elements{path, first, length, uintptr(elementType.Size()), w.isFlat(elementType), 0})
		}
		return
	}
	switch valueType := removeNames(value.valueType).(type) {
	case *dwarf.PtrType:
		target := variable{valueType.Type, readWord(value.address)}
		if w.remainingCost -= pointerCost; target.address == 0 || w.remainingCost <= 0 {
			return
		}
		if !w.visited[target] {
			w.visited[target] = true
			w.visitValue(append(path, '*'), target)
		} else if name := getTypeName(target.valueType); w.selectsType(name) {
			w.visit(append(path, '*'), name, target.address)
		}
	case *dwarf.StructType:
		switch name := valueType.StructName; {
		case isInterface(valueType):
			w.visitInterface(path, readTypeAddress(valueType, value.address), value.address)
		case mapPattern.MatchString(name):
			mapReader{&w.remainingCost, func(entry []variable) { w.visitEntry(path, entry) }}.readMap(valueType, value.address)
		case w.isData(name):
			for _, field := range valueType.Field {
				if !w.Names[field.Name] {
					w.visitValue(append(append(path, '.'), field.Name...), variable{field.Type, value.address + uintptr(field.ByteOffset)})
				}
			}
		}
	}
}

func (w *objectWalker) visitElements(elementType dwarf.Type, e Elements) {
	if pointer, isPointer := removeNames(elementType).(*dwarf.PtrType); isPointer && pointer.Type.Size() > 0 && w.isFlat(pointer.Type) {
		e.FlatTargetBytes = uintptr(pointer.Type.Size())
	}
	visitElement := func(index uintptr) {
		path := append(strconv.AppendUint(append(e.Path, '['), uint64(index), 10), ']')
		w.visitValue(path, variable{elementType, e.First + index*e.ElementBytes})
	}
	if w.selectIndexes != nil {
		if indexes, selectsAll := w.selectIndexes(e); !selectsAll {
			for _, index := range indexes {
				if index < e.Length {
					visitElement(index)
				}
			}
			return
		}
	}
	for index := uintptr(0); index < e.Length && w.remainingCost > 0; index++ {
		visitElement(index)
	}
}

func (w *objectWalker) isFlat(valueType dwarf.Type) bool {
	isFlat, isKnown := w.flatTypes[valueType]
	if isKnown {
		return isFlat
	}
	isFlat = true
	switch resolved := removeNames(valueType).(type) {
	case *dwarf.PtrType:
		isFlat = !w.canReachSelection(resolved)
	case *dwarf.ArrayType:
		isFlat = w.isFlat(resolved.Type)
	case *dwarf.StructType:
		isFlat = !isInterface(resolved)
		for _, field := range resolved.Field {
			isFlat = isFlat && w.isFlat(field.Type)
		}
	}
	w.flatTypes[valueType] = isFlat
	return isFlat
}

// visitInterface visits the target of a pointer in an interface, and its fields only if isExhaustive is set.
func (w *objectWalker) visitInterface(path []byte, typeAddress, address uintptr) {
	target := readWord(address + wordBytes)
	if typeAddress == 0 || target == 0 {
		return
	}
	if w.isExhaustive {
		if value := w.readDynamicValue(typeAddress, address); value.valueType != nil {
			w.visitValue(path, value)
			return
		}
	}
	if pointerType := getRuntimeType(typeAddress); pointerType.Kind() == reflect.Pointer {
		name := strings.TrimPrefix(pointerType.Elem().PkgPath()+"."+pointerType.Elem().Name(), ".")
		if w.selectsType(name) && target-w.stateAddress >= w.stateBytes {
			w.visit(append(path, '*'), name, target)
		}
	}
}

// visitEntry skips an entry unless its key is a string or a number, or isExhaustive is set.
func (w *objectWalker) visitEntry(path []byte, entry []variable) {
	if slot := entry[0]; len(entry) == 1 {
		entry = nil
		for _, field := range removeNames(slot.valueType).(*dwarf.StructType).Field {
			entry = append(entry, variable{field.Type, slot.address + uintptr(field.ByteOffset)})
		}
	}
	key := entry[0]
	if w.isExhaustive {
		w.visitValue(append(path, "[key]"...), key)
		w.visitValue(append(path, "[]"...), entry[1])
		return
	}
	path = append(path, '[')
	switch keyType := removeNames(key.valueType).(type) {
	case interface{ Basic() *dwarf.BasicType }:
		path = strconv.AppendUint(path, readNumber(key.address, uintptr(keyType.Basic().ByteSize)), 10)
	case *dwarf.StructType:
		if !isString(keyType) || readWord(key.address+wordBytes) > maxPathBytes {
			return
		}
		text := make([]byte, readWord(key.address+wordBytes)%(maxPathBytes+1))
		for index := range text {
			text[index] = readByte(readWord(key.address) + uintptr(index))
		}
		path = strconv.AppendQuote(path, string(text))
	default:
		return
	}
	w.visitValue(append(path, ']'), entry[1])
}
