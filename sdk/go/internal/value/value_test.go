package value

import (
	"encoding/gob"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"
)

type player struct {
	Score *int
	Rival *player
}

type match struct {
	Players      []*player
	Seats        map[*player][]string
	Empty, Alias map[string]int
	Missing      []int
	Data         []byte
	Extra        any
	Start        time.Time
	Grid         [2]complex64
	IsOver       *bool
	Offset       int8
}

func copyValue(t *testing.T, source, target any) error {
	encoded, err := Encode(nil, source)
	if err != nil {
		return err
	}
	for length := range encoded {
		if Decode(encoded[:length], target) == nil {
			t.Fatalf("the first %d of %d bytes were accepted", length, len(encoded))
		}
	}
	return Decode(encoded, target)
}

func TestZeroEmptyAndSharedValuesAreKept(t *testing.T) {
	gob.Register(&player{})
	first, shared := &player{Score: new(int)}, map[string]int{}
	first.Rival = first
	source := match{
		Players: []*player{first, nil}, Empty: shared, Alias: shared, Data: []byte{}, Extra: first,
		Start: time.Unix(5, 0).UTC(), Grid: [2]complex64{1i}, IsOver: new(bool), Offset: -128,
	}
	target := match{Missing: []int{1}}
	if err := copyValue(t, &source, &target); err != nil || !reflect.DeepEqual(source, target) {
		t.Fatalf("got %+v and error %v", target, err)
	}
	source.Seats = map[*player][]string{first: {}}
	copyValue(t, &source, &target)
	moved := target.Players[0]
	if target.Empty["a"] = 1; moved.Rival != moved || target.Extra != moved ||
		target.Seats[moved] == nil || target.Alias["a"] != 1 {
		t.Fatalf("values are no longer shared: %+v", target)
	}
}

func TestRevisionsMayAddAndRemoveFields(t *testing.T) {
	source := struct {
		Old  match
		Kept []*int
	}{match{Players: []*player{{}}, Empty: map[string]int{"a": 1}, Extra: 1.5}, []*int{new(int), nil}}
	source.Kept[1] = source.Kept[0]
	var target struct {
		New  string
		Kept []*int
	}
	if err := copyValue(t, &source, &target); err != nil || target.Kept[0] != target.Kept[1] {
		t.Fatalf("got %+v and error %v", target, err)
	}
}

func TestValuesThatWouldChangeAreRefused(t *testing.T) {
	interior := struct {
		Players []player
		Current *player
	}{Players: make([]player, 1)}
	interior.Current = &interior.Players[0]
	large, hidden := 300, any(struct{ secret int }{})
	for expected, pair := range map[string][2]any{
		"pointer to a field or element": {&interior, &interior},
		"overflows type int8":           {&large, new(int8)},
		"another kind":                  {&large, new(string)},
		"field secret":                  {&hidden, &hidden},
	} {
		if err := copyValue(t, pair[0], pair[1]); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("expected %q, got %v", expected, err)
		}
	}
}

func TestRemovedFieldDoesNotReachAnEmbeddedStruct(t *testing.T) {
	type Account struct{ ID int }
	source := struct {
		Account
		ID int
	}{Account{1001}, 7}
	var target struct{ Account }
	if err := copyValue(t, &source, &target); err != nil || target.ID != 1001 {
		t.Fatalf("got %+v and error %v", target, err)
	}
	if err := copyValue(t, &Account{5}, &target); err != nil || target.ID != 5 {
		t.Fatalf("a field that moved into the embedded struct gave %+v and error %v", target, err)
	}
}

func TestFieldMovesIntoAnExistingEmbeddedStruct(t *testing.T) {
	type Account struct{ ID int }
	source := struct {
		Account
		Balance int
	}{Account{1001}, 500}
	{
		type Account struct{ ID, Balance int }
		var target struct{ Account }
		if err := copyValue(t, &source, &target); err != nil || target.Account != (Account{1001, 500}) {
			t.Fatalf("got %+v and error %v", target, err)
		}
	}
}

func TestRemovedFieldMayShareAPointer(t *testing.T) {
	first := &player{Score: new(int)}
	first.Rival = &player{Rival: first}
	source := struct {
		Leader  *player
		Players []*player
	}{first, []*player{first.Rival, first, {}}}
	var target struct{ Players []*player }
	err := copyValue(t, &source, &target)
	if moved := target.Players; err != nil || len(moved) != 3 || moved[0].Rival != moved[1] ||
		moved[1].Rival != moved[0] || moved[1].Score == nil {
		t.Fatalf("got %+v and error %v", target, err)
	}
}
