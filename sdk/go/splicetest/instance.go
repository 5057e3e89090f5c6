package splicetest

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"net"
	"time"

	"splice"
	"splice/internal/frame"
)

const timeout = 10 * time.Second

type partMap map[uint64][]byte

// instance is one instance of the service, driven as the sidecar drives it.
type instance struct {
	t        TestingT
	socket   net.Conn
	input    *bufio.Reader
	result   chan error
	commands []frame.Frame
}

// launcher starts an instance, and returns its socket and a function that waits for its end.
type launcher func() (socket net.Conn, wait func() error)

func createLocalLauncher(createService Factory) launcher {
	return func() (net.Conn, func() error) {
		socket, serviceSocket := net.Pipe()
		return socket, func() error { return splice.ServeSocket(serviceSocket, createService) }
	}
}

func startInstance(t TestingT, launch launcher) *instance {
	socket, wait := launch()
	i := &instance{t: t, socket: socket, input: bufio.NewReader(socket), result: make(chan error, 1)}
	go func() { i.result <- wait() }()
	t.Cleanup(func() { socket.Close() })
	socket.SetDeadline(time.Now().Add(timeout))
	hello := i.readAnswer(nil).Payload
	var settings struct {
		RolloutOption string `json:"rollout_option"`
	}
	json.Unmarshal(hello[16:], &settings) // The library has encoded it.
	if settings.RolloutOption != "" && binary.LittleEndian.Uint64(hello[8:])&frame.AllowsRolloutsFlag == 0 {
		t.Fatalf("a rollout would be refused; add %s", settings.RolloutOption)
	}
	i.sendEvent(frame.Version, frame.ProtocolVersion, encodeJSON(frame.DefaultTimeouts))
	return i
}

func (i *instance) sendEvent(eventType frame.Type, id uint64, payload []byte) {
	i.socket.SetDeadline(time.Now().Add(timeout))
	_, err := i.socket.Write(frame.Append(nil, eventType, id, payload))
	i.checkSocket(err)
}

func (i *instance) checkSocket(err error) {
	if err == nil {
		return
	}
	select {
	case err = <-i.result:
	case <-time.After(time.Second):
	}
	i.t.Fatalf("the service does not answer: %v", err)
}

func (i *instance) activateService(epoch uint64) {
	info := splice.InstanceInfo{ServiceName: "test", Generation: 1, Epoch: epoch, Activation: "moved"}
	if epoch == 1 {
		info.Activation = "fresh"
	}
	i.sendEvent(frame.Activate, 0, encodeJSON(info))
	i.requestAnswer(frame.Ping, nil, nil)
}

// copyParts starts a move, and returns every part.
func (i *instance) copyParts() partMap {
	parts := partMap{}
	i.sendEvent(frame.Prepare, 0, nil)
	for binary.LittleEndian.Uint64(i.requestAnswer(frame.Copy, nil, parts).Payload) > 0 {
	}
	return parts
}

func (i *instance) requestAnswer(eventType frame.Type, payload []byte, parts partMap) frame.Frame {
	i.sendEvent(eventType, 0, payload)
	return i.readAnswer(parts)
}

// readAnswer collects the commands and parts before the next other reply, and returns that.
func (i *instance) readAnswer(parts partMap) frame.Frame {
	for {
		next, err := frame.Read(i.input)
		i.checkSocket(err)
		switch {
		case next.Type == frame.Failed || next.Type == frame.Refused:
			i.t.Fatalf("the move failed: %s", next.Payload)
		case next.Type == frame.Part:
			parts[next.ID] = next.Payload
		case next.Type == frame.PartRemoved:
			delete(parts, next.ID)
		case next.Type == frame.SetMoveBlocker:
		case next.Type < frame.Hello:
			i.commands = append(i.commands, expandBroadcast(next)...)
		default:
			return next
		}
	}
}

func (i *instance) takeCommands() (commands []frame.Frame) {
	commands, i.commands = i.commands, nil
	return commands
}

// expandBroadcast returns one send for each recipient, or any other command unchanged.
func expandBroadcast(command frame.Frame) (sends []frame.Frame) {
	sendType := frame.SendBinary
	if command.Type == frame.BroadcastText {
		sendType = frame.SendText
	} else if command.Type != frame.BroadcastBinary {
		return []frame.Frame{command}
	}
	for index := uint64(0); index < command.ID; index++ {
		stream := binary.LittleEndian.Uint64(command.Payload[8*index:])
		sends = append(sends, frame.Frame{Type: sendType, ID: stream, Payload: command.Payload[8*command.ID:]})
	}
	return sends
}

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}
