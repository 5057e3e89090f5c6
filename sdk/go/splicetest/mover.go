package splicetest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"sort"

	"splice/internal/frame"
)

// mover moves a service around each event, and checks that the move changes nothing.
type mover struct {
	t      TestingT
	launch launcher
	holder *instance
	// reference gets the same events, and never moves. It may be nil.
	reference *instance
	epoch     uint64
}

// moveService delivers events after the parts were copied and before the pause, where a missed
// MarkDirty loses a change. It returns the commands of the source, and then those of the target.
func (m *mover) moveService(events ...frame.Frame) []frame.Frame {
	source := m.holder
	earlyParts, parts, snapshot := freezeAfterEvents(source, events)
	m.checkParts(parts, source.copyParts())
	commands := source.takeCommands()
	source.sendEvent(frame.Stop, 0, encodeJSON("moved"))
	if err := <-source.result; err != nil {
		m.t.Fatalf("the source failed: %v", err)
	}
	if m.reference != nil {
		freezeAfterEvents(m.reference, events)
		m.reference.sendEvent(frame.Resume, 0, nil)
		m.checkCommands(commands, m.reference.takeCommands())
	}
	m.restoreTarget(earlyParts, parts, snapshot)
	return append(commands, m.holder.takeCommands()...)
}

// freezeAfterEvents returns the parts from before the events, the final parts and the snapshot.
func freezeAfterEvents(i *instance, events []frame.Frame) (partMap, partMap, []byte) {
	earlyParts, parts := i.copyParts(), partMap{}
	for key, part := range earlyParts {
		parts[key] = part
	}
	for _, event := range events {
		i.sendEvent(event.Type, event.ID, event.Payload)
	}
	// A part that an unfinished handler has marked too early is copied before its change.
	i.requestAnswer(frame.Copy, nil, parts)
	i.requestAnswer(frame.Drain, nil, parts)
	i.requestAnswer(frame.Quiesce, nil, parts)
	return earlyParts, parts, i.requestAnswer(frame.Freeze, nil, parts).Payload
}

// restoreTarget sends earlyParts, and then their differences from parts, as a cluster does.
func (m *mover) restoreTarget(earlyParts, parts partMap, snapshot []byte) {
	eventsEnd := len(snapshot) - 8
	eventsStart := eventsEnd - int(binary.LittleEndian.Uint64(snapshot[eventsEnd:]))
	m.holder = startInstance(m.t, m.launch)
	for key, part := range earlyParts {
		m.holder.sendEvent(frame.RestorePart, key, part)
		if _, exists := parts[key]; !exists {
			m.holder.sendEvent(frame.RemovePart, key, nil)
		}
	}
	for key, part := range parts {
		if earlyPart, exists := earlyParts[key]; !exists || !bytes.Equal(earlyPart, part) {
			m.holder.sendEvent(frame.RestorePart, key, part)
		}
	}
	m.holder.requestAnswer(frame.Restore, snapshot[:eventsStart], nil)
	m.epoch++
	m.holder.activateService(m.epoch)
	events := bytes.NewReader(snapshot[eventsStart:eventsEnd])
	for event, err := frame.Read(events); err == nil; event, err = frame.Read(events) {
		m.holder.sendEvent(event.Type, event.ID, event.Payload)
	}
}

func (m *mover) checkParts(copied, expected partMap) {
	for _, parts := range []partMap{copied, expected} {
		for key := range parts {
			if !reflect.DeepEqual(copied[key], expected[key]) {
				m.t.Fatalf("part %d has changed without MarkDirty(%d)", key, key)
			}
		}
	}
}

func (m *mover) checkCommands(actual, expected []frame.Frame) {
	if actual, expected := formatCommands(actual), formatCommands(expected); actual != expected {
		m.t.Fatalf("the snapshot is incomplete: the moved service sent\n%sbut one that never moved sent\n%s",
			actual, expected)
	}
}

// formatCommands sorts by id, because only the order of each stream's commands matters.
func formatCommands(commands []frame.Frame) (text string) {
	sorted := append([]frame.Frame{}, commands...)
	sort.SliceStable(sorted, func(left, right int) bool { return sorted[left].ID < sorted[right].ID })
	for _, command := range sorted {
		text += fmt.Sprintf("  command %d with id %d: %q\n", command.Type, command.ID, command.Payload)
	}
	return text
}
