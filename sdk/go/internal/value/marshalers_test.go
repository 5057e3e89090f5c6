package value

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

type bid struct {
	time.Time
	Amount int
}

// account has the encoding that a cache client needs, which omits a field.
type account struct{ Name, Password string }

func (a account) MarshalBinary() ([]byte, error) { return []byte(a.Name), nil }

func (a *account) UnmarshalBinary(data []byte) error {
	a.Name = string(data)
	return nil
}

func TestMarshalersDropNoField(t *testing.T) {
	var source, target struct {
		Bid     bid
		Account account
	}
	source.Bid, source.Account = bid{time.Unix(1, 0).UTC(), 500}, account{"ann", "secret"}
	if err := copyValue(t, &source, &target); err != nil || target != source {
		t.Fatal(err, target.Bid.Amount, target.Account)
	}
}

func TestPromotedMarshalerHidesNoUnexportedField(t *testing.T) {
	type privateBid struct {
		time.Time
		amount int
	}
	err := CheckType(reflect.TypeOf(privateBid{}), map[reflect.Type]bool{})
	if err == nil || !strings.Contains(err.Error(), "field amount") {
		t.Fatal(err)
	}
}

func TestNewFieldKeepsItsInitialValue(t *testing.T) {
	target := struct {
		Count int
		Bans  map[string]bool
	}{7, map[string]bool{}}
	if err := copyValue(t, &struct{ Count int }{}, &target); err != nil || target.Count != 0 || target.Bans == nil {
		t.Fatal(target)
	}
}

func TestTimeKeepsItsZone(t *testing.T) {
	berlin, _ := time.LoadLocation("Europe/Berlin")
	for _, location := range []*time.Location{berlin, time.FixedZone("EST", 60), time.UTC, time.Local} {
		source, target := time.Date(2030, 1, 1, 12, 0, 0, 0, location), time.Time{}
		err := copyValue(t, &source, &target)
		if actual := target.AddDate(0, 6, 0).String(); err != nil || actual != source.AddDate(0, 6, 0).String() {
			t.Fatal(err, actual)
		}
	}
}

// grid rebuilds a view of its cells.
type grid struct{ Cells, FirstRow []byte }

func (g grid) MarshalBinary() ([]byte, error) { return g.Cells, nil }

func (g *grid) UnmarshalBinary(data []byte) error {
	g.Cells = append([]byte{}, data...)
	g.FirstRow = g.Cells[:1]
	return nil
}

func TestCompleteMarshalerRebuildsItsViews(t *testing.T) {
	var target grid
	if err := copyValue(t, &grid{[]byte{1, 2}, []byte{1}}, &target); err != nil || &target.Cells[0] != &target.FirstRow[0] {
		t.Fatal(err, target)
	}
}

// roster has the JSON encoding that a cache client needs, which copies shared pointers.
type roster struct {
	Scores    []*int
	Cells     []int
	FirstRow  []int `json:"-"`
	StartTime time.Time
}

func (r roster) MarshalBinary() ([]byte, error) { return json.Marshal(r) }

func (r *roster) UnmarshalBinary(data []byte) error {
	err := json.Unmarshal(data, r)
	r.FirstRow = r.Cells[:1]
	return err
}

func TestMarshalerForksNoSharedPointer(t *testing.T) {
	createRoster := func(scores ...*int) roster {
		return roster{Scores: scores, Cells: []int{1, 2}, FirstRow: []int{1}}
	}
	var source, target struct {
		Outer, Inner, Left, Right, Unrelated roster
		Score                                *int
	}
	inner, pair := new(int), new(int)
	source.Score = new(int)
	source.Outer, source.Inner = createRoster(source.Score), createRoster(inner, inner)
	source.Left, source.Right, source.Unrelated = createRoster(pair), createRoster(pair), createRoster(new(int))
	if err := copyValue(t, &source, &target); err != nil || target.Outer.Scores[0] != target.Score ||
		target.Inner.Scores[0] != target.Inner.Scores[1] || target.Left.Scores[0] != target.Right.Scores[0] ||
		&target.Unrelated.Cells[0] != &target.Unrelated.FirstRow[0] {
		t.Fatal(err, target)
	}
}

func TestMonotonicReadingDoesNotDisableAMarshaler(t *testing.T) {
	source, target := roster{Cells: []int{1, 2}, FirstRow: []int{1}, StartTime: time.Now()}, roster{}
	if err := copyValue(t, &source, &target); err != nil || &target.Cells[0] != &target.FirstRow[0] {
		t.Fatal(err, target)
	}
}
