package value

import (
	"bytes"
	"encoding/gob"
	"math"
	"reflect"
	"time"
)

// comparer pairs the pointers and maps of two values, so that it sees a difference in their sharing.
type comparer struct {
	copies, originals map[identity]identity
}

// isEquivalent returns whether copied differs from original by no more than a move may change it.
func isEquivalent(original, copied reflect.Value) bool {
	return comparer{map[identity]identity{}, map[identity]identity{}}.compareValues(original, copied)
}

func (c comparer) compareValues(original, copied reflect.Value) bool {
	if getTag(original.Type()) == gobTag && !canEncodeFields(original.Type()) {
		return compareOpaqueValues(original, copied)
	}
	switch original.Kind() {
	case reflect.Pointer, reflect.Map, reflect.Slice, reflect.Interface:
		if original.IsNil() || copied.IsNil() {
			return original.IsNil() == copied.IsNil()
		}
	}
	switch selectKindTag(original.Type()) {
	case pointerTag, mapTag:
		left, right := identify(original), identify(copied)
		_, isCopyKnown := c.originals[right]
		if known, isKnown := c.copies[left]; isKnown || isCopyKnown {
			return known == right
		}
		if c.copies[left], c.originals[right] = right, left; left == right {
			return true
		}
		if original.Kind() == reflect.Map {
			return c.compareMaps(original, copied)
		}
		return c.compareValues(original.Elem(), copied.Elem())
	case interfaceTag:
		return original.Elem().Type() == copied.Elem().Type() && c.compareValues(original.Elem(), copied.Elem())
	case listTag:
		isEqual := original.Len() == copied.Len()
		for index := 0; isEqual && index < original.Len(); index++ {
			isEqual = c.compareValues(original.Index(index), copied.Index(index))
		}
		return isEqual
	case structTag:
		isEqual := true
		for index := 0; isEqual && index < original.NumField(); index++ {
			isEqual = c.compareValues(original.Field(index), copied.Field(index))
		}
		return isEqual
	case floatTag:
		return math.Float64bits(original.Float()) == math.Float64bits(copied.Float())
	}
	return reflect.DeepEqual(original.Interface(), copied.Interface())
}

func (c comparer) compareMaps(original, copied reflect.Value) bool {
	for entries := original.MapRange(); entries.Next(); {
		if other := copied.MapIndex(entries.Key()); !other.IsValid() || !c.compareValues(entries.Value(), other) {
			return false
		}
	}
	return original.Len() == copied.Len()
}

// compareOpaqueValues is for a type that only its own encoding can move.
func compareOpaqueValues(original, copied reflect.Value) bool {
	if left, isTime := original.Interface().(time.Time); isTime {
		// No move keeps the monotonic reading. A text encoding does not tell a local zone of UTC from UTC.
		right := copied.Interface().(time.Time)
		leftZone, _ := left.Zone()
		rightZone, _ := right.Zone()
		return left.Equal(right) && leftZone == rightZone &&
			(leftZone == "UTC" || left.Location().String() == right.Location().String())
	}
	if reflect.DeepEqual(original.Interface(), copied.Interface()) {
		return true
	}
	left, err := encodeGob(original)
	right, _ := encodeGob(copied)
	return err == nil && bytes.Equal(left.Bytes(), right.Bytes())
}

// encodeGob passes a pointer, which has all methods of the type.
func encodeGob(value reflect.Value) (*bytes.Buffer, error) {
	encoded, pointer := new(bytes.Buffer), reflect.New(value.Type())
	pointer.Elem().Set(value)
	return encoded, gob.NewEncoder(encoded).EncodeValue(pointer)
}
