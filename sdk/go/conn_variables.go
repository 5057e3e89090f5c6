package splice

import (
	"encoding/json"
	"fmt"
	"log"
	"time"

	"splice/internal/variables"
)

// Until the release, a lost variable refuses the move. That time counts against the freeze timeout.
const earlyRecoveryTimeout = 300 * time.Millisecond

const rebuildTimeout = 100 * time.Millisecond

// variableChanges is what the source has seen of its package variables.
type variableChanges struct {
	// Checksums has the variables that have changed since the start of the process.
	Checksums map[string]uint32
	IsForced  bool
}

// variableCheck finds package variables that neither move nor are rebuilt by the handlers' restarts.
type variableCheck struct {
	// set is nil if the variables are unknown.
	set              *variables.Set
	state            any
	initialChecksums map[string]uint32
	expected         variableChanges
}

func createVariableCheck(state any, localNames []string) variableCheck {
	set, err := variables.Find(localNames)
	if err != nil || set == nil {
		log.Printf("moves cannot check the package variables of this executable: %v", err)
		return variableCheck{}
	}
	return variableCheck{set: set, state: state, initialChecksums: set.ComputeChecksums(state)}
}

func (c *variableCheck) encodeChanges(isForced bool) ([]byte, error) {
	changes := variableChanges{map[string]uint32{}, isForced}
	if c.set != nil {
		for name, checksum := range c.set.ComputeChecksums(c.state) {
			if checksum != c.initialChecksums[name] {
				changes.Checksums[name] = checksum
			}
		}
	}
	return json.Marshal(changes)
}

// findLoss needs every handler to have restarted. A revision may remove a variable.
func (c *variableCheck) findLoss() error {
	expected := c.expected.Checksums
	if c.set == nil || len(expected) == 0 {
		return nil
	}
	for name, actual := range c.set.ComputeChecksums(c.state) {
		if checksum, isChanged := expected[name]; isChanged && checksum != actual {
			return MoveRefusal(fmt.Sprintf(
				"the variable `%s` would be lost; keep it in State, or name it in LocalVariables", name))
		}
	}
	c.expected.Checksums = nil
	return nil
}

// waitForRebuild allows for a goroutine, such as a hub, that registers connections for the handlers.
func (c *variableCheck) waitForRebuild(i *instance) error {
	for deadline := time.Now().Add(rebuildTimeout); ; {
		if loss := c.findLoss(); loss == nil || time.Now().After(deadline) {
			return loss
		}
		i.waitWithTimeout(time.Millisecond, func() bool { return false })
	}
}
