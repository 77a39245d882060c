package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// collectIdle gives up the history of a range that has been left alone, so that its floor is older than its history.
func (s stage) collectIdle(r string) {
	time.Sleep(3 * time.Second)
	of := s.rangeOf(r)
	bounds := keys.UserSpan(of.Span.From, of.Span.To)
	req := &wire.Request{Key: bounds.Start, End: bounds.End, Collect: &wire.Collect{Oldest: hlc.Timestamp(time.Now().Add(-time.Second).UnixNano())}}
	resp, err := s.node(of.Leaseholder).process.node.KV().Router().Do(s.within(patience), req)
	require.NoError(s.t, err)
	require.Nil(s.t, resp.Error)
	time.Sleep(time.Second)
}

// A follower reads at its floor. A read of the present must not go on from there, since that time may be out of the history.
func TestHedgedReadsOfAnIdleRangeNeedNoHistory(t *testing.T) {
	t.Run("several keys", func(t *testing.T) {
		onHedgedStage(t, func(s stage, ranges []string) {
			time.Sleep(time.Second)
			require.NoError(t, s.put(ranges[1]+"/0"))
			s.collectIdle(ranges[0])
			go s.pauseFor(s.node(s.rangeOf(ranges[0]).Leaseholder), 300*time.Millisecond)
			time.Sleep(time.Millisecond)
			rows, err := s.db.GetMany(s.within(patience), [][]byte{[]byte(ranges[0] + "/0"), []byte(ranges[1] + "/0")})
			time.Sleep(time.Second)
			require.NoError(t, err)
			require.Len(t, rows, 2)
		})
	})
	t.Run("a scan of two pages", func(t *testing.T) {
		onHedgedStage(t, func(s stage, ranges []string) {
			_, err := s.db.Update(s.within(patience), func(tx *waybill.Tx) error {
				for i := range 1500 {
					if err := tx.Put(fmt.Append(nil, ranges[0], "/x", i), []byte("v")); err != nil {
						return err
					}
				}
				return nil
			})
			require.NoError(t, err)
			s.collectIdle(ranges[0])
			go s.pauseFor(s.node(s.rangeOf(ranges[0]).Leaseholder), 300*time.Millisecond)
			time.Sleep(time.Millisecond)
			defer time.Sleep(time.Second)
			rows := 0
			for _, err := range s.db.Scan(s.within(patience), waybill.Prefix([]byte(ranges[0]+"/x"))) {
				require.NoError(t, err)
				rows++
			}
			require.Equal(t, 1500, rows)
		})
	})
}
