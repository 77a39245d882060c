package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// X4, X10: transactions that wait with bookings all commit, and just once, while their coordinators and holders change.
func TestBookedTransactionsOutlastMovesSplitsAndACrash(t *testing.T) {
	onStage(t, 3, func(s stage) {
		const width = 11
		ranges := numbered(12)
		s.spread(ranges...)
		s.slowDown(10 * time.Millisecond)
		callers := s.crowd(8, func(ctx context.Context, caller int) error {
			txn := waybill.NewTxn()
			if caller%2 == 0 {
				txn.WithID(fmt.Sprint(rand.Uint64()))
			}
			for _, i := range rand.Perm(len(ranges))[:width] {
				key := fmt.Append(nil, ranges[i], "/", rand.IntN(3))
				txn.Get(key).Add(key, 1)
			}
			_, err := s.db.Exec(ctx, txn)
			assert.NoError(s.t, err)
			return err
		})
		for i, key := range ranges[:3] {
			time.Sleep(500 * time.Millisecond)
			require.NoError(s.t, s.db.TransferLease(s.within(patience), []byte(key), (i+1)%3+1))
			require.NoError(s.t, s.db.Split(s.within(patience), []byte(key+"/1")))
		}
		s.node(2).crash()
		time.Sleep(5 * time.Second)
		require.NotZero(s.t, callers.during(3*time.Second))
		callers.disperse()
		require.NotZero(s.t, probe.Counts()["booking_sent"])

		var sum int64
		for row, err := range s.db.Scan(s.within(patience), waybill.Span{}) {
			require.NoError(s.t, err)
			n, err := strconv.ParseInt(string(row.Value), 10, 64)
			require.NoError(s.t, err)
			sum += n
		}
		require.Equal(s.t, width*callers.succeeded.Load(), sum)
	})
}
