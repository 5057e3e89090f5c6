package value

import (
	"hash/crc32"
	"math"
	"reflect"
)

const (
	// maxHashedValueCount ends the hashing of a large or cyclic value.
	maxHashedValueCount = 64
	fnvPrime            = 1099511628211
)

type mapEntry struct{ key, value reflect.Value }

// entriesByHash has the equivalent entries of a map under one hash.
type entriesByHash map[uint64][]mapEntry

func groupEntries(table reflect.Value) entriesByHash {
	groups := entriesByHash{}
	for entries := table.MapRange(); entries.Next(); {
		entry := mapEntry{entries.Key(), entries.Value()}
		hash := entry.computeHash()
		groups[hash] = append(groups[hash], entry)
	}
	return groups
}

func (e mapEntry) computeHash() uint64 {
	keyCount, valueCount := maxHashedValueCount, maxHashedValueCount
	return hashValue(e.key, &keyCount)*fnvPrime + hashValue(e.value, &valueCount)
}

// hashValue is equal for values that a comparer finds equivalent. It ignores maps and opaque values.
func hashValue(value reflect.Value, remainingCount *int) (hash uint64) {
	if *remainingCount--; !value.IsValid() || *remainingCount < 0 || getTag(value.Type()) == gobTag && !canEncodeFields(value.Type()) {
		return 0
	}
	switch kind := value.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Interface:
		return hashValue(value.Elem(), remainingCount)
	case kind == reflect.Struct:
		for index := 0; index < value.NumField(); index++ {
			hash = hash*fnvPrime + hashValue(value.Field(index), remainingCount)
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for index := 0; index < value.Len() && *remainingCount > 0; index++ {
			hash = hash*fnvPrime + hashValue(value.Index(index), remainingCount)
		}
	case kind == reflect.String:
		return uint64(crc32.ChecksumIEEE([]byte(value.String())))
	case value.CanInt():
		return uint64(value.Int())
	case value.CanUint():
		return value.Uint()
	case value.CanFloat():
		return math.Float64bits(value.Float())
	}
	return hash
}
