package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// X7
func TestExpiredOwnIDSaysFromWhenOutcomesAreKnown(t *testing.T) {
	Run(t, 1, func(c *Cluster) {
		id := &wire.TxnID{Anchor: keys.Txn("invoice")}
		committed := c.Must(&wire.Request{Key: id.Anchor, Commit: &wire.Commit{Id: id, Txn: &wire.Txn{}}}).Timestamp
		status := &wire.Request{Key: id.Anchor, Settle: &wire.Settle{Id: id}}
		time.Sleep(wire.OwnIDTime)
		require.Equal(t, committed, c.Must(status).Timestamp)

		time.Sleep(2 * OutcomeTime)
		_, err := c.Do(status)
		require.True(t, api.HasCode(err, api.Code_NOT_FOUND), err)
		require.GreaterOrEqual(t, api.AsError(err).Windows[0].Start, committed)
	})
}
