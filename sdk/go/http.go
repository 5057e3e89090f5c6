package splice

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"runtime"
	"sync/atomic"

	"splice/internal/frame"
)

// ErrRequestEnded means that the request was answered, its client has left, or the service has
// moved away or stopped. A handler may return it without consequence.
var ErrRequestEnded = errors.New("the request has ended in this process")

// dumpBytesPerGoroutine is the first estimate of the length of a stack trace.
const dumpBytesPerGoroutine = 2 << 10

// runnableWaitPattern skips the first trace, which is the caller's.
var runnableWaitPattern = regexp.MustCompile(`\n\ngoroutine \d+ [^[\n]*\[(running|runnable)(.+\n)+.*\.\(\*Context\)\.WaitRestartable`)

// RFC 9110, sections 5.1 and 5.5.
var (
	headerNamePattern  = regexp.MustCompile("^[-!#$%&'*+.^_`|~0-9A-Za-z]+$")
	headerValuePattern = regexp.MustCompile(`^[\t\x20-\x7e\x80-\xff]*$`)
)

// AcceptWebSocket upgrades a request. The service may send at once, and HandleOpen follows.
// An empty subprotocol selects none.
func (c *Context) AcceptWebSocket(stream StreamID, subprotocol string, headers ...Header) error {
	if subprotocol != "" {
		headers = append(append([]Header{}, headers...), Header{"Sec-WebSocket-Protocol", subprotocol})
	}
	return c.sendResponse(frame.Respond, stream, 101, nil, headers)
}

// Respond answers a request, or refuses an upgrade. A second answer has no effect.
func (c *Context) Respond(stream StreamID, status int, body []byte, headers ...Header) error {
	if err := checkStatus(status); err != nil {
		return err
	}
	return c.sendResponse(frame.Respond, stream, status, body, headers)
}

// StartResponse sends the head of a response. Send adds to its body, and Finish ends it.
func (c *Context) StartResponse(stream StreamID, status int, headers ...Header) error {
	if err := checkStatus(status); err != nil {
		return err
	}
	return c.sendResponse(frame.StartResponse, stream, status, nil, headers)
}

// WaitRestartable is like [Context.Await] for the handler of the request on stream, but it does not
// delay a move. If the service moves meanwhile, the target calls the handler again, so the code
// before the wait must be safe to repeat. If the request ends, the argument of wait is cancelled
// and the result is [ErrRequestEnded].
func (c *Context) WaitRestartable(stream StreamID, wait func(context.Context)) error {
	i := c.instance
	defer c.enterService()()
	request := i.clients.requests[stream]
	if request == nil || request.handlerTask != i.currentTask {
		return fmt.Errorf("the caller is not the request handler of stream %d", stream)
	}
	i.transferQueue(stream)
	i.releaseTaskHold(request.handlerTask)
	err := catchPanic(func() error {
		defer request.hasWoken.Store(false)
		c.Await(func() {
			wait(request.waitContext)
			request.hasWoken.Store(true)
		})
		return nil
	})
	if i.acquireHoldWhenActive(request.handlerTask) != nil || request.waitContext.Err() != nil {
		return ErrRequestEnded
	}
	i.acquireQueue(stream)
	return err
}

// hasWokenRequest returns whether a restartable wait has ended but lacks the service lock. It may
// have consumed a message, so a snapshot must not restart it.
func (i *instance) hasWokenRequest() bool {
	if len(i.clients.requests) > 0 && isAnyWaitRunnable() {
		return true
	}
	for _, request := range i.clients.requests {
		if request.hasWoken.Load() {
			return true
		}
	}
	return false
}

// isAnyWaitRunnable returns whether a goroutine in WaitRestartable needs only a processor to
// continue. Only a stack dump tells one that has been woken from one that still waits.
func isAnyWaitRunnable() bool {
	dump := make([]byte, dumpBytesPerGoroutine*runtime.NumGoroutine())
	length := runtime.Stack(dump, true)
	for ; length == len(dump); length = runtime.Stack(dump, true) {
		dump = make([]byte, 2*length)
	}
	return runnableWaitPattern.Match(dump[:length])
}

// request is an HTTP request whose handler is unfinished.
type request struct {
	// event starts the handler again on a target.
	event       frame.Frame
	handlerTask *task
	waitContext context.Context
	cancelWait  context.CancelFunc
	hasWoken    atomic.Bool
}

func (i *instance) handleRequest(event frame.Frame) error {
	stream := StreamID(event.ID)
	waitContext, cancelWait := context.WithCancel(context.Background())
	defer cancelWait()
	i.clients.requests[stream] = &request{event: event, handlerTask: i.currentTask, waitContext: waitContext, cancelWait: cancelWait}
	defer delete(i.clients.requests, stream)
	err := catchPanic(func() error { return i.callRequestHandler(event) })
	if err == nil || errors.Is(err, ErrRequestEnded) {
		return nil
	}
	// The sidecar applies the status if the request is unanswered, and otherwise the reset.
	i.context.Respond(stream, 500, nil)
	return err
}

func (i *instance) callRequestHandler(event frame.Frame) error {
	stream := StreamID(event.ID)
	encodedHead, body := frame.SplitHTTPMessage(event.Payload)
	var head HTTPRequest
	if err := json.Unmarshal(encodedHead, &head); err != nil {
		return err
	}
	// A service without these handlers gets a request only from a move of an earlier revision.
	switch isUpgrade := event.Type == frame.WebSocketUpgrade; {
	case isUpgrade && i.service.HandleWebSocketUpgrade != nil:
		return i.service.HandleWebSocketUpgrade(stream, head)
	case isUpgrade && head.Subprotocol != nil:
		return i.context.AcceptWebSocket(stream, *head.Subprotocol)
	case isUpgrade:
		return i.context.AcceptWebSocket(stream, "")
	case i.service.HandleHTTPRequest != nil:
		return i.service.HandleHTTPRequest(stream, head, append([]byte{}, body...))
	default:
		return i.context.Respond(stream, 426, nil)
	}
}

func (i *instance) endRequest(stream StreamID) {
	if request := i.clients.requests[stream]; request != nil {
		request.cancelWait()
	}
}

func checkStatus(status int) error {
	if status < 200 || status > 999 {
		return fmt.Errorf("status %d is outside 200 to 999", status)
	}
	return nil
}

func (c *Context) sendResponse(
	command frame.Type, stream StreamID, status int, body []byte, headers []Header,
) error {
	for _, header := range headers {
		if !headerNamePattern.MatchString(header[0]) || !headerValuePattern.MatchString(header[1]) {
			return fmt.Errorf("header %.200q has an invalid name or value", header)
		}
	}
	head, err := json.Marshal(map[string]any{"status": status, "headers": append([]Header{}, headers...)})
	if err != nil {
		return err
	}
	return c.sendCommand(command, uint64(stream), frame.JoinHTTPMessage(head, nil), body)
}
