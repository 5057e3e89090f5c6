package splice

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"splice/internal/goroutines"
)

const (
	// Reading is paused while a connection has this many bytes of complete requests.
	pauseThresholdBytes = 64 << 10
	maxRequestBytes     = 1 << 20
	// The sidecar is asked to confirm this much output, and Write waits at the limit.
	confirmationBytes     = 64 << 10
	unconfirmedLimitBytes = 256 << 10
	// No confirmation arrives in a move's pause, so the work that the pause waits for gets more.
	pauseLimitBytes  = 2 << 20
	trackedReadCount = 8
)

// Conn is a connection of a [ConnServer]. It implements [net.Conn].
//
// Once the service has moved away or stopped, the methods block forever, so that no
// handler cleans up after a client that is still connected.
type Conn[ConnState any] struct {
	// State moves with the connection.
	State ConnState
	// IsRecovered is true if the connection was opened in an earlier process.
	IsRecovered bool

	table  *connTable[ConnState]
	wakeup chan struct{}
	// recordsSetup is set for the service's first connection.
	recordsSetup bool
	// writeMutex keeps the pieces of one Write together.
	writeMutex               sync.Mutex
	hasRead, hasTrackedSites atomic.Bool
	// labelsAddress identifies the handler and the goroutines that it has started.
	labelsAddress atomic.Uintptr

	// The service lock guards the other fields.
	record connRecord
	// readableBytes is the length of the complete requests at the start of the input.
	readableBytes int
	// isBusy means that the connection holds the move, because its handler is not blocked in Read.
	isBusy        bool
	isPaused      bool
	readDeadline  time.Time
	deadlineTimer *time.Timer
	hold          hold
	// isInterrupted means that a forced move has reset the connection.
	isInterrupted bool
	// hasUnsolicitedOutput means that a Write has come while no handler was busy.
	hasUnsolicitedOutput bool
	// readSites identifies the call stacks of the first reads.
	readSites map[[8]uintptr]bool

	writeDeadline   time.Time
	isOutputStopped bool
	// unconfirmedBytes may still be in the sidecar's backlog. A Writable event will confirm
	// requestedBytes of them.
	unconfirmedBytes, requestedBytes int
}

var _ net.Conn = (*Conn[struct{}])(nil)

type connRecord struct {
	Stream     StreamID
	Client     ClientInfo
	Input      []byte
	IsFinished bool
	IsClosed   bool
	// Sequence orders the restarts of the handlers.
	Sequence  uint64
	ReadCount int
}

func (c *Conn[_]) Read(buffer []byte) (byteCount int, err error) {
	// The first Read is tracked at its end, which keeps that cost out of a move's pause.
	isFirst := !c.hasRead.Swap(true)
	if !isFirst {
		c.trackReadSite()
	} else if c.recordsSetup {
		c.recordSetupGoroutines()
	}
	for hasWaited := false; ; hasWaited = true {
		mustWait := false
		err = c.callService(func() error {
			mustWait = !c.isReadable()
			c.setBusy(!mustWait)
			if c.readableBytes == 0 {
				return c.getReadError()
			}
			if holds := c.table.context.instance.holds; c.isBusy && !hasWaited {
				holds[&c.hold] = time.Now() // Each request is new work.
			}
			byteCount = copy(buffer, c.record.Input[:c.readableBytes])
			c.record.Input = c.record.Input[byteCount:]
			c.readableBytes -= byteCount
			return c.updatePause()
		})
		if !mustWait {
			if isFirst {
				c.trackReadSite()
			}
			return byteCount, err
		}
		<-c.wakeup
	}
}

// trackReadSite finds when the handler has registered the connection: before its first Read, or
// after a login, which reads from another place in the code than the later requests.
func (c *Conn[_]) trackReadSite() {
	if c.hasTrackedSites.Load() {
		return
	}
	var site [8]uintptr
	runtime.Callers(3, site[:])
	c.callService(func() error {
		if c.readSites == nil {
			c.readSites = map[[8]uintptr]bool{}
		} else if !c.readSites[site] && c.record.ReadCount < trackedReadCount {
			c.table.lastSequence++
			c.record.Sequence = c.table.lastSequence
		}
		if c.readSites[site] = true; len(c.readSites) > 1 || !c.IsRecovered {
			c.record.ReadCount++
		}
		c.hasTrackedSites.Store(c.record.ReadCount >= trackedReadCount)
		return nil
	})
}

