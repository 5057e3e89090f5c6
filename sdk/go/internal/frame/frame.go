// Package frame encodes and decodes the frames of the sidecar protocol.
package frame

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
)

const (
	headerBytes = 13
	// MaxPayloadBytes is the protocol's limit for one payload.
	MaxPayloadBytes = 256 << 20
	// ExpectationPart is the key under which a ConnServer sends its checks, with the snapshot.
	ExpectationPart = 1<<64 - 2
)

// Type identifies an event, a command or a reply.
type Type uint8

// Events of clients and timers.
const (
	Activate Type = iota + 1
	Stop
	Open
	Data
	BinaryMessage
	TextMessage
	Finish
	Close
	Writable
	StreamStatus
	ConnectionOpen
	Datagram
	ConnectionClose
	StreamOpened
	Timer
	Ping
	Version
	WebSocketUpgrade
	HTTPRequest
	HTTPClose
	WebSocketPing
	WebSocketPong
	StreamConnection
)

// Events of a handover.
const (
	Prepare Type = iota + 32
	Copy
	Freeze
	Resume
	RestorePart
	RemovePart
	Restore
	Sync
	Drain
)

// Commands.
const (
	SendBinary Type = iota + 64
	SendText
	BroadcastBinary
	BroadcastText
	FinishStream
	CloseStream
	CloseWebSocket
	Reset
	PauseReading
	ResumeReading
	RequestWritable
	RequestStatus
	SendDatagram
	OpenStream
	CloseConnection
	SetTimer
	CancelTimer
	FinishConnection
	Respond
	StartResponse
	FinishService
	SendPing
	SendPong
	SetMoveBlocker
	Interrupt
)

// Replies.
const (
	Hello Type = iota + 96
	Part
	PartRemoved
	Copied
	Snapshot
	Restored
	Failed
	Synced
	Pong
	Drained
	Refused
)

// Frame is one message in either direction.
type Frame struct {
	Type    Type
	ID      uint64
	Payload []byte
}

// Append encodes a frame whose payload is the concatenation of pieces.
func Append(output []byte, frameType Type, id uint64, pieces ...[]byte) []byte {
	output = binary.LittleEndian.AppendUint32(output, uint32(CountBytes(pieces)))
	output = binary.LittleEndian.AppendUint64(append(output, byte(frameType)), id)
	for _, piece := range pieces {
		output = append(output, piece...)
	}
	return output
}

// CountBytes returns the total length of pieces.
func CountBytes(pieces [][]byte) (byteCount int) {
	for _, piece := range pieces {
		byteCount += len(piece)
	}
	return byteCount
}

// Read returns the next frame. Its payload is never nil, and shares no memory.
func Read(reader io.Reader) (Frame, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return Frame{}, err
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length > MaxPayloadBytes {
		return Frame{}, fmt.Errorf("payload length %d exceeds %d", length, MaxPayloadBytes)
	}
	result := Frame{Type(header[4]), binary.LittleEndian.Uint64(header[5:]), make([]byte, length)}
	_, err := io.ReadFull(reader, result.Payload)
	return result, err
}

// IsBuffered returns whether Read would not block.
func IsBuffered(reader *bufio.Reader) bool {
	if reader.Buffered() < headerBytes {
		return false
	}
	header, _ := reader.Peek(headerBytes)
	return int64(reader.Buffered()) >= headerBytes+int64(binary.LittleEndian.Uint32(header))
}

// EncodeUint64 returns value in little-endian order.
func EncodeUint64(value uint64) []byte {
	return binary.LittleEndian.AppendUint64(nil, value)
}

// JoinHTTPMessage returns the payload of a request or response.
func JoinHTTPMessage(head, body []byte) []byte {
	return append(append(binary.LittleEndian.AppendUint32(nil, uint32(len(head))), head...), body...)
}

// SplitHTTPMessage undoes JoinHTTPMessage.
func SplitHTTPMessage(payload []byte) (head, body []byte) {
	bodyIndex := 4 + binary.LittleEndian.Uint32(payload)
	return payload[4:bodyIndex], payload[bodyIndex:]
}
