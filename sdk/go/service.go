// Package splice runs a service that Splice can move between hosts with its connections intact.
// Start the program with `splice sidecar -- PROGRAM`.
//
// [Serve] runs event handlers for every protocol. [ConnServer] runs a goroutine for each stream.
package splice

// Service holds the handlers of a service. Only Snapshot and Restore are required.
//
// Handlers run under one lock, so the service's state needs no other. A handler must do blocking
// work inside [Context.Await]. The handlers of one stream, connection or timer run in order.
//
// An error or panic in a handler of a stream or connection resets that stream or connection. One in
// HandleTimer is logged. One in a snapshot or restore function aborts the move. One in
// HandleActivate or HandleStop ends [Serve]. A handler may keep the slices that it is given.
type Service struct {
	Settings Settings

	// Snapshot serializes the state that is not in parts. Clients wait meanwhile.
	Snapshot func() ([]byte, error)
	// Restore loads a snapshot on the target, after all parts.
	Restore func(snapshot []byte) error
	// ListParts returns the keys of the state that is copied ahead, while clients are served.
	ListParts func() []uint64
	// SnapshotPart serializes one part, unless it no longer exists.
	SnapshotPart func(key uint64) (part []byte, exists bool, err error)
	// RestorePart loads one part on the target, or removes it if part is nil. A key may repeat.
	RestorePart func(key uint64, part []byte) error

	// HandleActivate runs when this process holds the service. All other events wait for it.
	HandleActivate func(InstanceInfo) error
	// FindMoveBlocker returns why a move must be refused now, or "". It runs each second and in each
	// move, and `splice status` shows its result. A forced move ignores it.
	FindMoveBlocker func() string
	// HandleDrain runs before a move's pause. Clients are still served, so start no long work after it.
	HandleDrain func() error
	// IsDrained returns whether the pause may begin. It is polled after HandleDrain for up to 20 s,
	// while clients are served. A forced move polls it for 5 s, and then goes on.
	IsDrained func() bool
	// HandleFreeze runs when the pause begins, or a forced move withholds events. No client event
	// follows, so end the work that waits for one.
	HandleFreeze func() error
	// HandleAbort runs when a move was aborted, and its other hooks have ended. The service is active.
	HandleAbort func() error
	// HandleStop is the last call. The reason is "moved", "retired", "terminated" or "finished".
	HandleStop func(reason string) error

	// HandleWebSocketUpgrade calls AcceptWebSocket or Respond, now or later. If it is nil, the
	// sidecar accepts every valid upgrade.
	HandleWebSocketUpgrade func(StreamID, HTTPRequest) error
	// HandleHTTPRequest calls Respond or StartResponse, now or later. If it is nil, the status is 426.
	HandleHTTPRequest func(stream StreamID, request HTTPRequest, body []byte) error
	// HandleHTTPClose runs when a request has ended without an upgrade.
	HandleHTTPClose func(StreamID, CloseReason) error

	// HandleOpen runs when a client has opened a stream.
	HandleOpen func(StreamID, StreamInfo) error
	// HandleData gets the next bytes of a TCP, TLS or QUIC stream.
	HandleData func(StreamID, []byte) error
	// HandleMessage gets one whole WebSocket message.
	HandleMessage func(StreamID, Message) error
	// HandlePing gets a WebSocket Ping frame, which the sidecar has answered.
	HandlePing func(StreamID, []byte) error
	// HandlePong gets a WebSocket Pong frame.
	HandlePong func(StreamID, []byte) error
	// HandleFinish runs when the client has half-closed. If it is nil, the service does the same.
	HandleFinish func(StreamID) error
	// HandleClose runs exactly once for each stream, whoever closed it.
	HandleClose func(StreamID, CloseReason) error
	// HandleWritable answers RequestWritable.
	HandleWritable func(StreamID) error
	// HandleStatus answers RequestStatus.
	HandleStatus func(StreamID, StreamStatus) error

	// HandleConnectionOpen runs when a QUIC or WebTransport client has connected, or a UDP flow begins.
	HandleConnectionOpen func(ConnectionID, ConnectionInfo) error
	// HandleDatagram gets one QUIC or UDP datagram.
	HandleDatagram func(ConnectionID, []byte) error
	// HandleStreamOpened answers OpenStream. The stream is 0 if it could not be opened.
	HandleStreamOpened func(stream StreamID, token uint64) error
	// HandleConnectionClose runs after the handlers of the connection's streams.
	HandleConnectionClose func(ConnectionID, CloseReason) error

	// HandleTimer runs when a timer of SetTimer has expired.
	HandleTimer func(key uint64) error
}

