package splice

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"time"
)

const (
	// Reading is paused while a connection has this many bytes of complete requests.
	pauseThresholdBytes = 64 << 10
	maxRequestBytes     = 1 << 20
)

// Conn is a connection of a [ConnServer]. It implements [net.Conn].
//
// Write does not wait for the client: the sidecar buffers the output, and resets a client at its
// backlog limit. Once the service has moved away or stopped, the methods block forever, so that no
// handler cleans up after a client that is still connected.
type Conn[ConnState any] struct {
	// State moves with the connection.
	State ConnState
	// IsRecovered is true if the connection was opened in an earlier process.
	IsRecovered bool

	table  *connTable[ConnState]
	wakeup chan struct{}

	// The service lock guards the other fields.
	record connRecord
	// readableBytes is the length of the complete requests at the start of the input.
	readableBytes int
	// isBusy means that the connection holds the move, because its handler is not blocked in Read.
	isBusy        bool
	isPaused      bool
	readDeadline  time.Time
	deadlineTimer *time.Timer
}

var _ net.Conn = (*Conn[struct{}])(nil)

type connRecord struct {
	Stream     StreamID
	Client     ClientInfo
	Input      []byte
	IsFinished bool
	IsClosed   bool
}

func (c *Conn[_]) Read(buffer []byte) (byteCount int, err error) {
	for {
		mustWait := false
		err = c.callService(func() error {
			mustWait = !c.isReadable()
			c.setBusy(!mustWait)
			if c.readableBytes == 0 {
				return c.getReadError()
			}
			byteCount = copy(buffer, c.record.Input[:c.readableBytes])
			c.record.Input = c.record.Input[byteCount:]
			c.readableBytes -= byteCount
			return c.updatePause()
		})
		if !mustWait {
			return byteCount, err
		}
		<-c.wakeup
	}
}

func (c *Conn[_]) Write(data []byte) (int, error) {
	err := c.callService(func() error {
		if c.record.IsClosed {
			return net.ErrClosed
		}
		return c.table.context.Send(c.record.Stream, Binary(data))
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// Close closes the connection after its output.
func (c *Conn[_]) Close() error {
	return c.callService(c.closeStream)
}

// LocalAddr returns the public address that the client has connected to.
func (c *Conn[_]) LocalAddr() net.Addr { return parseAddress(c.record.Client.PublicAddress) }

// RemoteAddr returns the client's address.
func (c *Conn[_]) RemoteAddr() net.Addr { return parseAddress(c.record.Client.ClientAddress) }

// SetDeadline sets the read deadline.
func (c *Conn[_]) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

// SetWriteDeadline has no effect, because Write does not wait for the client.
func (c *Conn[_]) SetWriteDeadline(time.Time) error { return nil }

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
			c.table.context.MarkDirty(connCountPart)
			return c.closeStream()
		})
	}()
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
		if c.record.IsFinished {
			requestBytes = len(rest)
		} else if err != nil {
			return err
		} else if requestBytes == 0 && len(rest) > maxRequestBytes {
			return fmt.Errorf("an incomplete request exceeds %d bytes", maxRequestBytes)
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
		c.table.context.instance.holdCount++
	} else {
		c.table.context.instance.releaseHold()
	}
}

func parseAddress(text string) net.Addr {
	address, _ := netip.ParseAddrPort(text)
	return net.TCPAddrFromAddrPort(address)
}
