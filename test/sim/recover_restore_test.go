package sim

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// I8: the restore has staged everything, and the survivor of the own IDs' range has seen only its beginning.
func TestRestoreThatHasLostItsOutcomesInARecoveryFails(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		source := s.secondSite(newDice(*stageSeed + 1<<32))
		defer source.close()
		pay := waybill.NewTxn().WithID("payment").Add([]byte("a/balance"), 1)
		source.write(pay)
		source.link(waybill.BackupOptions{})
		s.place(func(d *wire.Descriptor) []wire.StoreID {
			if keys.IsTxn(d.Start) {
				return []wire.StoreID{5, 6, 4}
			}
			return []wire.StoreID{1, 2, 3}
		})

		reserved, staged := newHalt(), newHalt()
		s.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
			switch call.Op {
			case blobtest.OpDelete:
				staged.await()
			case blobtest.OpGetRange:
				reserved.await()
			}
			return s.beforeBlob(ctx, call)
		})
		restore := func() error {
			return errorOf(s.db.Restore(s.within(10*time.Minute), standbyURL, waybill.RestoreOptions{AsOf: waybill.Latest}))
		}
		restored := aside(restore)
		<-reserved.reached
		s.loseAfter(func() {
			close(reserved.over)
			<-staged.reached
		})
		close(staged.over)
		s.recoverPair()
		require.ErrorContains(t, restored(), "may have lost outcomes")
		require.Empty(t, s.valueOf("a/balance"))
		require.NoError(t, restore())
		s.write(pay)
		require.Equal(t, "1", s.valueOf("a/balance"))
	})
}

// halt holds all that come to it until it is over.
type halt struct {
	first         sync.Once
	reached, over chan struct{}
}

func newHalt() *halt { return &halt{reached: make(chan struct{}), over: make(chan struct{})} }

func (h *halt) await() {
	h.first.Do(func() { close(h.reached) })
	<-h.over
}