// Settings are the service's own limits. Zero keeps the sidecar's default, and an option of
// `splice sidecar` overrides each.
type Settings struct {
	MessageLimitBytes     int `json:"message_limit_bytes,omitempty"`
	RequestBodyLimitBytes int `json:"request_body_limit_bytes,omitempty"`
	BacklogLimitBytes     int `json:"backlog_limit_bytes,omitempty"`
	PingIntervalMs        int `json:"ping_interval_ms,omitempty"`
	PongTimeoutMs         int `json:"pong_timeout_ms,omitempty"`
}

// StreamID identifies a stream or HTTP request. It is never reused, and survives moves.
type StreamID uint64

// ConnectionID identifies a QUIC or WebTransport connection, or a UDP flow.
type ConnectionID uint64

// Message is one WebSocket message, or bytes of any other stream.
type Message struct {
	Data   []byte
	IsText bool
}

// Text returns a text message.
func Text(text string) Message { return Message{Data: []byte(text), IsText: true} }

// Binary returns a binary message.
func Binary(data []byte) Message { return Message{Data: data} }

// InstanceInfo describes this process. Activation is "fresh" or "moved".
type InstanceInfo struct {
	ServiceName string `json:"service_name"`
	Host        string `json:"host"`
	InstanceID  string `json:"instance_id"`
	Generation  uint64 `json:"generation"`
	Epoch       uint64 `json:"epoch"`
	Activation  string `json:"activation"`
}

// ClientInfo describes how a client has connected.
type ClientInfo struct {
	Protocol      string `json:"protocol"`
	ClientAddress string `json:"client_address"`
	PublicAddress string `json:"public_address"`
}

// ConnectionInfo describes a QUIC connection or UDP flow. Only WebTransport has a Path and an Origin.
type ConnectionInfo struct {
	ClientInfo
	Path   string `json:"path,omitempty"`
	Origin string `json:"origin,omitempty"`
}

// Header is a name and a value. Each character stands for one byte (Latin-1).
type Header [2]string

// UpgradeRequest is the request that opened a WebSocket. Path includes the query.
type UpgradeRequest struct {
	Path string `json:"path"`
	// Headers has lower-case names, and joins repeated values.
	Headers     map[string]string `json:"headers"`
	RawHeaders  []Header          `json:"raw_headers,omitempty"`
	Subprotocol *string           `json:"subprotocol"`
}

// HTTPRequest is the head of a request. Subprotocols are the client's offers.
type HTTPRequest struct {
	ClientInfo
	UpgradeRequest
	Method       string   `json:"method"`
	Subprotocols []string `json:"subprotocols"`
}

// StreamInfo describes a stream. Direction is "bidirectional" or "receive_only".
type StreamInfo struct {
	ClientInfo
	Connection *ConnectionID   `json:"connection"`
	Direction  string          `json:"direction"`
	Request    *UpgradeRequest `json:"request"`
}

// StreamStatus holds a stream's offsets, WebSocket framing included, and its unsent output.
type StreamStatus struct {
	ReceivedBytes uint64 `json:"received"`
	SentBytes     uint64 `json:"sent"`
	BacklogBytes  uint64 `json:"backlog"`
}

// CloseReason has the Name "finished" after a clean close. Code and Reason are the client's.
type CloseReason struct {
	Name   string `json:"name"`
	Code   uint64 `json:"code"`
	Reason string `json:"reason,omitempty"`
}
