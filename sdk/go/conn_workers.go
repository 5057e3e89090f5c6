package splice

// workerStackBytes makes a stack as large as a typical handler needs to reach Read.
const workerStackBytes = 2 << 10

// workerPool has goroutines that were started ahead of a move's pause, with their stacks grown.
type workerPool struct {
	idleWorkers []chan func()
}

func (p *workerPool) addWorkers(count int) {
	for ; count > 0; count-- {
		work := make(chan func(), 1)
		p.idleWorkers = append(p.idleWorkers, work)
		go func() {
			growStack(0)
			if function := <-work; function != nil {
				function()
			}
		}()
	}
}

// startFunction is like a go statement.
func (p *workerPool) startFunction(function func()) {
	if last := len(p.idleWorkers) - 1; last >= 0 {
		p.idleWorkers[last] <- function
		p.idleWorkers = p.idleWorkers[:last]
	} else {
		go function()
	}
}

func (p *workerPool) stopIdleWorkers() {
	for _, work := range p.idleWorkers {
		close(work)
	}
	p.idleWorkers = nil
}

//go:noinline
func growStack(index int) byte {
	var memory [workerStackBytes]byte
	memory[index] = 1
	return memory[workerStackBytes-1-index]
}
