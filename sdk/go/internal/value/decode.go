package value

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"math"
	"reflect"
	"time"
)

type decoder struct {
	input []byte
	// shared holds the pointers and maps by index. One in a field that was skipped is invalid.
	shared []reflect.Value
	// nextShared is the index of the next pointer or map in input.
	nextShared int
	// skipped holds, by index, the input from each skipped pointer or map on.
	skipped   map[int][]byte
	locations map[string]*time.Location
}

// Decode replaces what pointers point to by the values of [Encode].
func Decode(input []byte, pointers ...any) (err error) {
	defer recoverError(&err)
	d := &decoder{input: input, skipped: map[int][]byte{}, locations: map[string]*time.Location{}}
	for _, pointer := range pointers {
		d.addShared(reflect.ValueOf(pointer))
	}
	for _, pointer := range pointers {
		d.decodeValue(reflect.ValueOf(pointer).Elem())
	}
	return nil
}

// decodeValue sets target. A field that the input lacks keeps its value.
func (d *decoder) decodeValue(target reflect.Value) {
	start := d.input
	valueTag := d.readTag()
	if (valueTag == pointerTag || valueTag == mapTag) && d.isDecoded(d.nextShared) {
		// It is inside a skipped value, and an earlier reference has decoded it.
		target.Set(d.shared[d.nextShared])
		d.input = start
		d.skipValue()
		return
	}
	if valueTag != structTag {
		target.Set(reflect.Zero(target.Type()))
	}
	switch {
	case valueTag == nilTag:
		return
	case valueTag == referenceTag:
		d.decodeReference(int(d.readNumber()), target)
		return
	case valueTag == gobTag: // gob checks the type. Release 0.3.0 used it for more types.
	case valueTag != getTag(target.Type()) && valueTag != selectKindTag(target.Type()):
		panic(fmt.Errorf("the snapshot has another kind of value in place of type %v", target.Type()))
	}
	switch valueTag {
	case boolTag:
		target.SetBool(d.readNumber() != 0)
	case intTag:
		zigzag := d.readNumber()
		number := int64(zigzag>>1) ^ -int64(zigzag&1)
		checkRange(target.OverflowInt(number), target)
		target.SetInt(number)
	case uintTag:
		number := d.readNumber()
		checkRange(target.OverflowUint(number), target)
		target.SetUint(number)
	case floatTag:
		target.SetFloat(d.readFloat())
	case complexTag:
		target.SetComplex(complex(d.readFloat(), d.readFloat()))
	case stringTag:
		target.SetString(string(d.readBytes()))
	case bytesTag:
		target.SetBytes(append([]byte{}, d.readBytes()...))
	case listTag:
		length := d.readLength()
		if target.Kind() == reflect.Slice {
			target.Set(reflect.MakeSlice(target.Type(), length, length))
		}
		for index := 0; index < length; index++ {
			d.decodeValue(target.Index(index))
		}
	case mapTag:
		entries := reflect.MakeMap(target.Type())
		d.addShared(entries)
		for count := d.readLength(); count > 0; count-- {
			entries.SetMapIndex(d.decodeNew(target.Type().Key()), d.decodeNew(target.Type().Elem()))
		}
		target.Set(entries)
	case structTag:
		d.decodeFields(target)
	case pointerTag:
		pointer := reflect.New(target.Type().Elem())
		d.addShared(pointer)
		target.Set(pointer)
		d.decodeValue(pointer.Elem())
	case interfaceTag:
		var sample any
		d.decodeGob(reflect.ValueOf(&sample))
		target.Set(d.decodeNew(reflect.TypeOf(sample)))
	case gobTag:
		d.decodeGob(target.Addr())
	}
}

// decodeFields matches a promoted field only if the input's embedded struct lacks that field.
func (d *decoder) decodeFields(target reflect.Value) {
	start := d.input
	for count := d.readLength(); count > 0; count-- {
		field, exists := target.Type().FieldByName(string(d.readBytes()))
		if exists && (len(field.Index) == 1 || !hasField(start, target.Type(), field.Index)) {
			d.decodeValue(target.FieldByIndex(field.Index))
		} else {
			d.skipValue()
		}
	}
}

