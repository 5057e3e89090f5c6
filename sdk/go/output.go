package splice

import (
	"net"
	"runtime"
	"sync"
	"time"

	"splice/internal/frame"
)

// The writer waits for no more frames once it has this much.
const batchBytes = 16 << 10

// output writes frames from a goroutine of its own, so that a full socket never stops the reader,
// and the frames that accumulate during one write share the next.
type output struct {
	socket   net.Conn
	mutex    sync.Mutex
	changed  sync.Cond
	pending  []byte
	isClosed bool
	// flushed, if set, is closed once pending has been written.
	flushed chan struct{}
	done    chan struct{}
}

func startOutput(socket net.Conn) *output {
	o := &output{socket: socket, done: make(chan struct{})}
	o.changed.L = &o.mutex
	go o.writeUntilClosed()
	return o
}

func (o *output) writeFrame(frameType frame.Type, id uint64, pieces ...[]byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.pending = frame.Append(o.pending, frameType, id, pieces...)
	o.changed.Signal()
}

// flushFrames needs the service lock, and waits at most for timeout.
func (o *output) flushFrames(timeout time.Duration) {
	flushed, deadline := make(chan struct{}), time.Now().Add(timeout)
	o.mutex.Lock()
	o.flushed = flushed
	o.changed.Signal()
	o.mutex.Unlock()
	select {
	case <-flushed:
	case <-o.done:
	case <-time.After(timeout):
	}
	// An exit with unread input resets a TCP socket, which discards its queued output.
	for countUnacknowledgedBytes(o.socket) > 0 && time.Now().Before(deadline) {
		time.Sleep(time.Millisecond)
	}
}

func (o *output) flushAndClose() {
	o.mutex.Lock()
	o.isClosed = true
	o.changed.Signal()
	o.mutex.Unlock()
	<-o.done
}

func (o *output) writeUntilClosed() {
	defer close(o.done)
	var batch []byte
	for {
		o.mutex.Lock()
		for len(o.pending) == 0 && !o.isClosed && o.flushed == nil {
			o.changed.Wait()
		}
		// The writer would otherwise run next, ahead of the other handlers of this batch of events.
		for length := 0; length < len(o.pending) && len(o.pending) < batchBytes; {
			length = len(o.pending)
			o.mutex.Unlock()
			runtime.Gosched()
			o.mutex.Lock()
		}
		batch, o.pending = o.pending, batch[:0]
		flushed := o.flushed
		o.flushed = nil
		o.mutex.Unlock()
		if len(batch) > 0 {
			if _, err := o.socket.Write(batch); err != nil {
				return // The reader reports the closed socket.
			}
		} else if flushed == nil {
			return
		}
		if flushed != nil {
			close(flushed)
		}
	}
}
