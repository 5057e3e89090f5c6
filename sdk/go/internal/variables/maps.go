package variables

import "debug/dwarf"

// These functions read a map's memory, because iterating it beside a writer would end the process.

const (
	// minTopHash marks a used slot of a bucket.
	minTopHash = 5
	// sameSizeGrowthFlag means that a map has as many old buckets as new ones.
	sameSizeGrowthFlag = 8
	// unusedSlotFlag is in the control byte of a group's slot.
	unusedSlotFlag = 0x80
)

func findFieldAddress(structType dwarf.Type, address uintptr, name string) uintptr {
	return address + uintptr(findField(structType, name).ByteOffset)
}

// searchBuckets is for the maps before Go 1.24.
func (w *referenceWalker) searchBuckets(mapType *dwarf.StructType, address uintptr) {
	bucketType := findField(mapType, "buckets").Type.(*dwarf.PtrType).Type
	var arrays []*dwarf.StructField
	for _, name := range []string{"keys", "values"} {
		if field := findField(bucketType, name); w.canHoldConnection(field.Type) {
			arrays = append(arrays, field)
		}
	}
	overflowOffset, bucketBytes := findFieldAddress(bucketType, 0, "overflow"), uintptr(bucketType.Size())
	bucketCount := uintptr(1) << readByte(findFieldAddress(mapType, address, "B"))
	for _, name := range []string{"buckets", "oldbuckets"} {
		first := readWord(findFieldAddress(mapType, address, name))
		for index := uintptr(0); first != 0 && index < bucketCount && w.remainingCost > 0; index++ {
			bucket := first + index*bucketBytes
			for ; bucket != 0 && w.remainingCost > 0; bucket = readWord(bucket + overflowOffset) {
				for _, field := range arrays {
					w.searchSlots(field, bucket, func(topHash byte) bool { return topHash >= minTopHash })
				}
				w.remainingCost--
			}
		}
		if readByte(findFieldAddress(mapType, address, "flags"))&sameSizeGrowthFlag == 0 {
			bucketCount /= 2
		}
	}
}

// searchTables is for the maps from Go 1.24.
func (w *referenceWalker) searchTables(mapType *dwarf.StructType, address uintptr) {
	groups := findField(findField(mapType, "dirPtr").Type, "groups")
	groupType := findField(groups.Type, "data").Type.(*dwarf.PtrType).Type
	searchGroups := func(first, count uintptr) {
		for index := uintptr(0); first != 0 && index < count && w.remainingCost > 0; index++ {
			group := first + index*uintptr(groupType.Size())
			w.searchSlots(findField(groupType, "slots"), group, func(control byte) bool { return control&unusedSlotFlag == 0 })
			w.remainingCost--
		}
	}
	directory := readWord(findFieldAddress(mapType, address, "dirPtr"))
	tableCount := readWord(findFieldAddress(mapType, address, "dirLen"))
	if tableCount == 0 {
		searchGroups(directory, 1) // A small map points to its only group.
	}
	for index := uintptr(0); index < tableCount && w.remainingCost > 0; index++ {
		if table := readWord(directory + index*wordBytes); w.visitAddress(table) {
			reference := table + uintptr(groups.ByteOffset)
			lengthMask := readWord(findFieldAddress(groups.Type, reference, "lengthMask"))
			searchGroups(readWord(findFieldAddress(groups.Type, reference, "data")), lengthMask+1)
		}
		w.remainingCost--
	}
}

// searchSlots reads an array of a bucket or group, which starts with one byte for each slot.
func (w *referenceWalker) searchSlots(field *dwarf.StructField, address uintptr, isUsed func(byte) bool) {
	slots := removeNames(field.Type).(*dwarf.ArrayType)
	slotBytes := uintptr(slots.Type.Size())
	for index := uintptr(0); index < uintptr(slots.Count); index++ {
		if isUsed(readByte(address + index)) {
			w.remainingCost--
			w.searchValue(slots.Type, address+uintptr(field.ByteOffset)+index*slotBytes)
		}
	}
}
