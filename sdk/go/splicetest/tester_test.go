package splicetest_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splice"
	"splice/splicetest"
)

const tickInterval = 100 * time.Millisecond

// createCounter keeps messageCount in a part, and tickCount in the snapshot.
func createCounter(context *splice.Context, bug string) splice.Service {
	var messageCount, tickCount byte
	countMessage := func(stream splice.StreamID, _ []byte) error {
		if messageCount++; bug != "missed MarkDirty" {
			context.MarkDirty(7)
		}
		return context.Broadcast([]splice.StreamID{stream}, splice.Text(fmt.Sprint(messageCount, tickCount)))
	}
	return splice.Service{
		Snapshot: func() ([]byte, error) {
			if bug == "incomplete snapshot" {
				return []byte{0}, nil
			}
			return []byte{tickCount}, nil
		},
		Restore:      func(snapshot []byte) error { tickCount = snapshot[0]; return nil },
		ListParts:    func() []uint64 { return []uint64{7} },
		SnapshotPart: func(uint64) ([]byte, bool, error) { return []byte{messageCount}, true, nil },
		RestorePart:  func(_ uint64, part []byte) error { messageCount = part[0]; return nil },
		HandleActivate: func(info splice.InstanceInfo) error {
			if info.Activation == "moved" {
				return nil
			}
			return context.SetTimer(0, tickInterval)
		},
		HandleTimer:    func(key uint64) error { tickCount++; return context.SetTimer(key, tickInterval) },
		HandleMessage:  func(stream splice.StreamID, _ splice.Message) error { return countMessage(stream, nil) },
		HandleData:     countMessage,
		HandleDatagram: context.SendDatagram,
	}
}

// runPartScenario sends messages that each add or remove part 1 after an Await.
func runPartScenario(t splicetest.TestingT, bug string) string {
	tester := splicetest.Start(t, func(context *splice.Context) (splice.Service, error) {
		hasPart := false
		return splice.Service{
			Snapshot:     func() ([]byte, error) { return nil, nil },
			Restore:      func([]byte) error { return nil },
			ListParts:    func() []uint64 { return []uint64{1} },
			SnapshotPart: func(uint64) ([]byte, bool, error) { return []byte("room"), hasPart, nil },
			RestorePart: func(_ uint64, part []byte) error {
				hasPart = part != nil || hasPart && bug == "ignored removal"
				return nil
			},
			HandleMessage: func(stream splice.StreamID, _ splice.Message) error {
				context.MarkDirty(1)
				context.Await(func() { time.Sleep(tickInterval) })
				if hasPart = !hasPart; bug != "early MarkDirty" {
					context.MarkDirty(1)
				}
				return context.Send(stream, splice.Text(fmt.Sprint(hasPart)))
			},
		}, nil
	})
	client := tester.ConnectWebSocket("/")
	// The early mark shows only if the copy precedes the end of an Await, so it gets many attempts.
	for index := 0; index < 3 || bug == "early MarkDirty" && index < 100; index++ {
		tester.SendMessage(client, splice.Text("a"))
	}
	return fmt.Sprint(client.TakeMessages())
}

func runScenario(t splicetest.TestingT, bug string) string {
	if bug == "ignored removal" || bug == "early MarkDirty" {
		return runPartScenario(t, bug)
	}
	tester := splicetest.Start(t, func(context *splice.Context) (splice.Service, error) {
		return createCounter(context, bug), nil
	})
	client := tester.ConnectWebSocket("/")
	tester.SendMessage(client, splice.Text("a"))
	tester.AdvanceTime(350 * time.Millisecond)
	connection := tester.OpenConnection()
	stream := tester.OpenStream(connection)
	tester.SendData(stream, []byte("b"))
	tester.SendDatagram(connection, []byte("c"))
	tester.CloseStream(stream)
	tester.CloseConnection(connection)
	status := tester.SendRequest("GET", "/", nil).Status
	return fmt.Sprint(client.TakeMessages(), stream.TakeMessages(), connection.TakeMessages(), status)
}

// panickingT turns a failure into a panic, which a test can expect.
type panickingT struct{ *testing.T }

func (panickingT) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }

func TestCorrectServicePasses(t *testing.T) {
	if actual := runScenario(t, ""); actual != "[1 0] [2 3] [c] 426" {
		t.Fatal(actual)
	}
	if actual := runPartScenario(t, ""); actual != "[true false true]" {
		t.Fatal(actual)
	}
}

func TestBugFailsTheTest(t *testing.T) {
	for bug, expected := range map[string]string{
		"missed MarkDirty":    "part 7 has changed without MarkDirty",
		"early MarkDirty":     "part 1 has changed without MarkDirty",
		"ignored removal":     "the snapshot is incomplete",
		"incomplete snapshot": "the snapshot is incomplete",
	} {
		t.Run(bug, func(t *testing.T) {
			defer func() {
				if actual := fmt.Sprint(recover()); !strings.Contains(actual, expected) {
					t.Errorf("expected the failure %q, got %s", expected, actual)
				}
			}()
			runScenario(panickingT{t}, bug)
		})
	}
}
