// Package splicetest runs a service without a cluster, and moves it after every event.
package splicetest

import (
	"encoding/binary"
	"encoding/json"
	"strings"
	"time"

	"splice"
	"splice/internal/frame"
)

// TestingT is the part of *testing.T that a Tester uses.
type TestingT interface {
	Fatalf(format string, arguments ...any)
	Cleanup(func())
}

// Factory runs once for each instance, so it must share no state between its results.
type Factory = func(*splice.Context) (splice.Service, error)

// Client holds what the client of one stream or QUIC connection has received.
type Client struct {
	ID uint64
	// Status is that of the HTTP response, which is 101 for an accepted WebSocket.
	Status   int
	IsClosed bool
	request  *splice.HTTPRequest
	messages []string
}

// TakeMessages returns the new messages, datagrams, or pieces of a byte stream or response body.
func (c *Client) TakeMessages() (messages []string) {
	messages, c.messages = c.messages, nil
	return messages
}

// Tester fails its test if a move fails or changes the behaviour of the service.
type Tester struct {
	// Clients includes the streams that the service has opened.
	Clients    map[uint64]*Client
	IsFinished bool

	mover          mover
	events         []frame.Frame
	now            time.Duration
	timerDeadlines map[uint64]time.Duration
}

// Start starts the service, and a second instance that never moves, to compare their output.
func Start(t TestingT, createService Factory) *Tester {
	return startWithReference(t, createLocalLauncher(createService))
}

func startWithReference(t TestingT, launch launcher) *Tester {
	reference := startInstance(t, launch)
	reference.activateService(1)
	reference.takeCommands()
	return startTester(t, launch, reference)
}

// StartWithoutComparison is for a service that depends on time, randomness or external systems.
func StartWithoutComparison(t TestingT, createService Factory) *Tester {
	return startTester(t, createLocalLauncher(createService), nil)
}

// ConnectWebSocket sends an upgrade request.
func (t *Tester) ConnectWebSocket(path string, headers ...splice.Header) *Client {
	return t.sendRequest(frame.WebSocketUpgrade, "GET", path, nil, headers)
}

// SendRequest sends a plain HTTP request.
func (t *Tester) SendRequest(method, path string, body []byte, headers ...splice.Header) *Client {
	return t.sendRequest(frame.HTTPRequest, method, path, body, headers)
}

// OpenStream opens a stream of the QUIC connection, or a TCP stream if that is nil.
func (t *Tester) OpenStream(connection *Client) *Client {
	client := t.addClient()
	info := splice.StreamInfo{ClientInfo: buildClientInfo("tcp"), Direction: "bidirectional"}
	if connection != nil {
		info.Protocol, info.Connection = "quic", (*splice.ConnectionID)(&connection.ID)
	}
	t.deliverEvent(frame.Open, client.ID, encodeJSON(info))
	return client
}

// OpenConnection opens a QUIC connection.
func (t *Tester) OpenConnection() *Client {
	client := t.addClient()
	t.deliverEvent(frame.ConnectionOpen, client.ID, encodeJSON(buildClientInfo("quic")))
	return client
}

// SendMessage sends one WebSocket message.
func (t *Tester) SendMessage(client *Client, message splice.Message) {
	if message.IsText {
		t.deliverEvent(frame.TextMessage, client.ID, message.Data)
	} else {
		t.deliverEvent(frame.BinaryMessage, client.ID, message.Data)
	}
}

// SendData sends bytes on a TCP or QUIC stream.
func (t *Tester) SendData(client *Client, data []byte) {
	t.deliverEvent(frame.Data, client.ID, data)
}

// SendDatagram sends a QUIC datagram.
func (t *Tester) SendDatagram(connection *Client, data []byte) {
	t.deliverEvent(frame.Datagram, connection.ID, data)
}

// CloseStream closes a stream from the client's side.
func (t *Tester) CloseStream(client *Client) {
	t.queueClose(client, frame.Close, "finished")
	t.MoveService()
}

// CloseConnection closes a QUIC connection from the client's side.
func (t *Tester) CloseConnection(connection *Client) {
	t.queueClose(connection, frame.ConnectionClose, "finished")
	t.MoveService()
}

// AdvanceTime advances the clock of SetTimer, and delivers the timers that expire.
func (t *Tester) AdvanceTime(duration time.Duration) {
	end := t.now + duration
	for {
		firstKey, firstDeadline := uint64(0), end+1
		for key, deadline := range t.timerDeadlines {
			if deadline < firstDeadline || deadline == firstDeadline && key < firstKey {
				firstKey, firstDeadline = key, deadline
			}
		}
		if firstDeadline > end {
			t.now = end
			return
		}
		t.now = firstDeadline
		delete(t.timerDeadlines, firstKey)
		t.deliverEvent(frame.Timer, firstKey, nil)
	}
}

