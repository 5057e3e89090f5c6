package value

import (
	"reflect"
	"unsafe"
)

// Object is the target of a pointer.
type Object struct {
	TypeName string
	Address  uintptr
}

// Constants has the objects of this process that a decoded state points to, instead of to copies.
type Constants struct {
	// Objects is indexed like the result of [Encode].
	Objects map[uint64]Object
	// ListZones, if set, returns the address of each time.Location in a variable.
	ListZones func() []uintptr
	zones     []uintptr
}

// ChangedConstants has the indexes of the constants that differ from the snapshot's values.
type ChangedConstants []uint64

func (ChangedConstants) Error() string { return "the state points to a variable that has changed" }

// GetTypeName returns the name that the debugging information has, or "" for an unnamed type.
func GetTypeName(valueType reflect.Type) string {
	if valueType.PkgPath() == "" {
		return valueType.Name()
	}
	return valueType.PkgPath() + "." + valueType.Name()
}

//go:nocheckptr
func convertAddress(address uintptr) unsafe.Pointer { return unsafe.Add(nil, address) }

// selectPointer gives the next index to copied, or to the constant that replaces it.
func (d *decoder) selectPointer(copied reflect.Value) reflect.Value {
	index, pointer := uint64(len(d.shared)), copied
	if constant, exists := d.constants.Objects[index]; exists && constant.TypeName == GetTypeName(copied.Type().Elem()) {
		d.copies[index], pointer = copied, reflect.NewAt(copied.Type().Elem(), convertAddress(constant.Address))
	}
	d.shared = append(d.shared, pointer)
	return pointer
}

// checkConstants returns all constants by index if it has found further ones, which the known ones
// point to, as by a map's key. The state may point to those too.
func (d *decoder) checkConstants() (allObjects map[uint64]Object, err error) {
	var changed ChangedConstants
	originals := map[identity]identity{}
	for index, copied := range d.copies {
		c := comparer{map[identity]identity{}, map[identity]identity{}, new([]identity)}
		if !c.compareValues(d.shared[index].Elem(), copied.Elem()) {
			changed = append(changed, index)
		}
		for copied, original := range c.originals {
			if copied != original {
				originals[copied] = original
			}
		}
	}
	if changed != nil {
		return nil, changed
	}
	for index := 0; index < len(d.shared) && len(originals) > 0; index++ {
		if pointer := d.shared[index]; pointer.Kind() == reflect.Pointer && pointer.Type().Elem().Size() > 0 {
			if original, exists := originals[identify(pointer)]; exists {
				if allObjects == nil {
					allObjects = map[uint64]Object{}
					for known, object := range d.constants.Objects {
						allObjects[known] = object
					}
				}
				allObjects[uint64(index)] = Object{GetTypeName(original.valueType), original.address}
			}
		}
	}
	return allObjects, nil
}
