package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// spoilBesideSoundRange also has store 3 serve a range on the left, in which it is sound.
func spoilBesideSoundRange(c *Cluster) {
	c.Must(Put("a", "other"))
	c.Split("m")
	spoil(c)
	requireServedBy(c, 3, "a", "other")
}

func TestMergeGivesAnOddReplicaNoLease(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		spoilBesideSoundRange(c)
		judge(c, 3, true)
		_, err := c.Do(c.Merge("a"))
		require.Equal(c.T, "right", Value(c.Must(Get(oddKey, 0))))
		require.ErrorContains(c.T, err, "differs from the others")

		requireServedBy(c, 1, "a", "other")
		c.Must(c.Merge("a"))
		require.Equal(c.T, "right", Value(c.Must(Get(oddKey, 0))))
	})
}

func TestMergeIsGivenUpIfItsHolderTurnsOutOdd(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		spoilBesideSoundRange(c)
		merge, left := c.Merge("a"), c.Route("a").Range.Id
		// A merge finishes only once every replica has its beginning.
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			return to != 2 || m.Range != left || len(m.Entries) == 0
		})
		ended := make(chan error, 1)
		go func() {
			_, err := c.Do(merge)
			ended <- err
		}()
		time.Sleep(100 * time.Millisecond)
		odd := wire.NewSpan(merge.MergeStep.Right.Span())
		require.NoError(c.T, c.Store(3).Judge(c.T.Context(), &wire.Finding{Compared: odd, Odd: odd}))
		c.SetFilter(func(_, _ wire.StoreID, _ *wire.RangeMessage) bool { return true })
		require.ErrorContains(c.T, <-ended, "was given up")
		c.Must(Put(oddKey, "thawed"))
	})
}
