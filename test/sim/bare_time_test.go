package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// S11, in all of this file.

func TestBareTimeFromAfterACopyOfAllDisksIsRefused(t *testing.T) {
	onStage(t, 5, func(s stage) {
		kept, cursor := s.written("kept"), s.scanned()
		putBack := s.copyRunning(1, 2, 3, 4, 5)
		time.Sleep(5 * time.Second)
		lost := s.written("lost")
		time.Sleep(time.Second)
		putBack()
		for range 2 {
			s.requireResumed(s.written("later"))
			for _, since := range []waybill.Timestamp{lost, kept, waybill.At(lost.Time().Truncate(time.Millisecond))} {
				s.requireNotResumed(since)
				_, err := s.resume(waybill.Span{}, since)
				require.ErrorContains(t, err, "--unproven")
				s.requireResumed(unproven(since))
			}
			s.requireResumed(cursor)
			s.powerCut()
		}
	})
}

func TestBareTimeFromWhenOneNodeWasDownResumes(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.node(1).crash()
		time.Sleep(5 * time.Second)
		since := s.written("k")
		time.Sleep(time.Second)
		s.node(1).start(0)
		time.Sleep(10 * time.Second)
		s.replaceDisks(2, 3)
		s.requireResumed(since)
	})
}

func TestBareTimeFromLostHistoryIsRefusedOnceTheDisksThatWentBackAreGone(t *testing.T) {
	onStage(t, 3, func(s stage) {
		kept := s.written("kept")
		putBack := s.copyRunning(1, 2, 3)
		time.Sleep(5 * time.Second)
		lost := s.written("lost")
		time.Sleep(time.Second)
		putBack()
		s.replaceDisks(1, 2, 3)
		_, err := s.resume(waybill.Span{}, lost)
		require.ErrorIs(t, err, waybill.ErrNotCovered)
		require.ErrorIs(t, s.importKey("lost", waybill.ImportOptions{UnchangedSince: lost}), waybill.ErrNotCovered)
		require.ErrorIs(t, s.importKey("kept", waybill.ImportOptions{UnchangedSince: kept}), waybill.ErrNotCovered)
		require.NoError(t, s.importKey("kept", waybill.ImportOptions{UnchangedSince: kept, Unproven: true, DryRun: true}))
		require.NoError(t, s.importKey("kept", waybill.ImportOptions{UnchangedSince: kept, Unproven: true}))
		s.requireResumed(unproven(kept))
	})
}

func TestBareTimeFromMomentsAfterACopyOfRunningDisksIsRefused(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.written("kept")
		putBack := s.copyRunning(1, 2, 3)
		lost := s.written("lost")
		putBack()
		_, err := s.resume(waybill.Span{}, lost)
		require.Error(t, err, "the feed went on from lost history")
	})
}

func TestFeedFromNowIsRefusedThoughTheClocksWentBackToo(t *testing.T) {
	onStage(t, 3, func(s stage) {
		var lost waybill.Timestamp
		s.loseWithTheClocks(func() { lost = s.now() })
		s.requireNotResumed(lost)
		s.requireResumed(unproven(lost))
	})
}
