package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// P10: a node commits for its gRPC and HTTP callers. Slow disks make the turns long, so a commit is passed over early.
func TestNodeFailsACommitForOverloadOnlyWhenItsAnswerIsDue(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("a", "m", "z")
		for _, m := range s.machines {
			m.syncTime.Store(int64(20 * time.Millisecond))
		}
		var refused, early atomic.Int64
		db := s.node(1).process.node.KV()
		callers := s.crowd(100, func(ctx context.Context, _ int) error {
			time.Sleep(rand.N(50 * time.Millisecond))
			deadline := time.Now().Add(time.Second)
			ctx, cancel := context.WithDeadline(ctx, deadline)
			defer cancel()
			_, err := db.Update(ctx, func(tx *kv.Tx) error {
				if _, err := tx.Get(keys.User([]byte("m, unwritten"))); !errors.Is(err, waybill.ErrNotFound) {
					return err
				}
				return errors.Join(tx.Put(keys.User([]byte("a")), number()), tx.Put(keys.User([]byte("z")), number()))
			})
			if errors.Is(err, waybill.ErrOverloaded) {
				refused.Add(1)
				if time.Until(deadline) > 50*time.Millisecond {
					early.Add(1)
				}
			}
			return err
		})
		time.Sleep(5 * time.Second)
		callers.disperse()
		require.Positive(t, refused.Load())
		require.Zero(t, early.Load(), "of %d", refused.Load())
	})
}
