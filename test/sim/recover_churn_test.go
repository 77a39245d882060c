package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

// Ranges split, merge and move at the moment of the loss, and all through the recovery. The stage's seed chooses the lost nodes.
func TestRecoveryAmidSplitsMergesAndMoves(t *testing.T) {
	onPreparedStage(t, 6, func(s stage) { s.bare = true }, func(s stage) {
		ranges := numbered(12)
		s.deal(ranges)
		someKey := func() string { return fmt.Sprintf("%s/%s", oneOf(s.dice, ranges...), number()) }
		type pair struct {
			keys [2]string
			at   waybill.Timestamp
		}
		var mu sync.Mutex
		var written []pair
		writers := s.crowd(4, func(ctx context.Context, _ int) error {
			time.Sleep(100 * time.Millisecond)
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			keys := [2]string{someKey(), someKey()}
			result, err := s.db.Exec(ctx, waybill.NewTxn().Put([]byte(keys[0]), []byte(keys[1])).Put([]byte(keys[1]), []byte(keys[0])))
			mu.Lock()
			defer mu.Unlock()
			written = append(written, pair{keys, result.Timestamp})
			return err
		})
		defer writers.disperse()
		operators := s.crowd(6, func(ctx context.Context, _ int) error {
			time.Sleep(between(s.dice, time.Millisecond, 500*time.Millisecond))
			s.lastKey.Store(new(someKey()))
			operator{s.world, s.dice}.act(ctx)
			return nil
		})
		defer operators.disperse()

		time.Sleep(between(s.dice, time.Second, 3*time.Second))
		replicas := s.rangeOf(someKey()).Replicas
		lost := replicas[s.dice.IntN(2):][:2]
		lagging := s.pathsOf(oneOf(s.dice, s.machines...))
		heal := s.network.block(lagging)
		time.Sleep(between(s.dice, time.Millisecond, 4*time.Second))
		for _, node := range lost {
			s.node(node).crash()
		}
		s.network.reset(lagging)
		heal()
		time.Sleep(8 * time.Second)
		recovery, err := s.db.Recover(s.within(patience), lost, waybill.RecoverOptions{KeepPartial: true, AllowRepeats: true})
		if api.HasCode(err, api.Code_REFUSED) { // The node that lagged had the last replica.
			require.ErrorContains(t, err, "restore a backup into a new cluster")
			return
		}
		require.NoError(t, err)
		s.logf("%d ranges are recovered", len(recovery.Ranges))
		operators.disperse()
		writers.disperse()
		s.emptyDisks(lost...)
		s.requireServed("last")

		rows := s.rowsAt(s.now())
		hit := func(key string) bool {
			return slices.ContainsFunc(recovery.Ranges, func(r *api.RecoveredRange) bool {
				return !r.System && key >= string(r.From) && (len(r.To) == 0 || key < string(r.To))
			})
		}
		empty := slices.ContainsFunc(recovery.Ranges, (*api.RecoveredRange).GetEmpty)
		for _, w := range written {
			kept := [2]string{rows[w.keys[1]], rows[w.keys[0]]}
			inDoubt := (hit(w.keys[0]) || hit(w.keys[1])) && (w.at == 0 || (empty || uint64(w.at) > recovery.Whole) && uint64(w.at) <= recovery.DoubtUntil)
			require.True(t, kept == w.keys || w.at == 0 && kept == [2]string{} || inDoubt, "%v has %q after %v", w, kept, recovery)
		}
		checked, err := s.db.CheckRanges(s.within(patience), waybill.Span{}, waybill.CheckOptions{})
		require.NoError(t, err)
		require.Empty(t, checked.Differences)
	})
}
