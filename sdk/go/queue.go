package splice

import (
	"bytes"
	"encoding/json"
	"log"

	"splice/internal/frame"
)

const (
	// The sidecar bounds a stream's queue, because Ping waits in it. Datagrams have no Ping.
	maxQueuedDatagramBytes = 1 << 20
	eventOverheadBytes     = 128
)

// queueKey identifies a stream, a connection or a timer.
type queueKey struct {
	id      uint64
	isTimer bool
}

// queue holds the events of one key while a handler of that key is unfinished.
type queue struct {
	key    queueKey
	events []frame.Frame
	// owner is the task that runs the handlers.
	owner         *task
	sizeBytes     int
	hasOverflowed bool
	// closingConnection is set once the Close event of a stream is in the queue.
	closingConnection *ConnectionID
}

func (i *instance) scheduleEvent(event frame.Frame) {
	key := queueKey{event.ID, event.Type == frame.Timer}
	q, exists := i.queues[key]
	if !exists {
		q = &queue{key: key, owner: i.currentTask}
		i.queues[key] = q
	}
	if event.Type == frame.Datagram && q.sizeBytes >= maxQueuedDatagramBytes {
		if !q.hasOverflowed {
			log.Printf("dropping datagrams of connection %d, whose handler is behind", event.ID)
		}
		q.hasOverflowed = true
		return
	}
	q.events = append(q.events, event)
	q.sizeBytes += eventOverheadBytes + len(event.Payload)
	if event.Type == frame.Close {
		i.trackClosingStream(q)
	}
	if !exists {
		i.drainQueue(q)
	}
}

func (i *instance) drainQueue(q *queue) {
	current := i.currentTask
	for {
		i.waitUntil(func() bool { return q.owner != current || len(q.events) == 0 || i.canStartHandler(q.events[0]) })
		if q.owner != current {
			return
		}
		if len(q.events) == 0 || i.phase == stopped {
			break
		}
		event := q.events[0]
		q.events = q.events[1:]
		q.sizeBytes -= eventOverheadBytes + len(event.Payload)
		current.hold.cause, current.hold.id = "a handler of stream, connection or timer", event.ID
		current.queue = q
		if current.hold.interrupt == nil {
			current.hold.interrupt = func() { i.interruptHandler(current) }
		}
		current.isHolding = true
		i.runHandler(event)
		i.releaseTaskHold(current)
		q = current.queue
	}
	delete(i.queues, q.key)
	if q.closingConnection != nil {
		i.untrackClosingStream(*q.closingConnection)
	}
}

// transferQueue lets the later events of stream pass the handler that the current task runs.
func (i *instance) transferQueue(stream StreamID) {
	if q := i.queues[queueKey{id: uint64(stream)}]; q != nil && q.owner == i.currentTask {
		i.startSuccessor(q)
	}
}

// acquireQueue undoes transferQueue.
func (i *instance) acquireQueue(stream StreamID) {
	key := queueKey{id: uint64(stream)}
	if i.queues[key] == nil {
		i.queues[key] = &queue{key: key}
	}
	i.queues[key].owner, i.currentTask.queue = i.currentTask, i.queues[key]
	i.changed.Broadcast()
}

// interruptHandler abandons the handler that owner runs, since a goroutine cannot be cancelled.
func (i *instance) interruptHandler(owner *task) {
	q := owner.queue
	if !q.key.isTimer {
		i.recordCommand(frame.Interrupt, q.key.id)
		i.endConnectionOpen(ConnectionID(q.key.id))
		i.output.writeFrame(frame.Interrupt, q.key.id)
	} else {
		i.output.writeFrame(frame.Interrupt, 0)
	}
	if q.owner == owner {
		if !q.key.isTimer {
			i.clients.failedIDs[q.key.id] = true
			i.discardInput(q)
		}
		i.startSuccessor(q)
	}
	i.releaseHold(&owner.hold)
}

func (i *instance) discardInput(q *queue) {
	var remaining []frame.Frame
	for _, event := range q.events {
		if !isInput(event.Type) {
			remaining = append(remaining, event)
		}
	}
	q.events = remaining
}

func (i *instance) startSuccessor(q *queue) {
	successor := &task{}
	q.owner = successor
	go func() {
		i.lockService(successor)
		defer i.unlockService()
		i.drainQueue(q)
	}()
}

// exportEvents encodes the events whose handlers must run on the target. It answers each queued Ping
// instead, which unpauses its stream.
func (i *instance) exportEvents() []byte {
	var connectionOpens, events, connectionCloses []byte
	// No hold exists now, so each unfinished request handler is in WaitRestartable.
	for _, request := range i.clients.requests {
		if request.waitContext.Err() == nil {
			events = frame.Append(events, request.event.Type, request.event.ID, request.event.Payload)
		}
	}
	for stream, payload := range i.clients.refusedOpens {
		events = frame.Append(events, frame.Open, uint64(stream), markRefused(payload))
	}
	for _, q := range i.queues {
		// The sidecar names the connections of open streams only.
		if it := q.closingConnection; it != nil && *it != unknownConnection && *it != noConnection {
			events = frame.Append(events, frame.StreamConnection, q.key.id, frame.EncodeUint64(uint64(*it)))
		}
		var remaining []frame.Frame
		for _, event := range q.events {
			switch {
			case event.Type == frame.Ping:
				i.output.writeFrame(frame.Pong, event.ID)
				continue
			case isInput(event.Type) && i.hasFailed(event): // The target would not know to discard it.
			case event.Type == frame.Open && i.isConnectionClosed(event.ID):
				events = frame.Append(events, event.Type, event.ID, markRefused(event.Payload))
			case event.Type == frame.ConnectionOpen:
				connectionOpens = frame.Append(connectionOpens, event.Type, event.ID, event.Payload)
			case event.Type == frame.ConnectionClose:
				connectionCloses = frame.Append(connectionCloses, event.Type, event.ID, event.Payload)
			default:
				events = frame.Append(events, event.Type, event.ID, event.Payload)
			}
			remaining = append(remaining, event)
		}
		q.events = remaining
	}
	return bytes.Join([][]byte{connectionOpens, events, connectionCloses}, nil)
}

// markRefused tells the target that the service has closed the connection of an Open event.
func markRefused(payload []byte) []byte {
	fields := map[string]json.RawMessage{}
	json.Unmarshal(payload, &fields) // The connection was read from this payload.
	fields["is_refused"] = json.RawMessage("true")
	marked, _ := json.Marshal(fields)
	return marked
}
