package kv

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestSecondRunsGoFirstInTheirBatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		db, key := &DB{}, []byte("k")
		first, _ := db.batches.join(t.Context(), key, nil)
		var runs sync.WaitGroup
		var order []int
		for i, conflicts := range []uint32{0, 1, 0, 1} {
			runs.Go(func() {
				tx := db.Begin(t.Context())
				tx.claim.Conflicts = conflicts
				row, _ := tx.readEarly(key, nil) // It has no router with which to ask for the lock.
				order = append(order, i)
				tx.passOn(row)
			})
			time.Sleep(time.Millisecond)
		}
		db.batches.granted(first, time.Now(), 0)
		db.batches.leave(first, &handover{write: &wire.Write{}})
		runs.Wait()
		require.Equal(t, []int{1, 3, 0, 2}, order)
	})
}
