// Package value encodes Go values without the changes that encoding/gob makes to them. It keeps a
// pointer to zero, an empty slice or map, and pointers or maps that several values share.
//
// Each value starts with a tag. Fields are matched by name, so a revision may add or remove one.
package value

import (
	"bytes"
	"encoding"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"math"
	"reflect"
	"sync"
)

type tag = byte

const (
	nilTag tag = iota
	// referenceTag precedes the index of an earlier pointer or map.
	referenceTag
	boolTag
	intTag
	uintTag
	floatTag
	complexTag
	stringTag
	bytesTag
	listTag
	mapTag
	structTag
	pointerTag
	interfaceTag
	// gobTag is for a type with its own encoding, such as time.Time.
	gobTag
)

var tags sync.Map

func getTag(valueType reflect.Type) tag {
	if known, exists := tags.Load(valueType); exists {
		return known.(tag)
	}
	result := selectTag(valueType)
	tags.Store(valueType, result)
	return result
}

// selectTag returns nilTag for a type that cannot move.
func selectTag(valueType reflect.Type) tag {
	switch reflect.New(valueType).Interface().(type) {
	case gob.GobEncoder, encoding.BinaryMarshaler:
		return gobTag
	}
	switch kind := valueType.Kind(); {
	case reflect.Int <= kind && kind <= reflect.Int64:
		return intTag
	case reflect.Uint <= kind && kind <= reflect.Uintptr:
		return uintTag
	case kind == reflect.Slice && valueType.Elem().Kind() == reflect.Uint8:
		return bytesTag
	default:
		return map[reflect.Kind]tag{
			reflect.Bool: boolTag, reflect.Float32: floatTag, reflect.Float64: floatTag,
			reflect.Complex64: complexTag, reflect.Complex128: complexTag, reflect.String: stringTag,
			reflect.Slice: listTag, reflect.Array: listTag, reflect.Map: mapTag,
			reflect.Struct: structTag, reflect.Pointer: pointerTag, reflect.Interface: interfaceTag,
		}[kind]
	}
}

// CheckType returns an error if a value of valueType could not move.
func CheckType(valueType reflect.Type, visited map[reflect.Type]bool) error {
	if visited[valueType] {
		return nil
	}
	visited[valueType] = true
	var children []reflect.Type
	switch getTag(valueType) {
	case nilTag:
		return fmt.Errorf("a value of type %v cannot move", valueType)
	case mapTag:
		children = append(children, valueType.Key(), valueType.Elem())
	case pointerTag, listTag:
		children = append(children, valueType.Elem())
	case structTag:
		for index := 0; index < valueType.NumField(); index++ {
			field := valueType.Field(index)
			if !field.IsExported() {
				return fmt.Errorf("field %s of %v cannot move: it is unexported", field.Name, valueType)
			}
			children = append(children, field.Type)
		}
	}
	for _, child := range children {
		if err := CheckType(child, visited); err != nil {
			return err
		}
	}
	return nil
}

type identity struct {
	address   uintptr
	valueType reflect.Type
}

type encoder struct {
	output []byte
	// indexes numbers the pointers and maps in the order of their first use.
	indexes   map[identity]uint64
	nextIndex uint64
	// members holds the addressable fields and elements.
	members []identity
	checked map[reflect.Type]bool
}

// Encode appends what pointers point to. Each must have a type that passes [CheckType].
func Encode(output []byte, pointers ...any) (encoded []byte, err error) {
	defer recoverError(&err)
	e := encoder{output: output, indexes: map[identity]uint64{}, checked: map[reflect.Type]bool{}}
	for index, pointer := range pointers {
		e.indexes[identify(reflect.ValueOf(pointer))] = uint64(index)
	}
	e.nextIndex = uint64(len(pointers))
	for _, pointer := range pointers {
		e.encodeValue(reflect.ValueOf(pointer).Elem())
	}
	for _, member := range e.members {
		if _, isTarget := e.indexes[member]; isTarget {
			return nil, fmt.Errorf("a pointer to a field or element of type %v cannot move; "+
				"make that field or element a pointer too", member.valueType)
		}
	}
	return e.output, nil
}

