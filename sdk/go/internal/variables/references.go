package variables

import (
	"debug/dwarf"
	"strings"
)

const (
	// The search for connections may cost this much, and more for each connection.
	baseSearchCost          = 20_000
	searchCostPerConnection = 40
)

// References is what one variable holds.
type References struct {
	// IDs are those of connections.
	IDs []uint64
	// IsComplete is false if the search has reached its limit.
	IsComplete bool
}

// FindReferences searches each variable for the addresses that are the keys of ids.
func (s *Set) FindReferences(ids map[uintptr]uint64) map[string]References {
	result := map[string]References{}
	for name, value := range s.values {
		if s.IsIgnored(name) || s.isInState(value.valueType, value.address) || !s.canHoldConnection(value.valueType) {
			continue
		}
		w := referenceWalker{Set: s, ids: ids, visited: make(map[uintptr]bool, len(ids))}
		w.remainingCost = baseSearchCost + searchCostPerConnection*len(ids)
		ignoreFaults(func() {
			w.searchValue(value.valueType, value.address)
			w.IsComplete = w.remainingCost > 0
		})
		result[name] = w.References
	}
	return result
}

func isConnectionName(typeName string) bool { return strings.HasPrefix(typeName, libraryPath+".Conn[") }

func (s *Set) canHoldConnection(valueType dwarf.Type) bool {
	canHold, isKnown := s.holderTypes[valueType]
	if !isKnown {
		canHold = reachesType(valueType, isConnectionName, map[dwarf.Type]bool{})
		s.holderTypes[valueType] = canHold
	}
	return canHold
}

// reachesType is true for an interface too.
func reachesType(valueType dwarf.Type, selectsType func(name string) bool, visited map[dwarf.Type]bool) bool {
	if visited[valueType] {
		return false
	}
	if visited[valueType] = true; selectsType(getTypeName(valueType)) {
		return true
	}
	switch valueType := valueType.(type) {
	case *dwarf.TypedefType:
		return reachesType(valueType.Type, selectsType, visited)
	case *dwarf.ArrayType:
		return reachesType(valueType.Type, selectsType, visited)
	case *dwarf.PtrType:
		return reachesType(valueType.Type, selectsType, visited)
	case *dwarf.StructType:
		name := valueType.StructName
		if isInterface(valueType) {
			return true
		}
		if isOpaque(name) {
			return false
		}
		for _, field := range valueType.Field {
			if reachesType(field.Type, selectsType, visited) {
				return true
			}
		}
	}
	return false
}

// isOpaque is true for a channel, and for a library's struct other than a buffer or a list.
func isOpaque(structName string) bool {
	for _, prefix := range []string{"[]", "hash<", "bucket<", "map<", "table<", "groupReference<", "noalg.",
		"struct {", "bufio.", "container/list."} {
		if strings.HasPrefix(structName, prefix) {
			return false
		}
	}
	return strings.Contains(structName, "<") || !IsApplicationName(structName)
}

func isInterface(valueType *dwarf.StructType) bool {
	return valueType.StructName == "runtime.iface" || valueType.StructName == "runtime.eface"
}

type referenceWalker struct {
	*Set
	References
	ids           map[uintptr]uint64
	visited       map[uintptr]bool
	remainingCost int
}

// visitAddress returns whether address is new, and no connection.
func (w *referenceWalker) visitAddress(address uintptr) bool {
	if address == 0 || w.visited[address] {
		return false
	}
	w.visited[address] = true
	id, isConnection := w.ids[address]
	if isConnection {
		w.IDs = append(w.IDs, id)
	}
	return !isConnection
}

func (w *referenceWalker) searchValue(valueType dwarf.Type, address uintptr) {
	switch valueType := valueType.(type) {
	case *dwarf.TypedefType:
		w.searchValue(valueType.Type, address)
	case *dwarf.ArrayType:
		w.searchElements(valueType.Type, address, uintptr(valueType.Count))
	case *dwarf.PtrType:
		if w.remainingCost--; w.remainingCost > 0 && w.visitAddress(readWord(address)) &&
			!w.isInState(valueType.Type, readWord(address)) {
			w.searchValue(valueType.Type, readWord(address))
		}
	case *dwarf.StructType:
		switch {
		case isInterface(valueType):
			if target := readWord(address + wordBytes); w.ids[target] != 0 {
				w.visitAddress(target)
			}
		case isSlice(valueType):
			elementType := valueType.Field[0].Type.(*dwarf.PtrType).Type
			w.searchElements(elementType, readWord(address), readWord(address+wordBytes))
		case mapPattern.MatchString(valueType.StructName):
			mapReader{&w.remainingCost, w.searchEntry}.readMap(valueType, address)
		case !strings.HasPrefix(valueType.StructName, libraryPath+"."):
			for _, field := range valueType.Field {
				if w.canHoldConnection(field.Type) && !w.IsIgnored(field.Name) {
					w.searchValue(field.Type, address+uintptr(field.ByteOffset))
				}
			}
		}
	}
}

func (w *referenceWalker) searchElements(elementType dwarf.Type, first, length uintptr) {
	for index := uintptr(0); index < length && w.remainingCost > 0; index++ {
		w.remainingCost--
		w.searchValue(elementType, first+index*uintptr(elementType.Size()))
	}
}

func (w *referenceWalker) searchEntry(entry []variable) {
	for _, part := range entry {
		if w.canHoldConnection(part.valueType) {
			w.searchValue(part.valueType, part.address)
		}
	}
}
