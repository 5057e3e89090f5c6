package frame

import (
	"bufio"
	"bytes"
	"testing"
	"testing/iotest"
)

// FuzzRead checks that the frames of any input encode to a prefix of it, however it is split.
func FuzzRead(f *testing.F) {
	f.Add(Append(Append(nil, Data, 1, []byte("line\n")), Ping, 0))
	f.Add(Append(nil, Data, 1, []byte("truncated"))[:headerBytes+2])
	f.Add(bytes.Repeat([]byte{0xff}, 2*headerBytes))
	f.Fuzz(func(t *testing.T, input []byte) {
		whole := bufio.NewReaderSize(bytes.NewReader(input), len(input)+headerBytes)
		whole.Peek(1)
		split := iotest.OneByteReader(bytes.NewReader(input))
		var encoded []byte
		for IsBuffered(whole) {
			expected, err := Read(whole)
			actual, splitErr := Read(split)
			if err != nil || splitErr != nil || !bytes.Equal(actual.Payload, expected.Payload) {
				t.Fatalf("read %v (%v) at once, and %v (%v) by bytes", expected, err, actual, splitErr)
			}
			encoded = Append(encoded, actual.Type, actual.ID, actual.Payload)
		}
		if !bytes.HasPrefix(input, encoded) {
			t.Fatalf("the frames encode to %x", encoded)
		}
		if extra, err := Read(split); err == nil {
			t.Fatalf("IsBuffered has missed %v", extra)
		}
	})
}