func identify(pointerOrMap reflect.Value) identity {
	if pointerOrMap.Kind() == reflect.Map {
		// The negation tells a map from a pointer to one.
		return identity{^pointerOrMap.Pointer(), pointerOrMap.Type()}
	}
	return identity{pointerOrMap.Pointer(), pointerOrMap.Type().Elem()}
}

func (e *encoder) encodeValue(value reflect.Value) {
	valueTag := getTag(value.Type())
	switch value.Kind() {
	case reflect.Pointer, reflect.Map, reflect.Slice, reflect.Interface:
		if value.IsNil() {
			e.output = append(e.output, nilTag)
			return
		}
	}
	if valueTag == pointerTag || valueTag == mapTag {
		if index, exists := e.indexes[identify(value)]; exists {
			e.output = binary.AppendUvarint(append(e.output, referenceTag), index)
			return
		}
		e.indexes[identify(value)] = e.nextIndex
		e.nextIndex++
	}
	e.output = append(e.output, valueTag)
	switch valueTag {
	case boolTag:
		if e.output = append(e.output, 0); value.Bool() {
			e.output[len(e.output)-1] = 1
		}
	case intTag:
		e.output = binary.AppendVarint(e.output, value.Int())
	case uintTag:
		e.appendNumber(value.Uint())
	case floatTag:
		e.appendNumber(math.Float64bits(value.Float()))
	case complexTag:
		e.appendNumber(math.Float64bits(real(value.Complex())))
		e.appendNumber(math.Float64bits(imag(value.Complex())))
	case stringTag:
		e.appendString(value.String())
	case bytesTag:
		e.appendString(string(value.Bytes()))
	case listTag:
		e.appendNumber(uint64(value.Len()))
		for index := 0; index < value.Len(); index++ {
			e.encodeMember(value.Index(index))
		}
	case mapTag:
		e.appendNumber(uint64(value.Len()))
		for entries := value.MapRange(); entries.Next(); {
			e.encodeValue(entries.Key())
			e.encodeValue(entries.Value())
		}
	case structTag:
		e.appendNumber(uint64(value.NumField()))
		for index := 0; index < value.NumField(); index++ {
			e.appendString(value.Type().Field(index).Name)
			e.encodeMember(value.Field(index))
		}
	case pointerTag:
		e.encodeValue(value.Elem())
	case interfaceTag:
		// gob's registry names the dynamic type.
		dynamicType := value.Elem().Type()
		panicOnError(CheckType(dynamicType, e.checked))
		var sample any = reflect.Zero(dynamicType).Interface()
		if dynamicType.Kind() == reflect.Pointer {
			sample = reflect.New(dynamicType.Elem()).Interface()
		}
		e.appendGob(reflect.ValueOf(&sample))
		e.encodeValue(value.Elem())
	case gobTag:
		addressable := reflect.New(value.Type())
		addressable.Elem().Set(value)
		e.appendGob(addressable)
	}
}

func (e *encoder) encodeMember(member reflect.Value) {
	if member.CanAddr() && member.Type().Size() > 0 {
		e.members = append(e.members, identity{member.UnsafeAddr(), member.Type()})
	}
	e.encodeValue(member)
}

func (e *encoder) appendNumber(number uint64) {
	e.output = binary.AppendUvarint(e.output, number)
}

func (e *encoder) appendString(text string) {
	e.output = append(binary.AppendUvarint(e.output, uint64(len(text))), text...)
}

func (e *encoder) appendGob(pointer reflect.Value) {
	var encoded bytes.Buffer
	panicOnError(gob.NewEncoder(&encoded).EncodeValue(pointer))
	e.appendString(encoded.String())
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

// recoverError also catches the panics of reflect, and those of input that ends early.
func recoverError(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the state cannot move: %v", cause)
	}
}
