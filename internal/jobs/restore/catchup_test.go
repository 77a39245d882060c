package restore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// catchUp reads a chain's changes to its end.
func (s served) catchUp(position any) error {
	_, err := lastCursor(s.open().Feed(s.t.Context(), nil, startAt(position)))
	return err
}

// F6. The consumer is ahead of the last link, which may have lost writes too.
func TestCatchUpFromAChainDoesNotPassOverARecovery(t *testing.T) {
	t.Parallel()
	for name, linkHasLostWrites := range map[string]bool{"a new chain": true, "the same chain": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, 3, blobtest.NewMemory().Faulty, withServer).served()
			c.write(state{"k": "kept"})
			before := c.link(waybill.BackupOptions{})
			lose := c.lag(2)
			if linkHasLostWrites {
				c.link(waybill.BackupOptions{})
			}
			c.write(state{"k": "lost"})
			lost, err := c.resume(before.End)
			require.NoError(t, err)
			lostAt := c.now("").at
			lose()

			after := c.link(waybill.BackupOptions{})
			require.Equal(t, linkHasLostWrites, after.Chain != before.Chain)
			rebuilt := c.now("").at
			rescanned := c.scanned()
			c.link(waybill.BackupOptions{})
			require.ErrorIs(t, c.catchUp(lost), waybill.ErrNotCovered)
			require.ErrorIs(t, c.catchUp(lostAt), waybill.ErrNotCovered)
			for _, since := range []any{after.Start, after.End, rebuilt, rescanned} {
				require.NoError(t, c.catchUp(since))
			}
		})
	}
}

// F6.
func TestAgeOfAPositionDoesNotHideThatItIsLost(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewMemory().Faulty)
	kept, err := c.resume(c.now("").at)
	require.NoError(t, err)
	saved := c.coldCopy()
	c.write(state{"k": "lost"})
	position, err := c.resume(kept)
	require.NoError(t, err)
	scanned := c.scanned()
	last := c.now("").at
	c.putBack(saved)
	_, err = c.db.SetSetting(t.Context(), "history", "2s")
	require.NoError(t, err)
	c.collectedPast("k", last)

	for since, mayCatchUp := range map[waybill.Cursor]bool{kept: true, position: false, scanned: false} {
		_, err := c.resume(since)
		require.ErrorIs(t, err, waybill.ErrNotCovered)
		require.Equal(t, mayCatchUp, len(api.AsError(err).Windows) > 0, "%v", err)
	}
}

// F6. No link held the lost write, so the chain goes on and knows nothing.
func TestChainRefusesACursorFromLostHistory(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := start(t, nodes, blobtest.NewMemory().Faulty, withServer).served()
			first := c.link(waybill.BackupOptions{})
			kept := c.scanned()
			saved := c.coldCopy()
			c.write(state{"k": "lost"})
			lost := c.scanned()
			c.putBack(saved)
			c.coldCopy() // After this restart, only the ends of runs show the loss.
			require.Equal(t, first.Chain, c.link(waybill.BackupOptions{}).Chain)
			_, err := lastCursor(c.open().Feed(t.Context(), nil, startAt(lost)))
			require.ErrorIs(t, err, waybill.ErrNotCovered)
			caughtUp, err := lastCursor(c.open().Feed(t.Context(), nil, startAt(kept)))
			require.NoError(t, err)
			_, err = c.resume(caughtUp)
			require.NoError(t, err)
		})
	}
}

// No link shows this loss, since it comes after the last.
func TestCatchUpFromAChainKeepsTheProofOfALostCursor(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewMemory().Faulty, withServer).served()
	link := c.link(waybill.BackupOptions{})
	saved := c.coldCopy()
	_, lost, err := c.db.AsOf(link.End).WithCursor(t.Context(), waybill.Span{})
	require.NoError(t, err)
	c.putBack(saved)
	caughtUp, err := lastCursor(c.open().Feed(t.Context(), nil, startAt(lost)))
	require.NoError(t, err)
	_, err = c.resume(caughtUp)
	require.ErrorIs(t, err, waybill.ErrNotCovered)
}
