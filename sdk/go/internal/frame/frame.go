// Package frame encodes and decodes the frames of the sidecar protocol.
package frame

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"time"
)

const headerBytes = 13

// Type identifies an event, a command or a reply.
type Type uint8

// Milliseconds is a timeout as the sidecar encodes it.
type Milliseconds int64

// Duration converts the timeout.
func (m Milliseconds) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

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
