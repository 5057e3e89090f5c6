package splice

import (
	"errors"
	"fmt"
	"log"
	"time"

	"splice/internal/frame"
)

// One slice of parts ends at either limit, which bounds the delay that copying adds for clients.
const (
	sliceBytes    = 128 << 10
	sliceDuration = time.Millisecond
)

var errMoveAborted = errors.New("the move was aborted")

// move is the source's side of one handover.
type move struct {
	// steps holds the unfinished Prepare, Copy, Drain and Freeze events. One task runs them in order.
	steps []frame.Type
	// failure is the first error. It answers every later step.
	failure error
	// dirtyQueue holds the parts that the target lacks, oldest first.
	dirtyQueue []uint64
	dirtyKeys  map[uint64]bool
	// suspendsQueues starts no further handler, so that a long queue does not delay the snapshot.
	suspendsQueues      bool
	isForced            bool
	hasCalledFreezeHook bool
}

func (m *move) markDirty(key uint64) {
	if !m.dirtyKeys[key] {
		m.dirtyKeys[key] = true
		m.dirtyQueue = append(m.dirtyQueue, key)
	}
}

func (i *instance) scheduleMoveStep(step frame.Frame) {
	if i.move == nil {
		i.move = &move{dirtyKeys: map[uint64]bool{}, isForced: step.ID == 1}
	}
	m := i.move
	if m.steps = append(m.steps, step.Type); len(m.steps) > 1 {
		return
	}
	for ; len(m.steps) > 0; m.steps = m.steps[1:] {
		if m.failure == nil {
			m.failure = catchPanic(func() error { return i.runMoveStep(m, m.steps[0]) })
		}
		if i.isAborted(m) {
			return
		}
		if m.failure != nil && m.steps[0] != frame.Prepare {
			i.reportFailure(m.failure)
		}
	}
}

// abortMove answers the outstanding steps at once, because they may never finish.
func (i *instance) abortMove() {
	if i.move != nil {
		for _, step := range i.move.steps {
			if step != frame.Prepare {
				i.reportFailure(fmt.Errorf("%w with %d holds unfinished", errMoveAborted, len(i.holds)))
			}
		}
	}
	i.move = nil
	i.setPhase(active)
}

func (i *instance) isAborted(m *move) bool {
	return i.move != m || i.phase == stopped
}

func (i *instance) runMoveStep(m *move, step frame.Type) error {
	switch {
	case step == frame.Freeze:
		return i.freezeService(m)
	case step == frame.Drain:
		return i.drainService(m)
	case step == frame.Copy:
		deadline := time.Now().Add(sliceDuration)
		err := i.copyParts(m, func(copiedBytes int) bool {
			return copiedBytes >= sliceBytes || time.Now().After(deadline)
		})
		if err != nil {
			return err
		}
		i.output.writeFrame(frame.Copied, uint64(len(m.dirtyQueue)))
	case i.service.ListParts != nil:
		for _, key := range i.service.ListParts() {
			m.markDirty(key)
		}
	}
	return nil
}

func (i *instance) copyParts(m *move, isSliceFull func(copiedBytes int) bool) error {
	copiedBytes := 0
	for remainingCount := len(m.dirtyQueue); remainingCount > 0; remainingCount-- {
		key := m.dirtyQueue[0]
		m.dirtyQueue = m.dirtyQueue[1:]
		delete(m.dirtyKeys, key)
		if i.service.SnapshotPart == nil {
			return fmt.Errorf("the service has no SnapshotPart for part %d", key)
		}
		part, exists, err := i.service.SnapshotPart(key)
		switch {
		case err != nil:
			return err
		case i.isAborted(m):
			return errMoveAborted
		case len(part) > frame.MaxPayloadBytes:
			return fmt.Errorf("part %d exceeds %d bytes", key, frame.MaxPayloadBytes)
		case exists:
			i.output.writeFrame(frame.Part, key, part)
		default:
			i.output.writeFrame(frame.PartRemoved, key)
		}
		if copiedBytes += len(part); isSliceFull(copiedBytes) {
			break
		}
	}
	return nil
}

