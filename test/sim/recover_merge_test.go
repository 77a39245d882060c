package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// Bug 3060.
func TestFeedOfSoundKeysOutlastsAMergeWithARecoveredRange(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		kept := s.write(waybill.NewTxn().Put([]byte("c/kept"), nil).Put([]byte("s/kept"), nil))
		sound, hit, both := waybill.Between("c", "s"), waybill.Between("s", "t"), waybill.Between("c", "t")
		cursorOf := func(of waybill.Span) waybill.Cursor {
			cursor, err := s.resume(of, kept)
			require.NoError(t, err)
			return cursor
		}
		ofSound, ofHit, ofBoth := cursorOf(sound), cursorOf(hit), cursorOf(both)
		s.loseAfter(func() { s.write(waybill.NewTxn().Put([]byte("s/lost"), nil)) })
		s.recoverPair()
		s.emptyDisks(lostPair...)
		require.NoError(t, s.awaitHealth())
		require.NoError(t, s.db.Merge(s.within(patience), []byte("c")))
		require.Equal(t, s.rangeOf("c").ID, s.rangeOf("s").ID)

		require.NoError(t, errorOf(s.resume(sound, ofSound)))
		require.ErrorIs(t, errorOf(s.resume(hit, ofHit)), waybill.ErrNotCovered)
		require.ErrorIs(t, errorOf(s.resume(both, ofBoth)), waybill.ErrNotCovered)

		// The next loss is of all the merged range's keys.
		homes := s.rangeOf("c").Replicas
		for _, node := range homes[1:] {
			s.node(node).crash()
		}
		time.Sleep(8 * time.Second)
		require.NoError(t, errorOf(s.db.Recover(s.within(3*time.Minute), homes[1:], waybill.RecoverOptions{KeepPartial: true, AllowRepeats: true})))
		require.ErrorContains(t, errorOf(s.resume(sound, ofSound)), "were recovered")
	})
}
