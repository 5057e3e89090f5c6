package splice

import (
	"fmt"
	"regexp"
	"sort"
	"strings"

	"splice/internal/variables"
)

var (
	// A number with any other name may be a flag, a descriptor or a setting of its process.
	counterPattern = createWordPattern(
		"count|counter|total|stats|statistics|hits|misses|sent|received|served|handled|processed|accepted|dropped|" +
			"messages|requests|errors|bytes")
	// These count what the process owns, or number something.
	resourcePattern = createWordPattern(
		"workers?|goroutines?|threads?|pool|refs?|open|opened|files?|pending|queued?|flight|busy|locks?|readers?|" +
			"writers?|init|started|max|min|limit|ids?|seq|next|last|index|offset")
	wordStartPattern = regexp.MustCompile(`([a-z0-9])([A-Z])`)
)

func createWordPattern(alternatives string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)(?:^|[._])(?:` + alternatives + `)(?:$|[._])`)
}

func isCounterName(name string) bool {
	words := wordStartPattern.ReplaceAllString(name[strings.LastIndex(name, "/")+1:], "${1}_$2")
	return counterPattern.MatchString(words) && !resourcePattern.MatchString(words)
}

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
	// Resources has, for each reference whose content is not compared, whether it is set.
	Resources variables.Names
	// HasInterruptedHandlers means that a registry may still have clients that the move has reset.
	HasInterruptedHandlers bool
}

// variableCheck moves counters, and finds other variables that the handlers' restarts do not rebuild.
type variableCheck struct {
	// set is nil if the variables are unknown.
	set           *variables.Set
	initialValues map[string]variables.Value
	expected      variableChanges
	// activatedResources are those that HandleActivate has set.
	activatedResources []string
}

func createVariableCheck(set *variables.Set) variableCheck {
	if set == nil {
		return variableCheck{}
	}
	return variableCheck{set: set, initialValues: set.ReadValues()}
}

// excludeChanges runs a function that each holder runs, so what it sets needs no move.
func (c *variableCheck) excludeChanges(function func() error) error {
	if c.set == nil {
		return function()
	}
	before, resources := c.set.ReadValues(), c.set.ListResources()
	err := function()
	for name, isSet := range c.set.ListResources() {
		if isSet && !resources[name] {
			c.activatedResources = append(c.activatedResources, name)
		}
	}
	for name, value := range c.set.ReadValues() {
		// A hub that function has started may be taking what the restarts have queued.
		isDraining := value.IsChannel && before[name].Checksum != c.initialValues[name].Checksum
		if value.Checksum != before[name].Checksum && !isDraining {
			c.initialValues[name] = value
		}
	}
	return err
}

// findOversizedValues returns the variables whose changes a pause is too short to find.
func (c *variableCheck) findOversizedValues() (losses []loss) {
	for _, name := range listSortedKeys(c.initialValues) {
		if c.initialValues[name].IsTooLarge {
			const format = "the variable `%s` has over %d values, too many to compare; name it in LocalVariables"
			losses = append(losses, loss{fmt.Sprintf(format, trimContentSuffix(name), variables.MaxCost), nil})
		}
	}
	return losses
}

func trimContentSuffix(name string) string { return strings.TrimSuffix(name, variables.ContentSuffix) }

func (c *variableCheck) captureChanges(ids map[uintptr]uint64) variableChanges {
	changes := variableChanges{Values: map[string]variables.Value{}, References: map[string]variables.References{}}
	if c.set == nil {
		return changes
	}
	for name, value := range c.set.ReadValues() {
		if value.Checksum == c.initialValues[name].Checksum {
			continue
		}
		if !isCounterName(name) || c.initialValues[name].Number != 0 {
			value.NumberBytes, value.Number = 0, 0
		}
		changes.Values[name] = value
	}
	if len(changes.Values) > 0 {
		changes.Resources = c.set.ListResources()
		for _, name := range c.activatedResources {
			delete(changes.Resources, name)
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
	// The missing connections explain why these variables differ.
	var incompleteRegistries []string
	for _, name := range listSortedKeys(c.expected.References) {
		if actual := references[name]; actual.IsComplete {
			if streams := subtractIDs(c.expected.References[name].IDs, actual.IDs); len(streams) > 0 {
				losses = append(losses, describeVariableLoss(name, streams))
				incompleteRegistries = append(incompleteRegistries, name)
			}
		}
	}
	values, hasAllResources := c.set.ReadValues(), c.hasAllResources()
	for _, name := range listSortedKeys(c.expected.Values) {
		actual, exists := values[name]
		expected := c.expected.Values[name]
		// A counter can also say that a resource is open, as in `if requestCount == 0 { connect() }`.
		isMovable := c.isCounter(name, actual) && hasAllResources
		if exists && actual.Checksum != expected.Checksum && !isMovable {
			var streams []StreamID
			isRebuilt := actual.Checksum != c.initialValues[name].Checksum
			name := trimContentSuffix(name)
			// Any client may have seen other data, and any handler may have registered a channel.
			isRegistry := isInVariables(name, incompleteRegistries) || isRebuilt && c.expected.HasInterruptedHandlers
			if !isRegistry || c.set.HoldsChannels(name) {
				for _, id := range ids {
					streams = append(streams, StreamID(id))
				}
			}
			losses = append(losses, describeVariableLoss(name, streams))
		}
	}
	return losses
}

// findUntouchedValues is for restarts that outlast the pause. A variable that the first ones have
// left at its initial value is not one that they rebuild.
func (c *variableCheck) findUntouchedValues() (losses []loss) {
	if c.set == nil {
		return nil
	}
	values := c.set.ReadValues()
	for _, name := range listSortedKeys(c.expected.Values) {
		actual, exists := values[name]
		isUntouched := exists && actual.Checksum == c.initialValues[name].Checksum
		if isUntouched && actual.Checksum != c.expected.Values[name].Checksum && !c.isCounter(name, actual) &&
			!c.holdsConnections(trimContentSuffix(name)) {
			losses = append(losses, describeVariableLoss(trimContentSuffix(name), nil))
		}
	}
	return losses
}

// holdsConnections returns whether a later restart may register in the variable or field.
func (c *variableCheck) holdsConnections(name string) bool {
	return isInVariables(name, listSortedKeys(c.expected.References)) || c.set.HoldsChannels(name)
}

// isInVariables returns whether name is one of variableNames, or a field of one.
func isInVariables(name string, variableNames []string) bool {
	for _, holder := range variableNames {
		if name == holder || strings.HasPrefix(name, holder+".") {
			return true
		}
	}
	return false
}

// isCounter returns whether the source has sent the value as a counter, and it is one here too.
func (c *variableCheck) isCounter(name string, actual variables.Value) bool {
	isSameType := actual.NumberBytes > 0 && actual.NumberBytes == c.expected.Values[name].NumberBytes
	return isSameType && c.initialValues[name].Number == 0
}

func (c *variableCheck) hasAllResources() bool {
	if len(c.expected.Resources) == 0 {
		return true
	}
	actual := c.set.ListResources()
	for name := range c.expected.Resources {
		if isSet, exists := actual[name]; exists && !isSet && c.expected.Resources[name] {
			return false
		}
	}
	return true
}

// listNumberWrites returns the counters that differ, and whether the restarts have changed one.
func (c *variableCheck) listNumberWrites() (writes map[variables.Value]uint64, isRecounted bool) {
	if c.set == nil || len(c.expected.Values) == 0 {
		return nil, false
	}
	writes = map[variables.Value]uint64{}
	for name, actual := range c.set.ReadValues() {
		expected := c.expected.Values[name]
		if c.isCounter(name, actual) && actual.Number != expected.Number {
			writes[actual] = expected.Number
			isRecounted = isRecounted || actual.Checksum != c.initialValues[name].Checksum
		}
	}
	return writes, isRecounted
}

func describeVariableLoss(name string, streams []StreamID) loss {
	return loss{fmt.Sprintf("the variable `%s` would be lost; keep it in State, or name it in LocalVariables", name), streams}
}

// subtractIDs counts an ID as often as it occurs.
func subtractIDs[ID ~uint64](expected, actual []ID) (missing []StreamID) {
	counts := make(map[ID]int, len(actual))
	for _, id := range actual {
		counts[id]++
	}
	for _, id := range expected {
		if counts[id]--; counts[id] < 0 {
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
