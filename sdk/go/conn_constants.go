package splice

import (
	"errors"
	"fmt"
	"log"
	"strings"

	"splice/internal/value"
	"splice/internal/variables"
)

// findConstantIndexes returns the index of each of targets that a variable reaches, by its path.
func (c *processChecks) findConstantIndexes(targets map[uint64]value.Object) map[string]uint64 {
	if c.variables.set == nil || len(targets) == 0 {
		return nil
	}
	typeNames, indexes := variables.Names{}, make(map[value.Object]uint64, len(targets))
	for index, target := range targets {
		typeNames[target.TypeName], indexes[target] = target.TypeName != "", index
	}
	indexesByPath := map[string]uint64{}
	c.variables.set.VisitObjects(func(name string) bool { return typeNames[name] }, func(path []byte, typeName string, address uintptr) {
		if index, isTarget := indexes[value.Object{TypeName: typeName, Address: address}]; isTarget {
			indexesByPath[typeName+" "+string(path)] = index
		}
	})
	return indexesByPath
}

// findConstants returns what this process has at the source's paths, and one such path for each index.
func (c *processChecks) findConstants() (constants value.Constants, paths map[uint64]string) {
	set := c.variables.set
	if set == nil {
		return constants, nil
	}
	constants.ListZones = func() (zones []uintptr) {
		set.VisitObjects(func(name string) bool { return name == "time.Location" },
			func(_ []byte, _ string, address uintptr) { zones = append(zones, address) })
		return zones
	}
	if len(c.constantIndexes) == 0 {
		return constants, nil
	}
	typeNames := variables.Names{}
	for key := range c.constantIndexes {
		typeName, _, _ := strings.Cut(key, " ")
		typeNames[typeName] = true
	}
	constants.Objects, paths = map[uint64]value.Object{}, map[uint64]string{}
	set.VisitObjects(func(name string) bool { return typeNames[name] }, func(path []byte, typeName string, address uintptr) {
		if index, exists := c.constantIndexes[typeName+" "+string(path)]; exists {
			constants.Objects[index] = value.Object{TypeName: typeName, Address: address}
			paths[index] = strings.ReplaceAll(string(path), "*", "")
		}
	})
	return constants, paths
}

// decodeStates keeps pointers to package variables. A forced move copies a variable that differs.
func (c *processChecks) decodeStates(input []byte, states []any) error {
	constants, paths := c.findConstants()
	for {
		var changed value.ChangedConstants
		if err := value.Decode(input, constants, states...); !errors.As(err, &changed) {
			return err
		}
		const advice = "keep it in State, or name it in LocalVariables to move a copy"
		cause := fmt.Sprintf("the state points to `%s`, which has another value on the target; %s", paths[changed[0]], advice)
		if !c.isForced {
			return MoveRefusal(cause)
		}
		log.Printf("the move is not exact: %s", cause)
		for _, index := range changed {
			delete(constants.Objects, index)
		}
	}
}
