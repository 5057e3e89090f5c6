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

func (d *decoder) checkConstants() error {
	var changed ChangedConstants
	for index, copied := range d.copies {
		if !isEquivalent(d.shared[index].Elem(), copied.Elem()) {
			changed = append(changed, index)
		}
	}
	if changed == nil {
		return nil
	}
	return changed
}