// hasField reports whether the fields in input may set the field of structType at indexes.
func hasField(input []byte, structType reflect.Type, indexes []int) bool {
	d, field := &decoder{input: input, skipped: map[int][]byte{}}, structType.Field(indexes[0])
	for count := d.readLength(); count > 0; count-- {
		if string(d.readBytes()) == field.Name {
			return len(indexes) == 1 || field.Type.Kind() != reflect.Struct ||
				d.readTag() != structTag || hasField(d.input, field.Type, indexes[1:])
		}
		d.skipValue()
	}
	return false
}

// decodeReference also decodes a value whose first field was skipped, now that its type is known.
func (d *decoder) decodeReference(index int, target reflect.Value) {
	if d.isDecoded(index) {
		target.Set(d.shared[index])
		return
	}
	input, nextShared := d.input, d.nextShared
	d.input, d.nextShared = d.skipped[index], index
	d.decodeValue(target)
	d.input, d.nextShared = input, nextShared
}

func (d *decoder) isDecoded(index int) bool {
	return index < len(d.shared) && d.shared[index].IsValid()
}

func (d *decoder) addShared(value reflect.Value) {
	d.skipShared(nil)
	d.shared[d.nextShared-1] = value
}

func (d *decoder) skipShared(start []byte) {
	if d.nextShared == len(d.shared) {
		d.shared = append(d.shared, reflect.Value{})
		if start != nil {
			d.skipped[d.nextShared] = start
		}
	}
	d.nextShared++
}

func (d *decoder) decodeNew(valueType reflect.Type) reflect.Value {
	value := reflect.New(valueType).Elem()
	d.decodeValue(value)
	return value
}

func (d *decoder) decodeGob(pointer reflect.Value) {
	input := bytes.NewBuffer(d.readBytes())
	panicOnError(gob.NewDecoder(input).DecodeValue(pointer))
	instant, isTime := pointer.Interface().(*time.Time)
	if name := input.String(); isTime && name != "" && name != instant.Location().String() {
		*instant = instant.In(d.findLocation(name, *instant))
	}
}

// findLocation returns a fixed zone unless this machine has the named one, with the offset of instant.
func (d *decoder) findLocation(name string, instant time.Time) *time.Location {
	_, offset := instant.Zone()
	location, isKnown := d.locations[name]
	if !isKnown {
		location, _ = time.LoadLocation(name)
		d.locations[name] = location
	}
	if location != nil {
		if _, namedOffset := instant.In(location).Zone(); namedOffset == offset {
			return location
		}
	}
	return time.FixedZone(name, offset)
}

func (d *decoder) skipValue() {
	start := d.input
	switch valueTag := d.readTag(); valueTag {
	case nilTag:
	case complexTag:
		d.readNumber()
		d.readNumber()
	case stringTag, bytesTag, gobTag:
		d.readBytes()
	case interfaceTag:
		d.readBytes()
		d.skipValue()
	case pointerTag:
		d.skipShared(start)
		d.skipValue()
	case listTag, mapTag, structTag:
		if valueTag == mapTag {
			d.skipShared(start)
		}
		for count := d.readLength(); count > 0; count-- {
			if valueTag == mapTag {
				d.skipValue()
			} else if valueTag == structTag {
				d.readBytes()
			}
			d.skipValue()
		}
	default:
		d.readNumber()
	}
}

func (d *decoder) readTag() (valueTag tag) {
	valueTag, d.input = d.input[0], d.input[1:]
	return valueTag
}

func (d *decoder) readNumber() uint64 {
	number, byteCount := binary.Uvarint(d.input)
	if byteCount <= 0 {
		panic("the snapshot has an invalid number")
	}
	d.input = d.input[byteCount:]
	return number
}

func (d *decoder) readFloat() float64 { return math.Float64frombits(d.readNumber()) }

// readLength reads the number of items that follow, each of which takes at least one byte.
func (d *decoder) readLength() int {
	length := d.readNumber()
	if length > uint64(len(d.input)) {
		panic(fmt.Errorf("length %d exceeds the snapshot", length))
	}
	return int(length)
}

func (d *decoder) readBytes() (data []byte) {
	length := d.readLength()
	data, d.input = d.input[:length], d.input[length:]
	return data
}

func checkRange(overflows bool, target reflect.Value) {
	if overflows {
		panic(fmt.Errorf("a number in the snapshot overflows type %v", target.Type()))
	}
}
