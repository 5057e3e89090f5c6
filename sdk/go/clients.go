package splice

import (
	"encoding/binary"
	"encoding/json"
	"log"
	"time"

	"splice/internal/frame"
)

const (
	// A closed stream no longer counts against its connection's limit, but its handlers remain.
	maxClosingStreamCount = 1024
	// unknownConnection is that of a stream that has none.
	unknownConnection ConnectionID = 0
)

// clientTable keeps the handlers of a connection's streams between its open and its close.
type clientTable struct {
	streamConnections map[StreamID]ConnectionID
	// openingConnections holds those whose open handler is queued or unfinished.
	openingConnections map[ConnectionID]bool
	// refusedOpens holds the payload of each Open on a closed connection. Such a stream runs no handler.
	refusedOpens map[StreamID][]byte
	// closingCounts holds the number of each connection's closed streams with unfinished handlers.
	closingCounts map[ConnectionID]int
	// failedIDs holds the streams and connections that were reset for an error.
	failedIDs map[uint64]bool
	// closeTimes holds the streams and connections that the service has closed recently.
	closeTimes         map[uint64]time.Time
	hasServiceFinished bool
	requests           map[StreamID]*request
}

const (
	// noConnection is in streamConnections for a TCP stream. The sidecar's ids never reach it.
	noConnection = ^ConnectionID(0)
	// After this time, no input that the sidecar sent before a close is still in the socket.
	closeRetention = time.Minute
)

func newClientTable() clientTable {
	return clientTable{
		streamConnections:  map[StreamID]ConnectionID{},
		openingConnections: map[ConnectionID]bool{},
		refusedOpens:       map[StreamID][]byte{},
		closingCounts:      map[ConnectionID]int{},
		closeTimes:         map[uint64]time.Time{},
		failedIDs:          map[uint64]bool{},
		requests:           map[StreamID]*request{},
	}
}

func (i *instance) dispatchClientEvent(event frame.Frame) {
	switch event.Type {
	case frame.StreamConnection:
		if len(event.Payload) == 8 {
			i.clients.streamConnections[StreamID(event.ID)] = ConnectionID(binary.LittleEndian.Uint64(event.Payload))
		}
		return
	case frame.ConnectionOpen:
		i.clients.openingConnections[ConnectionID(event.ID)] = true
	case frame.Open:
		info := struct {
			Connection ConnectionID
			IsRefused  bool `json:"is_refused"`
		}{Connection: noConnection}
		json.Unmarshal(event.Payload, &info) // The handler reports an invalid payload.
		i.clients.streamConnections[StreamID(event.ID)] = info.Connection
		if info.IsRefused {
			i.clients.closeTimes[uint64(info.Connection)] = time.Now()
		}
	}
	if event.Type == frame.Ping && (event.ID == 0 || i.queues[queueKey{id: event.ID}] == nil) {
		i.output.writeFrame(frame.Pong, event.ID)
	} else {
		i.scheduleEvent(event)
	}
}

func (i *instance) canStartHandler(event frame.Frame) bool {
	if i.move != nil && i.move.suspendsQueues || i.hooks.suspendsQueues {
		return false
	}
	if event.Type == frame.Open {
		return !i.clients.openingConnections[i.getConnection(event.ID)]
	}
	counts := i.clients.closingCounts
	return event.Type != frame.ConnectionClose ||
		counts[ConnectionID(event.ID)]+counts[unknownConnection] == 0
}

func (i *instance) hasFailed(event frame.Frame) bool {
	return event.Type != frame.Timer && (i.clients.failedIDs[event.ID] || i.isClosedByService(event.ID))
}

// isClosedByService is true for the streams of a closed connection too.
func (i *instance) isClosedByService(id uint64) bool {
	if len(i.clients.closeTimes) == 0 || i.clients.hasServiceFinished {
		return i.clients.hasServiceFinished
	}
	return !i.clients.closeTimes[id].IsZero() || i.isConnectionClosed(id)
}

func (i *instance) isConnectionClosed(stream uint64) bool {
	connection := i.getConnection(stream)
	return connection != unknownConnection && !i.clients.closeTimes[uint64(connection)].IsZero()
}

func (i *instance) getConnection(stream uint64) ConnectionID {
	if q := i.queues[queueKey{id: stream}]; q != nil && q.closingConnection != nil {
		return *q.closingConnection
	}
	return i.clients.streamConnections[StreamID(stream)]
}

// recordCommand applies at once what the sidecar would confirm only after further events.
func (i *instance) recordCommand(command frame.Type, id uint64) {
	switch command {
	case frame.CloseStream, frame.CloseWebSocket, frame.Reset, frame.Interrupt, frame.CloseConnection:
		i.clients.closeTimes[id] = time.Now()
		i.endRequest(StreamID(id))
	case frame.Respond, frame.FinishStream:
		i.endRequest(StreamID(id))
	case frame.SetTimer, frame.CancelTimer:
		if q := i.queues[queueKey{id, true}]; q != nil && i.move != nil && i.move.suspendsQueues {
			q.events, q.sizeBytes = nil, 0 // A withheld timer would fire long after this command.
		}
	case frame.FinishService:
		i.clients.hasServiceFinished = true
	}
}

// forgetOldCloses bounds closeTimes, because no event follows the close of a closed stream.
func (i *instance) forgetOldCloses() {
	for key, q := range i.queues {
		if !key.isTimer && i.isClosedByService(key.id) {
			i.discardInput(q)
		}
	}
	for id, closeTime := range i.clients.closeTimes {
		if time.Since(closeTime) > closeRetention {
			delete(i.clients.closeTimes, id)
		}
	}
}

