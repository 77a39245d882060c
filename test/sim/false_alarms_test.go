package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// A busy node often answers a ping late. The inquiries that follow used up all false alarms, and at a real fault a commit in a
// range that no other call wanted then waited for up to 2 s (bug 3020).
func TestCommitLeavesAFailedNodeAfterManyFalseAlarms(t *testing.T) {
	for name, lost := range map[string]func(stage, *machine) []path{"cut": stage.pathsToPeers, "pause": stage.pathsOf} {
		t.Run(name, func(t *testing.T) {
			onStillStage(t, 3, func(s stage) {
				busy, holder, quiet := numbered(60), s.node(1), []byte("quiet")
				s.deal(busy)
				s.spread(string(quiet))
				for _, key := range busy {
					require.NoError(t, s.db.TransferLease(s.within(patience), []byte(key), 1))
				}
				read := func(ctx context.Context) error {
					_, err := s.db.Get(ctx, []byte(busy[rand.IntN(len(busy))]))
					if errors.Is(err, waybill.ErrNotFound) {
						return nil
					}
					return err
				}
				write := func(ctx context.Context) error {
					_, err := s.db.Put(ctx, fmt.Append(nil, busy[rand.IntN(len(busy))], "/"), nil)
					return err
				}
				s.timeCalls(write, func() {
					for range 30 {
						time.Sleep(50 * time.Millisecond)
						goOn := s.network.block(s.pathsToClients(holder))
						time.Sleep(25 * time.Millisecond)
						goOn()
					}
					for _, m := range s.machines { // Slow commits are false alarms of a node that seems well.
						defer m.syncTime.Store(m.syncTime.Swap(int64(40 * time.Millisecond)))
					}
					time.Sleep(250 * time.Millisecond)
				})
				var took time.Duration
				s.timeCalls(read, func() {
					var once sync.Once
					heal, began := func() {}, time.Now()
					_, err := s.db.Update(s.within(patience), func(tx *waybill.Tx) error {
						_, _ = tx.GetForUpdate(quiet)
						once.Do(func() { heal = s.network.block(lost(s, holder)) })
						return tx.Put(quiet, number())
					})
					took = time.Since(began)
					heal()
					assert.NoError(t, err)
				})
				t.Log(took)
				require.Less(t, took, 200*time.Millisecond)
			})
		})
	}
}
