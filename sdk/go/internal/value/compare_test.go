package value

import (
	"reflect"
	"testing"
)

func TestPointerKeysNeedOneComparisonEach(t *testing.T) {
	const keyCount = 1000
	type item struct{ Number int }
	createTable := func(firstNumber int) reflect.Value {
		table := map[*item]int{}
		for index := 0; index < keyCount; index++ {
			table[&item{firstNumber + index}] = 1
		}
		return reflect.ValueOf(table)
	}
	compareTables := func(firstNumber int) bool {
		c := comparer{map[identity]identity{}, map[identity]identity{}, new([]identity)}
		return c.compareValues(createTable(0), createTable(firstNumber))
	}
	if !compareTables(0) || compareTables(1) {
		t.Fatal("expected only the equal tables to be equivalent")
	}
	// Each comparison allocates, so the count of allocations shows a quadratic search.
	if count := testing.AllocsPerRun(1, func() { compareTables(0) }); count > 50*keyCount {
		t.Fatalf("%v allocations for %d keys", count, keyCount)
	}
}
