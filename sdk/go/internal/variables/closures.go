package variables

import (
	"debug/dwarf"
	"regexp"
	"runtime"
	"strings"
)

const (
	// closureOffsetAttribute is DW_AT_go_closure_offset, from Go 1.23.
	closureOffsetAttribute dwarf.Attr = 0x2907
	maxClosureDepth                   = 4
)

// closurePattern matches the name of a closure's type, which lists its fields before Go 1.21.
var closurePattern = regexp.MustCompile(`struct \{ F uintptr; ([ -~]+?) \}(?:[^; ]|$)`)

// local is a parameter or variable of a function. A name with "&" is captured by reference.
type local struct {
	name          string
	typeOffset    dwarf.Offset
	closureOffset int64
}

// closureReader finds the variables that a function value refers to.
type closureReader struct {
	data *dwarf.Data
	// locals is indexed by the name of the function.
	locals map[string][]local
	// layouts has the field names of each closure type.
	layouts [][]string
	// fields caches the results of listFields.
	fields map[string][]local
}

func (r *closureReader) addLayouts(readOnlyData []byte) {
	for _, match := range closurePattern.FindAllSubmatch(readOnlyData, -1) {
		var names []string
		for _, field := range strings.Split(string(match[1]), "; ") {
			names = append(names, strings.Fields(field + " _")[0])
		}
		r.layouts = append(r.layouts, names)
	}
}

// addCaptures adds the captured variables or the receiver of the function value at address.
func (r *closureReader) addCaptures(values map[string]variable, address uintptr, depth int) {
	if address == 0 || depth == 0 {
		return
	}
	for _, field := range r.listFields(runtime.FuncForPC(readWord(address)).Name()) {
		valueType, err := r.data.Type(field.typeOffset)
		if err != nil {
			continue
		}
		value := variable{valueType, address + uintptr(field.closureOffset)}
		if pointer, ok := valueType.(*dwarf.PtrType); ok && strings.HasPrefix(field.name, "&") {
			value = variable{pointer.Type, readWord(value.address)}
		}
		if name := strings.TrimPrefix(field.name, "&"); values[name].address == 0 {
			values[name] = value
			if strings.HasPrefix(value.valueType.Common().Name, "func(") {
				r.addCaptures(values, readWord(value.address), depth-1)
			}
		}
	}
}

// listFunctionOffsets returns where a closure holds the functions that it has captured by value.
func (r *closureReader) listFunctionOffsets(functionName string) (offsets []uintptr) {
	for _, field := range r.listFields(functionName) {
		valueType, _ := r.data.Type(field.typeOffset)
		if _, isFunction := removeNames(valueType).(*dwarf.FuncType); isFunction {
			offsets = append(offsets, uintptr(field.closureOffset))
		}
	}
	return offsets
}

func (r *closureReader) listFields(functionName string) []local {
	if _, isKnown := r.fields[functionName]; !isKnown {
		r.fields[functionName] = r.findFields(functionName)
	}
	return r.fields[functionName]
}

func (r *closureReader) findFields(functionName string) (fields []local) {
	if methodName := strings.TrimSuffix(functionName, "-fm"); methodName != functionName {
		if parameters := r.locals[methodName]; len(parameters) > 0 {
			fields = append(fields, local{parameters[0].name, parameters[0].typeOffset, wordBytes})
		}
		return fields
	}
	locals := map[string]local{}
	for _, it := range r.locals[functionName] {
		if it.closureOffset > 0 {
			fields = append(fields, it)
		}
		if name := strings.TrimPrefix(it.name, "&"); locals[name].name == "" {
			locals[name] = it
		}
	}
	if len(fields) > 0 || !strings.Contains(functionName, ".func") {
		return fields
	}
	return r.matchLayout(locals)
}

// matchLayout returns the longest layout that has only these names, unless two are that long.
func (r *closureReader) matchLayout(locals map[string]local) (best []local) {
	isAmbiguous := false
	for _, names := range r.layouts {
		var fields []local
		offset := int64(wordBytes)
		for _, name := range names {
			valueType, err := r.data.Type(locals[name].typeOffset)
			if locals[name].name == "" || err != nil {
				break
			}
			alignment := getAlignment(valueType)
			offset = (offset + alignment - 1) / alignment * alignment
			fields = append(fields, local{locals[name].name, locals[name].typeOffset, offset})
			offset += valueType.Size()
		}
		if len(fields) == len(names) && len(fields) >= len(best) {
			best, isAmbiguous = fields, len(fields) == len(best)
		}
	}
	if isAmbiguous {
		return nil
	}
	return best
}

func getAlignment(valueType dwarf.Type) int64 {
	alignment := int64(1)
	switch valueType := valueType.(type) {
	case *dwarf.TypedefType:
		return getAlignment(valueType.Type)
	case *dwarf.ArrayType:
		return getAlignment(valueType.Type)
	case *dwarf.StructType:
		for _, field := range valueType.Field {
			if fieldAlignment := getAlignment(field.Type); fieldAlignment > alignment {
				alignment = fieldAlignment
			}
		}
	default:
		if alignment = valueType.Size(); alignment > wordBytes || alignment < 1 {
			alignment = wordBytes
		}
	}
	return alignment
}
