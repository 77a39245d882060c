package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/known"
)

// F5, in all of this file.

// unround makes sure of what a real clock all but does.
func unround(t waybill.Timestamp) waybill.Timestamp { return t | 1 }

func TestBareTimeFromAfterACopyOfAllDisksIsRefused(t *testing.T) {
	onStage(t, 5, func(s stage) {
		kept := unround(s.written("kept"))
		putBack := s.copyRunning(1, 2, 3, 4, 5)
		time.Sleep(5 * time.Second)
		lost := unround(s.written("lost"))
		time.Sleep(time.Second)
		putBack()
		for range 2 {
			s.written("later")
			_, err := s.resume(waybill.Span{}, lost)
			require.ErrorIs(t, err, waybill.ErrNotCovered)
			s.requireResumed(kept)
			s.requireResumed(waybill.At(lost.Time().Truncate(time.Millisecond)))
			s.powerCut()
		}
	})
}

func TestBareTimeFromWhenOneNodeWasDownResumes(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.node(1).crash()
		time.Sleep(5 * time.Second)
		since := unround(s.written("k"))
		time.Sleep(time.Second)
		s.node(1).start(0)
		time.Sleep(10 * time.Second)
		s.replaceDisks(2, 3)
		s.requireResumed(since)
	})
}

func TestBareTimeFromLostHistoryIsRefusedOnceTheDisksThatWentBackAreGone(t *testing.T) {
	onStage(t, 3, func(s stage) {
		kept := unround(s.written("kept"))
		putBack := s.copyRunning(1, 2, 3)
		time.Sleep(5 * time.Second)
		lost := unround(s.written("lost"))
		time.Sleep(time.Second)
		putBack()
		s.replaceDisks(1, 2, 3)
		_, err := s.resume(waybill.Span{}, lost)
		require.ErrorIs(t, err, waybill.ErrNotCovered)
		require.ErrorIs(t, s.importKey("lost", waybill.ImportOptions{UnchangedSince: lost}), waybill.ErrNotCovered)
		s.requireResumed(kept)
	})
}

func TestBareTimeFromMomentsAfterACopyOfRunningDisksIsRefused(t *testing.T) {
	if known.Issue(t, "A feed from a bare time can miss that all disks were put back", `the feed went on from lost history`) {
		return
	}
	onStage(t, 3, func(s stage) {
		s.written("kept")
		putBack := s.copyRunning(1, 2, 3)
		lost := unround(s.written("lost"))
		putBack()
		_, err := s.resume(waybill.Span{}, lost)
		require.Error(t, err, "the feed went on from lost history")
	})
}