// MoveService moves the service at least once, and once for each event that its commands cause.
func (t *Tester) MoveService() {
	if len(t.events) == 0 {
		t.applyCommands(t.mover.moveService())
	}
	for len(t.events) > 0 {
		event := t.events[0]
		t.events = t.events[1:]
		t.applyCommands(t.mover.moveService(event))
	}
}

func startTester(t TestingT, launch launcher, reference *instance) *Tester {
	holder := startInstance(t, launch)
	holder.activateService(1)
	tester := &Tester{
		Clients:        map[uint64]*Client{},
		mover:          mover{t, launch, holder, reference, 1},
		timerDeadlines: map[uint64]time.Duration{},
	}
	tester.applyCommands(holder.takeCommands())
	tester.MoveService()
	return tester
}

func buildClientInfo(protocol string) splice.ClientInfo {
	return splice.ClientInfo{Protocol: protocol, ClientAddress: "192.0.2.1:50000", PublicAddress: "192.0.2.2:443"}
}

func (t *Tester) addClient() *Client {
	client := &Client{ID: uint64(len(t.Clients) + 1)}
	t.Clients[client.ID] = client
	return client
}

func (t *Tester) sendRequest(
	eventType frame.Type, method, path string, body []byte, headers []splice.Header,
) *Client {
	head := splice.UpgradeRequest{Path: path, Headers: map[string]string{}, RawHeaders: headers}
	for _, header := range headers {
		head.Headers[strings.ToLower(header[0])] = header[1]
	}
	client := t.addClient()
	client.request = &splice.HTTPRequest{ClientInfo: buildClientInfo("ws"), UpgradeRequest: head, Method: method}
	t.deliverEvent(eventType, client.ID, frame.JoinHTTPMessage(encodeJSON(client.request), body))
	return client
}

func (t *Tester) deliverEvent(eventType frame.Type, id uint64, payload []byte) {
	t.queueEvent(eventType, id, payload)
	t.MoveService()
}

func (t *Tester) queueEvent(eventType frame.Type, id uint64, payload []byte) {
	t.events = append(t.events, frame.Frame{Type: eventType, ID: id, Payload: payload})
}

func (t *Tester) queueClose(client *Client, eventType frame.Type, name string) {
	if client.request != nil && client.Status != 101 {
		eventType = frame.HTTPClose
	}
	if !client.IsClosed {
		client.IsClosed = true
		t.queueEvent(eventType, client.ID, encodeJSON(splice.CloseReason{Name: name}))
	}
}

func (t *Tester) applyCommands(commands []frame.Frame) {
	for _, command := range commands {
		switch client := t.Clients[command.ID]; {
		case command.Type == frame.SetTimer:
			delay := time.Duration(binary.LittleEndian.Uint64(command.Payload)) * time.Microsecond
			if delay == 0 {
				delay = time.Microsecond
			}
			t.timerDeadlines[command.ID] = t.now + delay
		case command.Type == frame.CancelTimer:
			delete(t.timerDeadlines, command.ID)
		case command.Type == frame.FinishService:
			t.IsFinished = true
		case client != nil && !client.IsClosed:
			t.applyClientCommand(client, command)
		}
	}
}

func (t *Tester) applyClientCommand(client *Client, command frame.Frame) {
	switch command.Type {
	case frame.SendText, frame.SendBinary, frame.SendDatagram:
		client.messages = append(client.messages, string(command.Payload))
	case frame.Respond, frame.StartResponse:
		t.applyResponse(client, command)
	case frame.FinishStream, frame.CloseStream, frame.CloseWebSocket:
		t.queueClose(client, frame.Close, "finished")
	case frame.Reset:
		t.queueClose(client, frame.Close, "service_reset")
	case frame.FinishConnection:
		t.queueClose(client, frame.ConnectionClose, "finished")
	case frame.CloseConnection:
		t.queueClose(client, frame.ConnectionClose, "service_reset")
	case frame.RequestWritable:
		t.queueEvent(frame.Writable, client.ID, nil)
	case frame.RequestStatus:
		t.queueEvent(frame.StreamStatus, client.ID, encodeJSON(splice.StreamStatus{}))
	case frame.OpenStream:
		t.queueEvent(frame.StreamOpened, t.addClient().ID, command.Payload[:8])
	}
}

func (t *Tester) applyResponse(client *Client, command frame.Frame) {
	encodedHead, body := frame.SplitHTTPMessage(command.Payload)
	var head struct{ Status int }
	if client.request == nil || client.Status != 0 || json.Unmarshal(encodedHead, &head) != nil {
		return
	}
	if client.Status = head.Status; len(body) > 0 {
		client.messages = append(client.messages, string(body))
	}
	if client.Status == 101 {
		info := splice.StreamInfo{ClientInfo: client.request.ClientInfo, Direction: "bidirectional"}
		info.Request = &client.request.UpgradeRequest
		t.queueEvent(frame.Open, client.ID, encodeJSON(info))
	} else if command.Type == frame.Respond {
		t.queueClose(client, frame.HTTPClose, "finished")
	}
}
