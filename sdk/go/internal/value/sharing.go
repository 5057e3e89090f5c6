package value

import (
	"encoding/gob"
	"reflect"
	"sync"
)

var fieldEncodableTypes sync.Map

// canEncodeFields returns whether a type with its own encoding can also move field by field.
func canEncodeFields(valueType reflect.Type) bool {
	if known, exists := fieldEncodableTypes.Load(valueType); exists {
		return known.(bool)
	}
	visited := map[reflect.Type]bool{valueType: true}
	canEncode := checkChildren(valueType, visited) == nil
	for child := range visited {
		canEncode = canEncode && child.Kind() != reflect.Interface
	}
	fieldEncodableTypes.Store(valueType, canEncode)
	return canEncode
}

// needsFieldEncoding returns whether the own encoding of value changes it, as one that omits a
// field or copies a shared pointer does, while it can move field by field.
func (e *encoder) needsFieldEncoding(value reflect.Value) bool {
	if !canEncodeFields(value.Type()) {
		return false
	}
	encoded, err := encodeGob(value)
	decoded := reflect.New(value.Type())
	if err != nil || gob.NewDecoder(encoded).DecodeValue(decoded) != nil || !isEquivalent(value, decoded.Elem()) {
		return true
	}
	// The own encoding may rebuild pointers back to the value.
	var self identity
	if value.CanAddr() {
		self = identify(value.Addr())
	}
	parts := map[identity]bool{self: true}
	collectParts(value, parts)
	delete(parts, self)
	for part := range parts {
		if e.shared[part] {
			return true
		}
	}
	for part, isTarget := range parts {
		count := e.marshaledCounts[part]
		if isTarget {
			count++
		}
		e.marshaledCounts[part] = count
	}
	return false
}

// collectParts adds the maps and pointer targets that value reaches with true, and its fields and
// elements with false.
func collectParts(value reflect.Value, parts map[identity]bool) {
	if getTag(value.Type()) == gobTag && !canEncodeFields(value.Type()) {
		return
	}
	collectMember := func(member reflect.Value) {
		if member.CanAddr() && member.Type().Size() > 0 {
			part := identify(member.Addr())
			if !parts[part] {
				parts[part] = false
			}
		}
		collectParts(member, parts)
	}
	switch value.Kind() {
	case reflect.Pointer, reflect.Map:
		if value.IsNil() || parts[identify(value)] || value.Kind() == reflect.Pointer && value.Type().Elem().Size() == 0 {
			return
		}
		if parts[identify(value)] = true; value.Kind() == reflect.Pointer {
			collectParts(value.Elem(), parts)
			return
		}
		for entries := value.MapRange(); entries.Next(); {
			collectParts(entries.Key(), parts)
			collectParts(entries.Value(), parts)
		}
	case reflect.Slice, reflect.Array:
		isScalar := selectKindTag(value.Type().Elem()) < listTag
		for index := 0; !isScalar && index < value.Len(); index++ {
			collectMember(value.Index(index))
		}
	case reflect.Struct:
		for index := 0; index < value.NumField(); index++ {
			collectMember(value.Field(index))
		}
	}
}

// recordSharedValues returns whether the last pass has forked a value that was not known as shared.
func (e *encoder) recordSharedValues() (hasForked bool) {
	for part, count := range e.marshaledCounts {
		if _, isEncoded := e.indexes[part]; isEncoded || count > 1 {
			e.shared[part], hasForked = true, true
		}
	}
	return hasForked
}
