package splice

import (
	"fmt"
	"log"
	"regexp"
	"sort"

	"splice/internal/variables"
)

var (
	// A client does not depend on the content of a variable with such a name.
	disposablePattern = regexp.MustCompile(
		`(?i:cache|memo(?:iz|s?\b)|metric|statistic|latenc|histogram|config|settings)|[._]stats?\b|Stats?\b|^stats?\b|LRU|\blru`)
	// If the restarts change a number with such a name, they have renumbered the connections.
	identifierPattern = regexp.MustCompile(
		`(?:\b|_)(?:ids?|seq|next|last|serial|seat|slot)(?:\b|[A-Z_])|I[Dd]s?(?:\b|[A-Z])|Seq|Serial|Number|Index`)
)

// loss is something that the target lacks, with the streams whose clients would notice.
type loss struct {
	cause   string
	streams []StreamID
}

// variableChanges is what the source has seen of its variables.
type variableChanges struct {
	// Values has those that have changed since the start of the process.
	Values     map[string]variables.Value
	References map[string]variables.References
}

// variableCheck moves numbers, and finds other variables that the handlers' restarts do not rebuild.
type variableCheck struct {
	// set is nil if the variables are unknown.
	set *variables.Set
	// The pause reads only a sample of each variable. largeValues has those that exceed it.
	initialSamples, largeValues map[string]variables.Value
	expected                    variableChanges
}

func createVariableCheck(set *variables.Set) variableCheck {
	if set == nil {
		return variableCheck{}
	}
	samples, largeValues := set.ReadValues(variables.SampleCost), set.ReadValues(variables.FullCost)
	for name, sample := range samples {
		if largeValues[name] == sample {
			delete(largeValues, name)
		}
	}
	return variableCheck{set: set, initialSamples: samples, largeValues: largeValues}
}

// excludeChanges runs a function that each holder runs, so what it sets needs no move.
func (c *variableCheck) excludeChanges(function func() error) error {
	if c.set == nil {
		return function()
	}
	before := c.set.ReadValues(variables.SampleCost)
	err := function()
	for name, value := range c.set.ReadValues(variables.SampleCost) {
		if value.Checksum != before[name].Checksum {
			c.initialSamples[name] = value
			delete(c.largeValues, name)
		}
	}
	return err
}

// findHiddenLosses reads all data, to find the changes that no sample shows. It needs no lock.
func (c *variableCheck) findHiddenLosses() (losses []loss) {
	if len(c.largeValues) == 0 {
		return nil
	}
	values, samples := c.set.ReadValues(variables.FullCost), c.set.ReadValues(variables.SampleCost)
	for _, name := range listSortedKeys(c.largeValues) {
		isSampled := samples[name].Checksum != c.initialSamples[name].Checksum
		if values[name].Checksum != c.largeValues[name].Checksum && !isSampled && !disposablePattern.MatchString(name) {
			losses = append(losses, describeVariableLoss(name, nil))
		}
	}
	return losses
}

func (c *variableCheck) captureChanges(ids map[uintptr]uint64) variableChanges {
	changes := variableChanges{map[string]variables.Value{}, map[string]variables.References{}}
	if c.set == nil {
		return changes
	}
	for name, value := range c.set.ReadValues(variables.SampleCost) {
		if value.Checksum == c.initialSamples[name].Checksum {
			continue
		}
		if disposablePattern.MatchString(name) {
			log.Printf("the variable `%s` stays in this process", name)
		} else {
			changes.Values[name] = value
		}
	}
	for name, references := range c.set.FindReferences(ids) {
		if len(references.IDs) > 0 {
			changes.References[name] = references
		}
	}
	return changes
}

// findLosses needs every handler to have restarted. A revision may remove a variable.
func (c *variableCheck) findLosses(ids map[uintptr]uint64) (losses []loss) {
	if c.set == nil || len(c.expected.Values)+len(c.expected.References) == 0 {
		return nil
	}
	references := c.set.FindReferences(ids)
	for _, name := range listSortedKeys(c.expected.References) {
		if actual := references[name]; actual.IsComplete {
			if streams := subtractIDs(c.expected.References[name].IDs, actual.IDs); len(streams) > 0 {
				losses = append(losses, describeVariableLoss(name, streams))
			}
		}
	}
	values := c.set.ReadValues(variables.SampleCost)
	for _, name := range listSortedKeys(c.expected.Values) {
		actual, exists := values[name]
		expected := c.expected.Values[name]
		isRenumbered := actual.Checksum != c.initialSamples[name].Checksum && identifierPattern.MatchString(name)
		isMovable := actual.NumberBytes > 0 && actual.NumberBytes == expected.NumberBytes && !isRenumbered
		if exists && actual.Checksum != expected.Checksum && !isMovable {
			var streams []StreamID
			if c.set.HoldsChannels(name) { // Any handler may have registered one.
				for _, id := range ids {
					streams = append(streams, StreamID(id))
				}
			}
			losses = append(losses, describeVariableLoss(name, streams))
		}
	}
	return losses
}

// listNumberWrites returns the numbers that differ, and whether the restarts have changed one.
func (c *variableCheck) listNumberWrites() (writes map[variables.Value]uint64, isRecounted bool) {
	if c.set == nil || len(c.expected.Values) == 0 {
		return nil, false
	}
	writes = map[variables.Value]uint64{}
	for name, actual := range c.set.ReadValues(variables.SampleCost) {
		expected := c.expected.Values[name]
		if actual.NumberBytes > 0 && actual.NumberBytes == expected.NumberBytes && actual.Number != expected.Number {
			writes[actual] = expected.Number
			isRecounted = isRecounted || actual.Checksum != c.initialSamples[name].Checksum
		}
	}
	return writes, isRecounted
}

func describeVariableLoss(name string, streams []StreamID) loss {
	return loss{fmt.Sprintf("the variable `%s` would be lost; keep it in State, or name it in LocalVariables", name), streams}
}

func subtractIDs(expected, actual []uint64) (missing []StreamID) {
	isPresent := make(map[uint64]bool, len(actual))
	for _, id := range actual {
		isPresent[id] = true
	}
	for _, id := range expected {
		if !isPresent[id] {
			missing = append(missing, StreamID(id))
		}
	}
	return missing
}

func listSortedKeys[Value any](entries map[string]Value) []string {
	keys := make([]string, 0, len(entries))
	for key := range entries {
		keys = append(keys, key)
	}
	sort.Strings(keys)
	return keys
}
