// Computes checksums while another goroutine replaces a slice, so that some headers are torn.
package main

import (
	"log"
	"runtime"
	"time"

	"splice/internal/variables"
)

type entry struct{ text *string }

var entries []*entry

func main() {
	set, err := variables.Find(nil, nil, nil)
	if err != nil {
		log.Fatal(err)
	}
	// The short slice's address with the long one's length reads integers as pointers.
	short := &struct {
		entries  [1]*entry
		integers [3]uintptr
	}{integers: [3]uintptr{1, 2, 3}}
	long := make([]*entry, 4)
	go func() {
		for slices, index := [][]*entry{short.entries[:], long}, 0; ; index++ {
			entries = slices[index%2]
		}
	}()
	go func() {
		for {
			runtime.GC()
		}
	}()
	for start, depth := time.Now(), 0; time.Since(start) < 2*time.Second; depth++ {
		done := make(chan int)
		go func() { done <- computeAtDepth(set, depth%256) }()
		if <-done == 0 {
			log.Fatal("no variable was found")
		}
	}
}

// computeAtDepth varies the call at which the stack grows, where the runtime checks each pointer.
func computeAtDepth(set *variables.Set, depth int) int {
	if depth > 0 {
		return computeAtDepth(set, depth-1)
	}
	return len(set.ReadValues()) + len(set.FindReferences(nil)) + len(set.ListPendingTimers())
}
