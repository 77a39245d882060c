package restore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// F3 and F6, in all of this file.

// pollChain reads the backup's changes from a cursor, and returns the last that it gives.
func (c *cluster) pollChain(from waybill.Cursor) (last waybill.Cursor, _ error) {
	for event, err := range c.auditorsCopy().Feed(c.t.Context(), nil, waybill.FeedOptions{Cursor: from}) {
		if err != nil {
			return "", err
		}
		last = event.Cursor
	}
	return last, nil
}

func TestChainRefusesACursorOfLostHistoryInWhichTheNodesRestarted(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	saved := c.coldCopy()
	c.coldCopy()
	c.write(state{"k/ghost": "lost"})
	lost := c.scanned()
	c.putBack(saved)
	c.backUp()
	_, err := c.pollChain(lost)
	require.ErrorIs(t, err, waybill.ErrNotCovered)
}

func TestChainTakesACursorOfThePastThatWasGivenAfterARestart(t *testing.T) {
	c := seeded(t, 1)
	past := c.now("").at
	c.backUp()
	c.coldCopy()
	_, cursor, err := c.db.AsOf(past).Unproven().WithCursor(t.Context(), waybill.Span{})
	require.NoError(t, err)
	_, err = c.pollChain(cursor)
	require.NoError(t, err)
}

func TestCursorOfABaseShowsALoss(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	saved := c.coldCopy()
	c.write(state{"k/ghost": "lost"})
	at := c.backUp().End
	require.NotNil(t, c.expire(at, true).Base)
	own, err := c.auditorsCopy().Cursor(at, nil)
	require.NoError(t, err)

	// Release c0f6c2cb left the proof out of a base.
	base := c.catalog().Links()[0]
	base.CursorProof = nil
	require.NoError(t, c.store(chainURL).Put(t.Context(), base.Name(), chain.Encode(base.Manifest)))
	_, err = c.auditorsCopy().Cursor(at, nil)
	assert.ErrorIs(t, err, waybill.ErrRefused)
	c.backUp()
	borrowed, err := c.auditorsCopy().Cursor(at, nil)
	require.NoError(t, err)

	c.putBack(saved)
	for _, lost := range []waybill.Cursor{own, borrowed} {
		_, err = c.resume(lost)
		require.ErrorIs(t, err, waybill.ErrNotCovered)
	}
}

func TestCursorFromAChainDoesNotGrowWithRestarts(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	first := c.scanned()
	cursor := first
	for range 3 {
		c.coldCopy()
		c.backUp()
		var err error
		cursor, err = c.pollChain(cursor)
		require.NoError(t, err)
	}
	const shortestRun = 10
	require.Less(t, len(cursor), len(first)+shortestRun)
}

func TestBareTimeIsRefusedOnceABackupHasFoundTheLoss(t *testing.T) {
	c := seeded(t, 1)
	kept := c.scanned()
	saved := c.coldCopy()
	c.write(state{"k/ghost": "lost"})
	lost := c.backUp().End
	c.putBack(saved)
	found := c.backUp().End

	_, err := c.resume(unproven(lost))
	require.ErrorIs(t, err, waybill.ErrNotCovered)
	for _, good := range []any{kept, found} {
		_, err = c.resume(good)
		require.NoError(t, err)
	}
}

func TestBareTimeIsRefusedBeforeAnyBackupHasFoundTheLoss(t *testing.T) {
	c := seeded(t, 1)
	saved := c.coldCopy()
	c.write(state{"k/ghost": "lost"})
	lost := c.bare()
	c.putBack(saved)
	_, err := c.resume(lost)
	require.ErrorIs(t, err, waybill.ErrNotCovered, "the feed went on from lost history")
}

func TestLossThatABackupFoundHoldsForKeysOutsideIt(t *testing.T) {
	c := seeded(t, 1)
	c.split("b")
	saved := c.coldCopy()
	c.write(state{"k/ghost": "lost"})
	some := waybill.BackupOptions{Span: new(waybill.Prefix("a/"))}
	lost, err := c.db.Backup(t.Context(), chainURL, some)
	require.NoError(t, err)
	c.putBack(saved)
	require.NoError(t, failureOf(c.db.Backup(t.Context(), chainURL, some)))

	require.ErrorIs(t, endOf(c.db.Changes(t.Context(), *some.Span, lost.End, 0)), waybill.ErrNotCovered)
	require.Error(t, endOf(c.db.Changes(t.Context(), waybill.Prefix("k/"), lost.End, 0)), "the feed went on from lost history")
}
