// Package goroutines lists the goroutines that a move's target might lack.
package goroutines

import (
	"context"
	"regexp"
	"runtime"
	"runtime/pprof"
	"strconv"
	"strings"
)

var (
	labelPattern = regexp.MustCompile(`"splice_stream":"(\d+)"`)
	framePattern = regexp.MustCompile(`(?m)^#\t\S+\t(\S+)\+0x`)
)

// Group is the goroutines with one stack and one stream.
type Group struct {
	// Stream is that of the handler that has started them, or else 0.
	Stream uint64
	// Functions has the innermost call first.
	Functions []string
	Count     int
}

// GetEntry returns the function of the go statement.
func (g Group) GetEntry() string { return g.Functions[len(g.Functions)-1] }

// SetStream labels the calling goroutine, and all that it starts.
func SetStream(stream uint64) {
	labels := pprof.Labels("splice_stream", strconv.FormatUint(stream, 10))
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), labels))
}

// CountEntries counts the goroutines by the function of their go statement. It is faster than List.
func CountEntries() map[string]int {
	var records []runtime.StackRecord
	count, isComplete := runtime.NumGoroutine(), false
	for !isComplete {
		records = make([]runtime.StackRecord, count+100)
		count, isComplete = runtime.GoroutineProfile(records)
	}
	// The last call is runtime.goexit.
	stackCounts := map[[2]uintptr]int{}
	for index := range records[:count] {
		if stack := records[index].Stack(); len(stack) >= 2 {
			stackCounts[[2]uintptr{stack[len(stack)-2], stack[len(stack)-1]}]++
		}
	}
	counts := map[string]int{}
	for stack, count := range stackCounts {
		frame, _ := runtime.CallersFrames(stack[:]).Next()
		counts[frame.Function] += count
	}
	return counts
}

// List parses the profile, because no other interface has the labels.
func List() (groups []Group) {
	var profile strings.Builder
	pprof.Lookup("goroutine").WriteTo(&profile, 1)
	_, records, _ := strings.Cut(profile.String(), "\n")
	for _, record := range strings.Split(records, "\n\n") {
		var group Group
		count, _, _ := strings.Cut(record, " ")
		group.Count, _ = strconv.Atoi(count)
		if label := labelPattern.FindStringSubmatch(record); label != nil {
			group.Stream, _ = strconv.ParseUint(label[1], 10, 64)
		}
		for _, frame := range framePattern.FindAllStringSubmatch(record, -1) {
			group.Functions = append(group.Functions, frame[1])
		}
		if len(group.Functions) > 0 {
			groups = append(groups, group)
		}
	}
	return groups
}
