package sim

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

func (s stage) systemRange(key []byte) *wire.Descriptor {
	resp, err := s.node(1).process.node.KV().Router().Do(s.within(patience), &wire.Request{Key: key, Describe: &wire.Describe{}})
	require.NoError(s.t, err)
	return resp.Routes[0].Range
}

func (s stage) rangesOfOwnIDs() (all []*wire.Descriptor) {
	for key := keys.Txns.Start; keys.IsTxn(key); key = all[len(all)-1].End {
		all = append(all, s.systemRange(key))
	}
	return all
}

// A cluster that has grown has its own IDs in one range, as has one that was upgraded.
func TestLossOfTwoNodesStopsOnlyAShareOfOwnIDs(t *testing.T) {
	onPreparedStage(t, 3, withThreeVoters, func(s stage) {
		const ids = 200
		count := func(id int) error {
			_, err := s.db.Exec(s.within(5*time.Second), waybill.NewTxn().WithID(fmt.Sprint(id)).Add([]byte("k"), 1))
			return err
		}
		for id := range ids {
			require.NoError(s.t, count(id))
		}
		require.Len(s.t, s.rangesOfOwnIDs(), 1)
		s.set("merge_after", "10s")
		for range 6 {
			s.addMachine().start(0)
		}
		time.Sleep(2 * time.Minute)
		ranges := s.rangesOfOwnIDs()
		require.Len(s.t, ranges, 16)
		for id := range ids {
			require.NoError(s.t, count(id))
		}
		sum, err := s.db.Get(s.within(patience), []byte("k"))
		require.NoError(s.t, err)
		require.Equal(s.t, fmt.Sprint(ids), string(sum), "a repeat has applied")

		// Of the pairs that the counter can do without, the one that shares the most of those ranges is lost.
		var worst []*wire.Descriptor
		var pair []wire.StoreID
		for a := wire.StoreID(1); a <= 9; a++ {
			for b := a + 1; b <= 9; b++ {
				spared := func(d *wire.Descriptor) bool { return d.ReplicaOn(a) == nil || d.ReplicaOn(b) == nil }
				shared := slices.DeleteFunc(slices.Clone(ranges), spared)
				require.LessOrEqual(s.t, len(shared), len(ranges)/2)
				if len(shared) > len(worst) && spared(s.systemRange(keys.User([]byte("k")))) {
					worst, pair = shared, []wire.StoreID{a, b}
				}
			}
		}
		for _, m := range s.machines {
			if slices.Contains(pair, m.process.node.Store()) {
				m.crash()
			}
		}
		time.Sleep(10 * time.Second)
		var wrong atomic.Int64
		var callers sync.WaitGroup
		for id := ids; id < 2*ids; id++ {
			lost := slices.ContainsFunc(worst, func(d *wire.Descriptor) bool { return d.Span().Contains(keys.Txn(fmt.Sprint(id))) })
			callers.Go(func() {
				_, err := s.db.Exec(s.within(5*time.Second), waybill.NewTxn().WithID(fmt.Sprint(id)).Put(fmt.Append(nil, "k", id), nil))
				if (err != nil) != lost {
					wrong.Add(1)
				}
			})
		}
		callers.Wait()
		require.Zero(s.t, wrong.Load(), "only the IDs of the lost ranges should fail")

		var listed, want []uint64
		for r, err := range s.db.UnavailableRanges(s.within(patience), waybill.Span{}) {
			require.NoError(s.t, err)
			if r.System == "own_ids" {
				listed = append(listed, r.ID)
			}
		}
		for _, d := range worst {
			want = append(want, d.Id)
		}
		require.Equal(s.t, want, listed)
		require.Regexp(s.t, fmt.Sprintf("About %.3g%% of the writes under own IDs fail", 100*float64(len(worst))/16), s.status().Problems)
		s.t.Logf("the worst pair stopped %d of 16 ranges", len(worst))
	})
}
