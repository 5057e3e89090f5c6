package splice

import (
	"fmt"
	"log"
	"time"

	"splice/internal/frame"
)

const (
	reportInterval = time.Second
	// In the pause of a forced move: the time for the cleanup after an interrupt.
	cleanupWait = 100 * time.Millisecond
)

// MoveRefusal is an error of a handover function that ends the move with this cause, and without a
// retry.
type MoveRefusal string

func (r MoveRefusal) Error() string { return string(r) }

// hold is work that the snapshot waits for.
type hold struct {
	// cause names the work, and is followed by id unless that is 0.
	cause string
	id    uint64
	// interrupt, if set, ends the work in a forced move.
	interrupt func()
	// A refusal names such a hold, because other holds may wait for it.
	blocksOthers bool
}

func (h *hold) String() string {
	if h.id == 0 {
		return h.cause
	}
	return fmt.Sprint(h.cause, " ", h.id)
}

// acquireHold and releaseHold have no effect if they are repeated.
func (i *instance) acquireHold(h *hold) {
	if _, exists := i.holds[h]; !exists {
		i.holds[h] = time.Now()
	}
}

func (i *instance) releaseHold(h *hold) {
	if delete(i.holds, h); len(i.holds) == 0 || i.move != nil {
		i.changed.Broadcast()
	}
}

func (i *instance) releaseTaskHold(owner *task) {
	if !owner.isHolding {
		i.releaseHold(&owner.hold)
	}
	owner.isHolding = false
}

func (i *instance) listOldHolds(minAge time.Duration) (holds []*hold) {
	for h, startTime := range i.holds {
		if time.Since(startTime) >= minAge {
			holds = append(holds, h)
		}
	}
	return holds
}

// waitForCurrentHolds returns once each hold has ended, or is old enough to block the move.
func (i *instance) waitForCurrentHolds(m *move) {
	startTimes := map[*hold]time.Time{}
	for h, startTime := range i.holds {
		startTimes[h] = startTime
	}
	for h, startTime := range startTimes {
		i.waitWithTimeout(i.timeouts.BlockingAge.Duration()-time.Since(startTime), func() bool {
			return i.isAborted(m) || i.holds[h] != startTime
		})
	}
}

// interruptHolds ends the holds of a forced move's pause, sparing those that can end by themselves.
func (i *instance) interruptHolds(m *move) {
	oldStartTimes := map[*hold]time.Time{}
	for _, h := range i.listOldHolds(i.timeouts.BlockingAge.Duration()) {
		oldStartTimes[h] = i.holds[h]
	}
	interrupted := map[*hold]bool{}
	for _, step := range []struct {
		needsOld bool
		timeout  time.Duration
	}{{true, i.timeouts.Interrupt.Duration()}, {false, cleanupWait}} {
		for h, startTime := range i.holds {
			if interrupted[h] || step.needsOld && oldStartTimes[h] != startTime {
				continue
			}
			log.Printf("a forced move interrupts %v", h)
			if interrupted[h] = true; h.interrupt != nil {
				h.interrupt()
			} else {
				i.output.writeFrame(frame.Interrupt, 0)
				i.releaseHold(h)
			}
		}
		i.waitWithTimeout(step.timeout, func() bool { return i.isAborted(m) || len(i.holds) == 0 })
		if i.isAborted(m) || len(i.holds) == 0 {
			return
		}
	}
	i.holds = map[*hold]time.Time{}
}

// reportBlockers tells the sidecar, until the instance stops, why a move would be refused.
func (i *instance) reportBlockers() {
	for isStopped := false; !isStopped; {
		time.Sleep(reportInterval)
		i.lockService(&task{})
		if err := catchPanic(func() error { i.reportBlocker(); return nil }); err != nil {
			log.Printf("FindMoveBlocker failed: %v", err)
		}
		i.forgetOldCloses()
		isStopped = i.phase == stopped
		i.unlockService()
	}
}

func (i *instance) reportBlocker() (cause string) {
	if i.phase != active {
		return ""
	}
	if i.service.FindMoveBlocker != nil {
		cause = i.service.FindMoveBlocker()
	}
	maxAge := i.timeouts.RefusalAge.Duration()
	if holds := i.listOldHolds(maxAge); cause == "" && len(holds) > 0 {
		named := holds[0]
		for _, h := range holds {
			if h.blocksOthers && !named.blocksOthers || h.blocksOthers == named.blocksOthers && h.id < named.id {
				named = h
			}
		}
		cause = fmt.Sprintf("%v has lasted over %v", named, maxAge)
	}
	if cause != i.reportedBlocker {
		i.reportedBlocker = cause
		i.output.writeFrame(frame.SetMoveBlocker, 0, []byte(cause))
	}
	return cause
}

func (i *instance) checkMovable(m *move) error {
	if cause := i.reportBlocker(); cause != "" && !m.isForced {
		return MoveRefusal(cause)
	}
	return nil
}