// Write waits while the client is behind.
func (c *Conn[_]) Write(data []byte) (byteCount int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	err = c.callService(func() error {
		c.hasUnsolicitedOutput = c.hasUnsolicitedOutput || c.table.busyCount == 0
		for isFirst := true; isFirst || byteCount < len(data); isFirst = false {
			if err := c.waitForSpace(); err != nil {
				return err
			}
			piece := data[byteCount:]
			if len(piece) > confirmationBytes {
				piece = piece[:confirmationBytes]
			}
			if err := c.table.context.Send(c.record.Stream, Binary(piece)); err != nil {
				return err
			}
			byteCount += len(piece)
			c.unconfirmedBytes += len(piece)
			c.requestConfirmation()
		}
		return nil
	})
	return byteCount, err
}

func (c *Conn[_]) waitForSpace() error {
	i := c.table.context.instance
	for {
		limitBytes, deadline := unconfirmedLimitBytes, c.writeDeadline
		if i.isActivating || i.move != nil && i.move.suspendsQueues {
			limitBytes = pauseLimitBytes
		}
		switch {
		case c.record.IsClosed:
			return net.ErrClosed
		case c.isOutputStopped:
			return io.ErrClosedPipe
		case i.phase == stopped:
			return ErrNotActive
		case !deadline.IsZero() && !time.Now().Before(deadline):
			return os.ErrDeadlineExceeded
		case c.unconfirmedBytes < limitBytes:
			return nil
		}
		h := &hold{"a write to the slow client of stream", uint64(c.record.Stream), c.interruptHandler, true}
		i.acquireHold(h)
		unconfirmedBytes, wasPausing := c.unconfirmedBytes, limitBytes == pauseLimitBytes
		timeout := time.Until(deadline)
		if deadline.IsZero() {
			timeout = time.Hour
		}
		i.waitWithTimeout(timeout, func() bool {
			return c.record.IsClosed || c.unconfirmedBytes != unconfirmedBytes || c.writeDeadline != deadline ||
				!wasPausing && i.move != nil && i.move.suspendsQueues
		})
		i.releaseHold(h)
	}
}

func (c *Conn[_]) requestConfirmation() error {
	if c.requestedBytes > 0 || c.unconfirmedBytes < confirmationBytes {
		return nil
	}
	c.requestedBytes = c.unconfirmedBytes
	return c.table.context.RequestWritable(c.record.Stream)
}

func (c *Conn[_]) handleWritable() error {
	c.unconfirmedBytes, c.requestedBytes = c.unconfirmedBytes-c.requestedBytes, 0
	c.table.context.instance.changed.Broadcast()
	return c.requestConfirmation()
}

// interruptHandler resets the connection for a forced move. Its handler sees that as a close.
func (c *Conn[_]) interruptHandler() {
	c.table.context.Interrupt(c.record.Stream)
	c.isInterrupted, c.record.IsClosed = true, true
	c.closeStream()
}

// Close closes the connection after its output.
func (c *Conn[_]) Close() error {
	return c.callService(c.closeStream)
}

// LocalAddr returns the public address that the client has connected to.
func (c *Conn[_]) LocalAddr() net.Addr { return parseAddress(c.record.Client.PublicAddress) }

// RemoteAddr returns the client's address.
func (c *Conn[_]) RemoteAddr() net.Addr { return parseAddress(c.record.Client.ClientAddress) }

// SetDeadline sets both deadlines.
func (c *Conn[_]) SetDeadline(deadline time.Time) error {
	c.SetWriteDeadline(deadline)
	return c.SetReadDeadline(deadline)
}

// SetWriteDeadline sets a deadline for this process. It does not move.
func (c *Conn[_]) SetWriteDeadline(deadline time.Time) error {
	return c.callService(func() error {
		c.writeDeadline = deadline
		c.table.context.instance.changed.Broadcast()
		return nil
	})
}

