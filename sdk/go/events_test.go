package splice_test

import (
	"io"
	"log"
	"net"
	"os"
	"testing"
	"time"

	"splice"
	"splice/internal/frame"
)

func createEchoService(context *splice.Context) (splice.Service, error) {
	return splice.Service{
		Snapshot:      func() ([]byte, error) { return nil, nil },
		Restore:       func([]byte) error { return nil },
		HandleMessage: context.Send,
		HandleHTTPRequest: func(stream splice.StreamID, _ splice.HTTPRequest, body []byte) error {
			return context.Send(stream, splice.Binary(body))
		},
	}, nil
}

// FuzzEvents checks that no sequence of events crashes a service, or keeps it after its socket closes.
// Each event of script is a type, an id, a length and a payload.
func FuzzEvents(f *testing.F) {
	log.SetOutput(io.Discard)
	f.Cleanup(func() { log.SetOutput(os.Stderr) })
	for eventType := byte(0); eventType <= byte(frame.Drain)+1; eventType++ {
		f.Add([]byte{eventType, 1, 0, eventType, 1, 5, 0xff, 0xff, 0xff, 0xff, '{', eventType, 0, 2, '{', '}'})
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		input := frame.Append(nil, frame.Activate, 0, []byte("{}"))
		for len(script) >= 3 && len(script) >= 3+int(script[2]) {
			end := 3 + int(script[2])
			input, script = frame.Append(input, frame.Type(script[0]), uint64(script[1]), script[3:end]), script[end:]
		}
		socket, serviceSocket := net.Pipe()
		go io.Copy(io.Discard, socket)
		go func() {
			socket.Write(input)
			socket.Close()
		}()
		result := make(chan error, 1)
		go func() { result <- splice.ServeSocket(serviceSocket, createEchoService) }()
		select {
		case <-result:
		case <-time.After(time.Minute):
			t.Fatal("the service has not ended")
		}
	})
}
