// Package goroutines lists the goroutines that a move's target might lack.
package goroutines

import (
	"context"
	"reflect"
	"regexp"
	"runtime"
	"runtime/pprof"
	"strconv"
	"strings"

	"splice/internal/variables"
)

// dumpBytesPerGoroutine is the first estimate of the length of a stack trace.
const dumpBytesPerGoroutine = 2 << 10

var (
	labelPattern = regexp.MustCompile(`"splice_stream":"(\d+)"`)
	statePattern = regexp.MustCompile(`^goroutine (\d+) [^[]*\[([^,\]]+)`)
)

// Stack has the names of functions, the innermost first.
type Stack []string

// GetName returns the application's outermost function, or "" if it has none.
func (s Stack) GetName() string {
	for index := len(s) - 1; index >= 0; index-- {
		if variables.IsApplicationName(s[index]) {
			return s[index]
		}
	}
	return ""
}

// IsStarted returns whether the application has started the goroutine, as it has no handler.
func (s Stack) IsStarted() bool {
	name := s.GetName()
	return name != "" && name != "main.main" && !variables.IsLibraryName(s[len(s)-1])
}

// CanBeIdle returns whether a wait in the innermost function is one for input or for the
// application's other goroutines. A wait in another package, as in net/http, is part of some work.
func (s Stack) CanBeIdle() bool {
	for _, function := range s {
		if !strings.HasPrefix(function, "runtime.") && !strings.HasPrefix(function, "sync.runtime_") {
			return variables.IsApplicationName(function) || function == "sync.(*WaitGroup).Wait" ||
				function == "sync.(*Cond).Wait" || variables.IsLibraryName(function)
		}
	}
	return false
}

// Group is the goroutines with one stack and one stream.
type Group struct {
	Stack
	// Stream is that of the handler that has started them, or else 0.
	Stream uint64
	Count  int
}

// Goroutine is one entry of a dump.
type Goroutine struct {
	Stack
	ID    string
	state string
}

// IsIdle returns whether the goroutine waits for input or for another goroutine.
func (g Goroutine) IsIdle() bool {
	for _, prefix := range []string{"chan receive", "select", "semacquire", "sync.WaitGroup.Wait", "sync.Cond.Wait"} {
		if strings.HasPrefix(g.state, prefix) {
			// The runtime's own semaphores, as at the start of a collection, have no frame.
			return g.CanBeIdle() && (prefix != "semacquire" || strings.HasPrefix(g.Stack[0], "sync."))
		}
	}
	return false
}

// IsRunning returns whether the goroutine needs only a processor to continue.
func (g Goroutine) IsRunning() bool { return g.state == "running" || g.state == "runnable" }

// SetStream labels the calling goroutine, and all that it starts. It returns the address of the
// labels, which the runtime stores in each of those goroutines.
func SetStream(stream uint64) uintptr {
	labels := pprof.Labels("splice_stream", strconv.FormatUint(stream, 10))
	labelled := pprof.WithLabels(context.Background(), labels)
	pprof.SetGoroutineLabels(labelled)
	if field := reflect.ValueOf(labelled).Elem().FieldByName("val"); field.IsValid() && field.Elem().Kind() == reflect.Pointer {
		return field.Elem().Pointer()
	}
	return 0
}

// CountStarted counts the goroutines that the application has started, by name. It is faster than List.
func CountStarted() map[string]int {
	counts, _ := CountStartedAndBusy()
	return counts
}

// CountStartedAndBusy also counts those of them that cannot be idle.
func CountStartedAndBusy() (counts, busyCounts map[string]int) {
	var records []runtime.StackRecord
	count, isComplete := runtime.NumGoroutine(), false
	for !isComplete {
		records = make([]runtime.StackRecord, count+100)
		count, isComplete = runtime.GoroutineProfile(records)
	}
	recordCounts := map[runtime.StackRecord]int{}
	for _, record := range records[:count] {
		recordCounts[record]++
	}
	counts, busyCounts = map[string]int{}, map[string]int{}
	for record, count := range recordCounts {
		if stack := resolveStack(record.Stack()); stack.IsStarted() {
			if counts[stack.GetName()] += count; !stack.CanBeIdle() {
				busyCounts[stack.GetName()] += count
			}
		}
	}
	return counts, busyCounts
}

func resolveStack(addresses []uintptr) (stack Stack) {
	frames := runtime.CallersFrames(addresses)
	for hasMore := len(addresses) > 0; hasMore; {
		var frame runtime.Frame
		if frame, hasMore = frames.Next(); frame.Function != "runtime.goexit" {
			stack = append(stack, frame.Function)
		}
	}
	return stack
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
		for _, line := range strings.Split(record, "\n") {
			if prefix, _, isFrame := strings.Cut(line, "+0x"); isFrame {
				group.Stack = append(group.Stack, prefix[strings.LastIndex(prefix, "\t")+1:])
			} else if label := labelPattern.FindStringSubmatch(line); label != nil {
				group.Stream, _ = strconv.ParseUint(label[1], 10, 64)
			}
		}
		if len(group.Stack) > 0 {
			groups = append(groups, group)
		}
	}
	return groups
}

// Dump returns the other goroutines that run the application's code, all at one instant. Only a
// dump tells a goroutine that waits from one that has been woken.
func Dump() []Goroutine {
	return dumpMatching(func(entry Goroutine) bool { return entry.GetName() != "" })
}

// IsAnyRunningIn returns whether another goroutine runs inside a function whose name contains text.
func IsAnyRunningIn(text string) bool {
	return len(dumpMatching(func(entry Goroutine) bool {
		return entry.IsRunning() && strings.Contains(strings.Join(entry.Stack, " "), text)
	})) > 0
}

func dumpMatching(isMatch func(Goroutine) bool) (list []Goroutine) {
	buffer := make([]byte, dumpBytesPerGoroutine*runtime.NumGoroutine())
	length := runtime.Stack(buffer, true)
	for ; length == len(buffer); length = runtime.Stack(buffer, true) {
		buffer = make([]byte, 2*length)
	}
	for _, record := range strings.Split(string(buffer[:length]), "\n\n")[1:] {
		lines := strings.Split(record, "\n")
		header := statePattern.FindStringSubmatch(lines[0])
		if header == nil {
			continue
		}
		entry := Goroutine{ID: header[1], state: header[2]}
		for _, line := range lines[1:] {
			if strings.HasSuffix(line, ")") && !strings.HasPrefix(line, "\t") {
				entry.Stack = append(entry.Stack, line[:strings.LastIndex(line, "(")])
			}
		}
		if isMatch(entry) {
			list = append(list, entry)
		}
	}
	return list
}
