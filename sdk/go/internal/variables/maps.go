package variables

import (
	"debug/dwarf"
	"strings"
)

const (
	// minTopHash marks a used slot of a bucket.
	minTopHash = 5
	// sameSizeGrowthFlag means that a map has as many old buckets as new ones.
	sameSizeGrowthFlag = 8
	// unusedSlotFlag is in the control byte of a group's slot.
	unusedSlotFlag = 0x80
	slotCount      = 8
)

// mapReader reads a map's memory, because iterating it beside a writer would end the process.
type mapReader struct {
	remainingCost *int
	// visitEntry gets the key and the value, or one struct with both.
	visitEntry func([]variable)
}

func (r mapReader) readMap(mapType *dwarf.StructType, address uintptr) {
	if strings.HasPrefix(mapType.StructName, "hash<") {
		r.readBuckets(mapType, address)
	} else {
		r.readTables(mapType, address)
	}
}

func findFieldAddress(structType dwarf.Type, address uintptr, name string) uintptr {
	return address + uintptr(findField(structType, name).ByteOffset)
}

// readBuckets is for the maps before Go 1.24.
func (r mapReader) readBuckets(mapType *dwarf.StructType, address uintptr) {
	bucketType := findField(mapType, "buckets").Type.(*dwarf.PtrType).Type
	arrays := []*dwarf.StructField{findField(bucketType, "keys"), findField(bucketType, "values")}
	overflowOffset, bucketBytes := findFieldAddress(bucketType, 0, "overflow"), uintptr(bucketType.Size())
	bucketCount := uintptr(1) << readByte(findFieldAddress(mapType, address, "B"))
	for _, name := range []string{"buckets", "oldbuckets"} {
		first := readWord(findFieldAddress(mapType, address, name))
		for index := uintptr(0); first != 0 && index < bucketCount && *r.remainingCost > 0; index++ {
			bucket := first + index*bucketBytes
			for ; bucket != 0 && *r.remainingCost > 0; bucket = readWord(bucket + overflowOffset) {
				r.readSlots(arrays, bucket, func(topHash byte) bool { return topHash >= minTopHash })
			}
		}
		if readByte(findFieldAddress(mapType, address, "flags"))&sameSizeGrowthFlag == 0 {
			bucketCount /= 2
		}
	}
}

// readTables is for the maps from Go 1.24.
func (r mapReader) readTables(mapType *dwarf.StructType, address uintptr) {
	groups := findField(findField(mapType, "dirPtr").Type, "groups")
	groupType := findField(groups.Type, "data").Type.(*dwarf.PtrType).Type
	arrays := []*dwarf.StructField{findField(groupType, "slots")}
	readGroups := func(first, count uintptr) {
		for index := uintptr(0); first != 0 && index < count && *r.remainingCost > 0; index++ {
			group := first + index*uintptr(groupType.Size())
			r.readSlots(arrays, group, func(control byte) bool { return control&unusedSlotFlag == 0 })
		}
	}
	directory := readWord(findFieldAddress(mapType, address, "dirPtr"))
	tableCount := readWord(findFieldAddress(mapType, address, "dirLen"))
	if tableCount == 0 {
		readGroups(directory, 1) // A small map points to its only group.
	}
	// Adjacent entries of the directory may share a table.
	for index, previousTable := uintptr(0), uintptr(0); index < tableCount && *r.remainingCost > 0; index++ {
		if table := readWord(directory + index*wordBytes); table != previousTable {
			reference := table + uintptr(groups.ByteOffset)
			lengthMask := readWord(findFieldAddress(groups.Type, reference, "lengthMask"))
			readGroups(readWord(findFieldAddress(groups.Type, reference, "data")), lengthMask+1)
			previousTable = table
		}
		*r.remainingCost--
	}
}

// readSlots reads the arrays of a bucket or group, which starts with one byte for each slot.
func (r mapReader) readSlots(arrays []*dwarf.StructField, address uintptr, isUsed func(byte) bool) {
	*r.remainingCost--
	entry := make([]variable, len(arrays))
	for index := uintptr(0); index < slotCount; index++ {
		if !isUsed(readByte(address + index)) {
			continue
		}
		for arrayIndex, array := range arrays {
			slotType := removeNames(array.Type).(*dwarf.ArrayType).Type
			entry[arrayIndex] = variable{slotType, address + uintptr(array.ByteOffset) + index*uintptr(slotType.Size())}
		}
		*r.remainingCost--
		r.visitEntry(entry)
	}
}
