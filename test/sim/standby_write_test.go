package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// S1
func TestWriteToAStandbyIsRefusedThoughItsHolderDiesUnderIt(t *testing.T) {
	withStandbyBehind(t, func(site stage) {
		for _, txn := range []*waybill.Txn{waybill.NewTxn(), waybill.NewTxn().WithID("own")} {
			write := func() error {
				_, err := site.db.Exec(site.within(patience), txn.Put([]byte("stray"), nil))
				return err
			}
			require.ErrorIs(site.t, write(), waybill.ErrReadOnly)
			resume := site.cutOffClients()
			written := aside(write)
			time.Sleep(100 * time.Millisecond)
			for _, m := range site.machines {
				m.crash()
				m.start(0)
			}
			resume()
			require.ErrorIs(site.t, written(), waybill.ErrReadOnly)
		}
	}, func(site stage, link waybill.Link) {
		promotesAtOnce(site, link)
		_, err := site.db.Get(site.within(patience), []byte("stray"))
		require.ErrorIs(site.t, err, waybill.ErrNotFound)
		_, err = site.db.Exec(site.within(patience), waybill.NewTxn().WithID("own").Put([]byte("stray"), nil))
		require.NoError(site.t, err)
		rows, err := site.db.Count(site.within(patience), waybill.Span{})
		require.NoError(site.t, err)
		require.EqualValues(site.t, blockRows+2, rows)
	})
}
