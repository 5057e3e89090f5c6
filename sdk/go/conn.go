package splice

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// Reading is paused while a connection has this many bytes of complete requests.
	pauseThresholdBytes = 64 << 10
	maxRequestBytes     = 1 << 20
	// The sidecar is asked to confirm this much output, and Write waits at the limit.
	confirmationBytes     = 64 << 10
	unconfirmedLimitBytes = 256 << 10
	// No confirmation arrives in a rollout's pause, so the work that the pause waits for gets more.
	pauseLimitBytes = 2 << 20
	// None arrives during a hook either, which may wait for a Write. Each piece then waits this long.
	hookWriteInterval = 10 * time.Millisecond
)

// Conn is a connection of a [ConnServer]. It implements [net.Conn].
//
// Once another program has the service, or it has stopped, the methods block forever, so that no
// handler cleans up after a client that is still connected.
type Conn[ConnState any] struct {
	// State continues in a rollout.
	State ConnState
	// IsRecovered is true if the connection was opened before a rollout.
	IsRecovered bool

	table  *connTable[ConnState]
	wakeup chan struct{}
	// writeMutex keeps the pieces of one Write together.
	writeMutex sync.Mutex

	// The service lock guards the other fields.
	record connRecord
	// readableBytes is the length of the complete requests at the start of the input.
	readableBytes int
	// requestLengths has the unread length of each, and isInsideRequest means that the first is partly read.
	requestLengths  []int
	isInsideRequest bool
	// isBusy means that the connection holds the snapshot, because its handler is not blocked in Read.
	isBusy        bool
	readDeadline  time.Time
	deadlineTimer *time.Timer
	hold          hold
	writeDeadline time.Time
	// hasCalledClose is set by the application's Close.
	hasCalledClose bool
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
	// IsReset means that the close was not clean.
	IsReset        bool
	IsOutputClosed bool
	IsPaused       bool
}

// Read returns bytes of one complete request, so a buffered reader never holds a further one.
func (c *Conn[_]) Read(buffer []byte) (byteCount int, err error) {
	for hasWaited := false; len(buffer) > 0; hasWaited = true {
		mustWait := false
		err = c.callService(func() error {
			mustWait = !c.isReadable()
			c.setBusy(!mustWait)
			if mustWait || c.readableBytes == 0 || hasExpired(c.readDeadline) {
				return c.getReadError()
			}
			if holds := c.table.context.instance.holds; c.isBusy && !hasWaited {
				holds[&c.hold] = time.Now() // Each request is new work.
			}
			byteCount = copy(buffer, c.record.Input[:c.requestLengths[0]])
			c.record.Input = c.record.Input[byteCount:]
			c.readableBytes -= byteCount
			c.requestLengths[0] -= byteCount
			if c.isInsideRequest = c.requestLengths[0] > 0; !c.isInsideRequest {
				c.requestLengths = c.requestLengths[1:]
			}
			return c.updatePause()
		})
		if !mustWait {
			break
		}
		<-c.wakeup
	}
	return byteCount, err
}

// Hold delays a rollout's snapshot until release is called, which any goroutine may do. Call it
// before passing work to another goroutine. It returns only in the process that holds the service.
func (c *Conn[_]) Hold() (release func()) {
	c.callService(func() error {
		release = c.table.context.Hold()
		return nil
	})
	return release
}

// Write waits while the client is behind.
func (c *Conn[_]) Write(data []byte) (byteCount int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	err = c.callService(func() error {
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
			return c.getCloseError()
		case c.record.IsOutputClosed:
			return io.ErrClosedPipe
		case i.phase == stopped:
			return ErrNotActive
		case hasExpired(deadline):
			return os.ErrDeadlineExceeded
		case c.unconfirmedBytes < limitBytes:
			return nil
		}
		h := &hold{cause: "a write to the slow client of stream", id: uint64(c.record.Stream), blocksOthers: true}
		i.acquireHold(h)
		unconfirmedBytes, wasPausing := c.unconfirmedBytes, limitBytes == pauseLimitBytes
		timeout := time.Until(deadline)
		if deadline.IsZero() {
			timeout = time.Hour
		}
		wasHookBlocking := c.table.isHookBlockingEvents
		if wasHookBlocking {
			timeout = hookWriteInterval
		}
		i.waitWithTimeout(timeout, func() bool {
			return c.record.IsClosed || c.unconfirmedBytes != unconfirmedBytes || c.writeDeadline != deadline ||
				!wasPausing && i.move != nil && i.move.suspendsQueues || !wasHookBlocking && c.table.isHookBlockingEvents
		})
		if i.releaseHold(h); wasHookBlocking && c.table.isHookBlockingEvents && !c.record.IsClosed {
			return nil
		}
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

// Close closes the connection after its output.
func (c *Conn[_]) Close() error {
	return c.callService(func() error {
		if c.hasCalledClose {
			return net.ErrClosed
		}
		c.hasCalledClose = true
		return c.closeStream()
	})
}

// CloseWrite half-closes the connection after its output. Input still arrives.
func (c *Conn[_]) CloseWrite() error {
	return c.callService(func() error {
		c.record.IsOutputClosed = true
		return c.table.context.Finish(c.record.Stream)
	})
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

// SetWriteDeadline sets a deadline, which a rollout does not keep.
func (c *Conn[_]) SetWriteDeadline(deadline time.Time) error {
	return c.callService(func() error {
		c.writeDeadline = deadline
		c.table.context.instance.changed.Broadcast()
		return nil
	})
}

// SetReadDeadline sets a deadline, which a rollout does not keep.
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
	go func() {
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
			return c.closeStream()
		})
	}()
}

func (c *Conn[_]) closeStream() error {
	wasClosed := c.record.IsClosed
	c.record.Input, c.readableBytes, c.requestLengths = nil, 0, nil
	c.record.IsClosed, c.record.IsFinished, c.record.IsReset = true, false, false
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
		c.requestLengths = append(c.requestLengths, requestBytes)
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

// isReadable leaves whole requests to the snapshot, so that a long input does not delay that.
func (c *Conn[_]) isReadable() bool {
	i := c.table.context.instance
	isWithheld := i.isActivating || i.move != nil && i.move.suspendsQueues
	return c.readableBytes > 0 && (c.isInsideRequest || !isWithheld) || c.getReadError() != nil
}

func (c *Conn[_]) getReadError() error {
	switch {
	case hasExpired(c.readDeadline) && !c.hasCalledClose:
		return os.ErrDeadlineExceeded
	case c.record.IsFinished:
		return io.EOF
	case c.record.IsClosed:
		return c.getCloseError()
	}
	return nil
}

func (c *Conn[_]) getCloseError() error {
	if c.record.IsReset {
		return syscall.ECONNRESET
	}
	return net.ErrClosed
}

func hasExpired(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (c *Conn[_]) updatePause() error {
	switch {
	case !c.record.IsPaused && c.readableBytes >= pauseThresholdBytes:
		c.record.IsPaused = true
		return c.table.context.PauseReading(c.record.Stream)
	case c.record.IsPaused && c.readableBytes == 0:
		c.record.IsPaused = false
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