// SetReadDeadline sets a deadline for this process. It does not move.
func (c *Conn[_]) SetReadDeadline(deadline time.Time) error {
	return c.callService(func() error {
		c.readDeadline = deadline
		if c.deadlineTimer != nil {
			c.deadlineTimer.Stop()
		}
		if !deadline.IsZero() {
			c.deadlineTimer = time.AfterFunc(time.Until(deadline), func() {
				c.table.context.Call(c.handleInput)
			})
		}
		return nil
	})
}

func (c *Conn[_]) callService(function func() error) error {
	err := c.table.context.Call(function)
	if errors.Is(err, ErrNotActive) {
		select {}
	}
	return err
}

func (c *Conn[_]) startHandler() {
	c.setBusy(true)
	c.table.workers.startFunction(func() {
		c.labelsAddress.Store(goroutines.SetStream(uint64(c.record.Stream)))
		err := catchPanic(func() error {
			c.table.server.Handle(c)
			return nil
		})
		c.callService(func() error {
			if err != nil {
				log.Printf("the handler of stream %d failed: %v", c.record.Stream, err)
				c.table.context.Reset(c.record.Stream, 0)
			}
			c.setBusy(false)
			delete(c.table.conns, c.record.Stream)
			c.table.context.MarkDirty(connCountPart)
			return c.closeStream()
		})
	})
}

func (c *Conn[_]) closeStream() error {
	wasClosed := c.record.IsClosed
	c.record.Input, c.readableBytes = nil, 0
	c.record.IsClosed, c.record.IsFinished = true, false
	c.wakeReader()
	if wasClosed {
		return nil
	}
	return c.table.context.Close(c.record.Stream)
}

func (c *Conn[_]) handleInput() error {
	for c.readableBytes < len(c.record.Input) {
		rest := c.record.Input[c.readableBytes:]
		requestBytes, _, err := c.table.server.Split(rest, false)
		if err == nil && requestBytes == 0 && len(rest) > maxRequestBytes {
			err = fmt.Errorf("an incomplete request exceeds %d bytes", maxRequestBytes)
		}
		if c.record.IsFinished {
			requestBytes = len(rest)
		} else if err != nil {
			// The error resets the stream. Read still returns the complete requests before it.
			c.record.Input, c.record.IsClosed = append([]byte{}, c.record.Input[:c.readableBytes]...), true
			c.wakeReader()
			return err
		} else if requestBytes == 0 {
			break
		}
		c.readableBytes += requestBytes
	}
	c.wakeReader()
	return c.updatePause()
}

// wakeReader takes the hold for the reader, so that no snapshot falls before it has run.
func (c *Conn[_]) wakeReader() {
	if !c.isReadable() {
		return
	}
	if c.record.IsClosed {
		c.table.context.instance.changed.Broadcast()
	}
	c.setBusy(true)
	select {
	case c.wakeup <- struct{}{}:
	default:
	}
}

func (c *Conn[_]) isReadable() bool {
	return c.readableBytes > 0 || c.getReadError() != nil
}

func (c *Conn[_]) getReadError() error {
	switch {
	case c.record.IsFinished:
		return io.EOF
	case c.record.IsClosed:
		return net.ErrClosed
	case !c.readDeadline.IsZero() && !time.Now().Before(c.readDeadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *Conn[_]) updatePause() error {
	switch {
	case !c.isPaused && c.readableBytes >= pauseThresholdBytes:
		c.isPaused = true
		return c.table.context.PauseReading(c.record.Stream)
	case c.isPaused && c.readableBytes == 0:
		c.isPaused = false
		return c.table.context.ResumeReading(c.record.Stream)
	}
	return nil
}

// setBusy has no effect once the handler has returned.
func (c *Conn[_]) setBusy(isBusy bool) {
	if isBusy == c.isBusy || c.table.conns[c.record.Stream] == nil {
		return
	}
	if c.isBusy = isBusy; isBusy {
		c.table.busyCount++
		c.table.context.instance.acquireHold(&c.hold)
	} else {
		if c.table.busyCount--; c.table.busyCount == 0 {
			c.table.context.instance.changed.Broadcast()
		}
		if c.table.startingConn == c {
			c.table.startNextHandler()
		}
		c.table.context.instance.releaseHold(&c.hold)
	}
}

func parseAddress(text string) net.Addr {
	address, _ := netip.ParseAddrPort(text)
	return net.TCPAddrFromAddrPort(address)
}