func (i *instance) drainService(m *move) error {
	if err := i.checkMovable(m); err != nil {
		return err
	}
	if err := callIfSet(i.service.HandleDrain); err != nil {
		return err
	}
	i.waitForCurrentHolds(m)
	// The pause of a forced move would interrupt the handlers that have started meanwhile.
	if m.isForced && len(i.listOldHolds(drainTimeout)) < len(i.holds) {
		m.suspendsQueues = true
		i.changed.Broadcast()
		// A handler may wait for an event that is now withheld.
		if !i.freezesOnlyInPause && !i.isAborted(m) {
			if err := i.callFreezeHook(m); err != nil {
				return err
			}
		}
		i.waitForCurrentHolds(m)
	}
	if err := i.checkMovable(m); err != nil || i.isAborted(m) {
		return err
	}
	i.output.writeFrame(frame.Drained, 0)
	return nil
}

func (i *instance) callFreezeHook(m *move) error {
	if m.hasCalledFreezeHook {
		return nil
	}
	m.hasCalledFreezeHook = true
	return callIfSet(i.service.HandleFreeze)
}

// freezeService first lets Context.Call run while a snapshot function is in Await, since it may be
// waiting for that goroutine. If one did run, the snapshot is repeated with such calls blocked.
func (i *instance) freezeService(m *move) error {
	m.suspendsQueues = true
	i.changed.Broadcast()
	if err := i.callFreezeHook(m); err != nil {
		return err
	}
	if m.isForced && !i.isAborted(m) {
		i.interruptHolds(m)
	}
	if i.settleWork != nil {
		if err := i.settleWork(m); err != nil {
			return err
		}
	}
	snapshot, isCurrent, err := i.takeSnapshot(m, active)
	if err == nil && !isCurrent {
		snapshot, _, err = i.takeSnapshot(m, waiting)
	}
	if err != nil {
		return err
	}
	events := i.exportEvents()
	pieces := [][]byte{snapshot, events, frame.EncodeUint64(uint64(len(events)))}
	if frame.CountBytes(pieces) > frame.MaxPayloadBytes {
		return fmt.Errorf("the snapshot exceeds %d bytes", frame.MaxPayloadBytes)
	}
	i.setPhase(waiting)
	i.output.writeFrame(frame.Snapshot, 0, pieces...)
	return nil
}

func (i *instance) takeSnapshot(m *move, during phase) (snapshot []byte, isCurrent bool, err error) {
	isIdle := func() bool { return i.isAborted(m) || len(i.holds) == 0 }
	// A wait that never blocks must not prevent a forced move.
	deadline := time.Now().Add(forcedWait)
	for i.waitUntil(isIdle); !i.isAborted(m) && !(m.isForced && time.Now().After(deadline)) && i.hasWokenRequest(); i.waitUntil(isIdle) {
		i.waitWithTimeout(dumpInterval, func() bool { return false })
	}
	if i.isAborted(m) {
		return nil, false, errMoveAborted
	}
	if err := i.checkMovable(m); err != nil {
		return nil, false, err
	}
	i.phase = during
	callCount := i.callCount
	if err = i.copyParts(m, func(int) bool { return false }); err == nil {
		snapshot, err = i.service.Snapshot()
	}
	if i.isAborted(m) {
		err = errMoveAborted
	}
	return snapshot, i.callCount == callCount, err
}

// runRestoreStep handles an event on the target. The first error answers every Sync and Restore.
func (i *instance) runRestoreStep(event frame.Frame) {
	if i.restoreError == nil && event.Type != frame.Sync {
		i.restoreError = i.blockEventsDuring(func() error { return i.restoreState(event) })
	}
	switch {
	case event.Type == frame.RestorePart || event.Type == frame.RemovePart:
	case i.restoreError != nil:
		i.reportFailure(i.restoreError)
	case event.Type == frame.Sync:
		i.output.writeFrame(frame.Synced, 0)
	default:
		i.output.writeFrame(frame.Restored, 0)
	}
}

func (i *instance) restoreState(event frame.Frame) error {
	switch {
	case event.Type == frame.Restore:
		return i.service.Restore(event.Payload)
	case i.service.RestorePart == nil:
		return fmt.Errorf("the service has no RestorePart for part %d", event.ID)
	case event.Type == frame.RemovePart:
		return i.service.RestorePart(event.ID, nil)
	default:
		return i.service.RestorePart(event.ID, event.Payload)
	}
}

func (i *instance) reportFailure(err error) {
	log.Printf("the service failed in a handover: %v", err)
	if refusal := MoveRefusal(""); errors.As(err, &refusal) {
		i.output.writeFrame(frame.Refused, 0, []byte(fmt.Sprintf("%.1000s", refusal)))
		return
	}
	i.output.writeFrame(frame.Failed, 0, []byte(fmt.Sprintf("%.1000q", err)))
}
