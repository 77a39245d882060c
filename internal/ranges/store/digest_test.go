package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// Nobody acknowledges the word that an entry is committed, and an idle range has no later entry to bring it.
func TestFollowerThatMissedTheLastCommitCanBeCompared(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Transfer("k", 1)
		time.Sleep(time.Second)
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool { return to != 3 || !m.Notice })
		c.Must(Put("k", "v"))
		time.Sleep(5 * time.Second)
		c.SetFilter(func(_, _ wire.StoreID, _ *wire.RangeMessage) bool { return true })

		ctx, cancel := context.WithTimeout(c.T.Context(), time.Second)
		defer cancel()
		own, err := c.Store(1).Digest(ctx, &wire.DigestPage{Start: Key("k"), End: Key("l")})
		require.NoError(c.T, err)
		other, err := c.Store(3).Digest(ctx, own.Page)
		require.NoError(c.T, err)
		require.Equal(c.T, own.Sum, other.Sum)
	})
}
