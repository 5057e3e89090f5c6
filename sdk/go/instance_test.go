package splice_test

import (
	"bufio"
	"errors"
	"net"
	"testing"

	"splice"
	"splice/internal/frame"
)

// expectCommand sends an Activate and the events, and reads until a command of the expected type.
func expectCommand(t *testing.T, expected frame.Type, configure func(*splice.Service, *splice.Context, net.Conn), events ...frame.Type) {
	socket, serviceSocket := net.Pipe()
	defer socket.Close()
	go splice.ServeSocket(serviceSocket, func(context *splice.Context) (splice.Service, error) {
		service, err := createEchoService(context)
		configure(&service, context, serviceSocket)
		return service, err
	})
	input := frame.Append(nil, frame.Activate, 0, []byte("{}"))
	for _, event := range events {
		input = frame.Append(input, event, 0)
	}
	go socket.Write(input)
	for commands := bufio.NewReader(socket); ; {
		if command, err := frame.Read(commands); err != nil {
			t.Fatal(err)
		} else if command.Type == expected {
			return
		}
	}
}

func TestFinishServicePrecedesAnImmediateExit(t *testing.T) {
	expectCommand(t, frame.FinishService, func(service *splice.Service, context *splice.Context, socket net.Conn) {
		service.HandleActivate = func(splice.InstanceInfo) error {
			defer socket.Close()
			return context.FinishService()
		}
	})
}

func TestServiceContinuesAfterAnErrorInHandleAbort(t *testing.T) {
	expectCommand(t, frame.Pong, func(service *splice.Service, _ *splice.Context, _ net.Conn) {
		service.HandleAbort = func() error { return errors.New("requested") }
	}, frame.Prepare, frame.Resume, frame.Ping)
}
