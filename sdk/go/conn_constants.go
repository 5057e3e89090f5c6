package splice

import (
	"errors"
	"fmt"
	"log"
	"regexp"
	"sort"
	"strconv"
	"strings"

	"splice/internal/value"
	"splice/internal/variables"
)

var indexPattern = regexp.MustCompile(`\[\d+\]`)

// constantCandidate is what this process has at one of the source's paths to an object.
type constantCandidate struct {
	value.Object
	path string
}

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
	c.variables.set.VisitObjects(func(name string) bool { return typeNames[name] }, selectByAddress(targets), func(path []byte, typeName string, address uintptr) {
		if index, isTarget := indexes[value.Object{TypeName: typeName, Address: address}]; isTarget {
			indexesByPath[typeName+" "+string(path)] = index
		}
	})
	return indexesByPath
}

// findConstants returns what this process has at the source's paths: one object for each index, and all.
func (c *processChecks) findConstants() (constants value.Constants, candidates map[uint64][]constantCandidate) {
	set := c.variables.set
	if set == nil {
		return constants, nil
	}
	constants.ListZones = func() (zones []uintptr) {
		set.VisitObjects(func(name string) bool { return name == "time.Location" }, nil,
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
	candidates = map[uint64][]constantCandidate{}
	set.VisitObjects(func(name string) bool { return typeNames[name] }, selectByPath(c.constantIndexes), func(path []byte, typeName string, address uintptr) {
		if index, exists := c.constantIndexes[typeName+" "+string(path)]; exists {
			object := value.Object{TypeName: typeName, Address: address}
			candidates[index] = append(candidates[index], constantCandidate{object, strings.ReplaceAll(string(path), "*", "")})
		}
	})
	constants.Objects = map[uint64]value.Object{}
	for index, list := range candidates {
		// A slice's order may be that of a map's iteration, which differs in each process.
		getSortKey := func(index int) string {
			return fmt.Sprint(indexPattern.MatchString(list[index].path), list[index].path)
		}
		sort.Slice(list, func(left, right int) bool { return getSortKey(left) < getSortKey(right) })
		constants.Objects[index] = list[0].Object
	}
	return constants, candidates
}

// decodeStates keeps pointers to package variables. A forced move copies a variable that differs.
func (c *processChecks) decodeStates(input []byte, states []any) error {
	constants, candidates := c.findConstants()
	for {
		var changed value.ChangedConstants
		if err := value.Decode(input, constants, states...); !errors.As(err, &changed) {
			return err
		}
		hasAlternative := false
		for _, index := range changed {
			for list := candidates[index]; len(list) > 0; list = list[1:] {
				if list[0].Object != constants.Objects[index] {
					candidates[index], constants.Objects[index], hasAlternative = list, list[0].Object, true
					break
				}
			}
		}
		if hasAlternative {
			continue
		}
		const advice = "keep it in State, or name it in LocalVariables to move a copy"
		cause := fmt.Sprintf("the state points to `%s`, which has another value on the target; %s", candidates[changed[0]][0].path, advice)
		if !c.isForced {
			return MoveRefusal(cause)
		}
		log.Printf("the move is not exact: %s", cause)
		for _, index := range changed {
			delete(constants.Objects, index)
		}
	}
}

// selectByAddress skips the elements that neither contain one of targets nor can point to one.
func selectByAddress(targets map[uint64]value.Object) variables.IndexSelector {
	var addresses []uintptr
	return func(e variables.Elements) (indexes []uintptr, selectsAll bool) {
		if !e.IsFlat && e.FlatTargetBytes == 0 {
			return nil, true
		}
		if addresses == nil {
			for _, target := range targets {
				addresses = append(addresses, target.Address)
			}
			sort.Slice(addresses, func(left, right int) bool { return addresses[left] < addresses[right] })
		}
		listFrom := func(first uintptr) []uintptr {
			return addresses[sort.Search(len(addresses), func(index int) bool { return addresses[index] >= first }):]
		}
		for index := uintptr(0); e.FlatTargetBytes > 0 && index < e.Length && index < variables.MaxCost; index++ {
			first := e.ReadTarget(index)
			if rest := listFrom(first); len(rest) > 0 && rest[0]-first < e.FlatTargetBytes {
				indexes = append(indexes, index)
			}
		}
		for rest := listFrom(e.First); e.FlatTargetBytes == 0 && len(rest) > 0 && rest[0]-e.First < e.Length*e.ElementBytes; rest = rest[1:] {
			if index := (rest[0] - e.First) / e.ElementBytes; len(indexes) == 0 || indexes[len(indexes)-1] != index {
				indexes = append(indexes, index)
			}
		}
		return indexes, false
	}
}

// selectByPath selects the elements on the paths that are the keys of constantIndexes.
func selectByPath(constantIndexes map[string]uint64) variables.IndexSelector {
	indexesByPath, isSelected := map[string][]uintptr{}, map[string]bool{}
	for key := range constantIndexes {
		_, path, _ := strings.Cut(key, " ")
		for _, match := range indexPattern.FindAllStringIndex(path, -1) {
			if prefix := path[:match[0]]; !isSelected[path[:match[1]]] {
				index, _ := strconv.ParseUint(path[match[0]+1:match[1]-1], 10, 64)
				indexesByPath[prefix], isSelected[path[:match[1]]] = append(indexesByPath[prefix], uintptr(index)), true
			}
		}
	}
	for _, indexes := range indexesByPath {
		sort.Slice(indexes, func(left, right int) bool { return indexes[left] < indexes[right] })
	}
	return func(e variables.Elements) ([]uintptr, bool) { return indexesByPath[string(e.Path)], false }
}