func (i *instance) trackClosingStream(q *queue) {
	connection := i.clients.streamConnections[StreamID(q.key.id)]
	delete(i.clients.streamConnections, StreamID(q.key.id))
	q.closingConnection = &connection
	i.clients.closingCounts[connection]++
	if connection != unknownConnection && connection != noConnection && i.clients.closingCounts[connection] == maxClosingStreamCount+1 {
		log.Printf("closing connection %d: over %d of its closed streams have unfinished handlers",
			connection, maxClosingStreamCount)
		i.context.CloseConnection(connection, 0)
	}
}

func (i *instance) untrackClosingStream(connection ConnectionID) {
	if i.clients.closingCounts[connection]--; i.clients.closingCounts[connection] == 0 {
		delete(i.clients.closingCounts, connection)
		i.changed.Broadcast()
	}
}

func isInput(eventType frame.Type) bool {
	switch eventType {
	case frame.Data, frame.BinaryMessage, frame.TextMessage, frame.Finish, frame.Datagram,
		frame.WebSocketPing, frame.WebSocketPong:
		return true
	}
	return false
}

// runHandler resets the stream or connection of a handler that fails, and discards its later input.
func (i *instance) runHandler(event frame.Frame) {
	isClose := false
	if isInput(event.Type) && i.hasFailed(event) {
		return
	}
	switch event.Type {
	case frame.ConnectionOpen:
		defer i.endConnectionOpen(ConnectionID(event.ID))
	case frame.Open:
		if i.isConnectionClosed(event.ID) {
			i.clients.refusedOpens[StreamID(event.ID)] = event.Payload
		}
	case frame.Close, frame.ConnectionClose, frame.HTTPClose:
		isClose = true
		delete(i.clients.failedIDs, event.ID)
		delete(i.clients.closeTimes, event.ID)
	}
	if event.Type != frame.Timer && event.Type != frame.Ping && i.clients.refusedOpens[StreamID(event.ID)] != nil {
		if isClose {
			delete(i.clients.refusedOpens, StreamID(event.ID))
		}
		return
	}
	current := i.currentTask
	err := catchPanic(func() error { return i.callHandler(event) })
	if err == nil {
		return
	}
	log.Printf("the service failed on event %d with id %d: %v", event.Type, event.ID, err)
	if isClose || event.Type == frame.Timer || event.ID == 0 {
		return
	}
	// After WaitRestartable, the close that would remove the entry may have been handled.
	if q := i.queues[queueKey{id: event.ID}]; q != nil && q.owner == current {
		i.clients.failedIDs[event.ID] = true
	}
	if event.Type == frame.ConnectionOpen || event.Type == frame.Datagram {
		i.context.CloseConnection(ConnectionID(event.ID), 0)
	} else {
		i.context.Reset(StreamID(event.ID), 0)
	}
}

func (i *instance) callHandler(event frame.Frame) error {
	service, payload := &i.service, event.Payload
	stream, connection := StreamID(event.ID), ConnectionID(event.ID)
	switch event.Type {
	case frame.Data:
		return callWithValue(service.HandleData, stream, payload)
	case frame.BinaryMessage, frame.TextMessage:
		return callWithValue(service.HandleMessage, stream, Message{payload, event.Type == frame.TextMessage})
	case frame.Datagram:
		return callWithValue(service.HandleDatagram, connection, payload)
	case frame.WebSocketPing:
		return callWithValue(service.HandlePing, stream, payload)
	case frame.WebSocketPong:
		return callWithValue(service.HandlePong, stream, payload)
	case frame.Open:
		return callWithJSON(i.handleOpen, stream, payload)
	case frame.Finish:
		if service.HandleFinish == nil {
			return i.context.Finish(stream)
		}
		return service.HandleFinish(stream)
	case frame.Close:
		return callWithJSON(service.HandleClose, stream, payload)
	case frame.Writable:
		if len(payload) > 0 && i.adapter != nil {
			i.adapter.handleOutputStop(stream)
		}
		return callWithID(service.HandleWritable, stream)
	case frame.StreamStatus:
		return callWithJSON(service.HandleStatus, stream, payload)
	case frame.ConnectionOpen:
		return callWithJSON(service.HandleConnectionOpen, connection, payload)
	case frame.ConnectionClose:
		return callWithJSON(service.HandleConnectionClose, connection, payload)
	case frame.StreamOpened:
		return callWithValue(service.HandleStreamOpened, stream, binary.LittleEndian.Uint64(payload))
	case frame.Timer:
		return callWithID(service.HandleTimer, event.ID)
	case frame.WebSocketUpgrade, frame.HTTPRequest:
		return i.handleRequest(event)
	case frame.HTTPClose:
		i.endRequest(stream)
		return callWithJSON(service.HandleHTTPClose, stream, payload)
	case frame.Ping:
		i.output.writeFrame(frame.Pong, event.ID)
	}
	return nil
}

func (i *instance) endConnectionOpen(connection ConnectionID) {
	delete(i.clients.openingConnections, connection)
	i.changed.Broadcast()
}

func (i *instance) handleOpen(stream StreamID, info StreamInfo) error {
	i.endRequest(stream)
	return callWithValue(i.service.HandleOpen, stream, info)
}

func callIfSet(handler func() error) error {
	if handler == nil {
		return nil
	}
	return handler()
}

func callWithID[ID any](handler func(ID) error, id ID) error {
	if handler == nil {
		return nil
	}
	return handler(id)
}

func callWithValue[ID, Value any](handler func(ID, Value) error, id ID, value Value) error {
	if handler == nil {
		return nil
	}
	return handler(id, value)
}

func callWithJSON[ID, Value any](handler func(ID, Value) error, id ID, payload []byte) error {
	var value Value
	if err := json.Unmarshal(payload, &value); err != nil {
		return err
	}
	return callWithValue(handler, id, value)
}
