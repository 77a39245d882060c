package sim

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// S14.
func TestOnlyPrimaryDoesNotRejoinItsStandbysOldBackup(t *testing.T) {
	for name, why := range map[string]string{"released": "has released it", "released_in_an_outage": "has become a standby of this one"} {
		t.Run(name, func(t *testing.T) {
			onTwoSites(t, func(a, b stage) {
				first := a.link(waybill.BackupOptions{})
				b.follow()
				b.awaitApplied(first.End)
				b.promote(waybill.PromoteOptions{Mode: waybill.Unfenced})
				require.NoError(t, a.put("given up"))
				a.link(waybill.BackupOptions{})
				b.linkAt(secondURL)
				a.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
					if name == "released_in_an_outage" && strings.HasSuffix(call.Name, "released") && writes(call) {
						return blobtest.Unreachable()
					}
					return a.beforeBlob(ctx, call)
				})
				a.rejoin(secondURL)
				b.requireNoRejoin(standbyURL, why)
				require.NoError(t, b.put("still the primary"))
			})
		})
	}
}

func TestOnlyPrimaryDoesNotRejoinTheBackupOfASuccessorThatWasGivenUp(t *testing.T) {
	for name, why := range map[string]string{"released": "has released it", "released_in_an_outage": "has become a standby of this one"} {
		t.Run(name, func(t *testing.T) {
			onTwoSites(t, func(a, b stage) {
				first := a.link(waybill.BackupOptions{})
				b.follow()
				b.awaitApplied(first.End)
				b.promote(switching)
				require.NoError(t, b.put("given up"))
				b.linkAt(secondURL)
				a.unfence()
				a.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
					if name == "released_in_an_outage" && strings.HasSuffix(call.Name, "released") && writes(call) {
						return blobtest.Unreachable()
					}
					return a.beforeBlob(ctx, call)
				})
				b.rejoin(standbyURL)
				a.requireNoRejoin(secondURL, why)
				require.NoError(t, await(func() error { return a.put("still the primary") }))

				// The word of that rejoin is still the last, and says nothing of a later promotion.
				b.awaitApplied(a.link(waybill.BackupOptions{}).End)
				b.promote(waybill.PromoteOptions{Mode: waybill.Unfenced})
				b.linkAt(thirdURL)
				a.rejoin(thirdURL)
			})
		})
	}
}

// X6, S15. The standby has the restore, so the old primary must forget the outcomes that it has ended.
func TestRejoinGoesOnBesideARestoreThatTheFenceHoldsUp(t *testing.T) {
	onTwoSites(t, func(a, b stage) {
		const ids = 2500
		counted := func(i int) *waybill.Txn {
			return waybill.NewTxn().WithID(fmt.Sprint("id", i)).Add(fmt.Appendf(nil, "count/%d", i), 1)
		}
		a.write(waybill.NewTxn().Put([]byte("k"), nil))
		before := a.link(waybill.BackupOptions{}).End
		b.follow()
		var writing sync.WaitGroup
		for n := range 50 {
			writing.Go(func() {
				for i := n; i < ids; i += 50 {
					a.write(counted(i))
				}
			})
		}
		writing.Wait()
		require.NoError(t, errorOf(a.db.Purge(a.within(patience), waybill.Span{From: []byte("a"), To: []byte("z")}, waybill.PurgeOptions{})))

		// The writes stop as soon as the rows show, as for a switch that the policy has yet to tell of.
		restore := aside(func() error {
			return errorOf(a.db.Restore(a.within(10*patience), standbyURL, waybill.RestoreOptions{AsOf: before}))
		})
		for errorOf(a.db.Get(a.within(patience), []byte("k"))) != nil {
			time.Sleep(time.Millisecond)
		}
		router := a.node(1).node.Load().KV().Router()
		stop := &wire.StopWrites{Since: router.Time()}
		require.NoError(t, router.Every(a.within(patience), keys.Txns, func(part span.Span) *wire.Request {
			return &wire.Request{Key: part.Start, End: part.End, StopWrites: stop}
		}, func(span.Span, *wire.Response) error { return nil }))
		b.promote(switching)

		end := b.linkAt(secondURL).End
		a.rejoin(secondURL)
		require.ErrorContains(t, restore(), "rejoined as a standby")
		a.awaitApplied(end)
		promoted := a.promote(switching)
		// A range passes over such rows only for as long as it keeps its record of the restore.
		for row, err := range a.node(1).node.Load().KV().Scan(a.within(patience), keys.Txns, kv.ScanOptions{}) {
			require.NoError(t, err)
			require.Failf(t, "an outcome from before the restore is left", "%q", row.Key)
		}
		for i := 0; i < ids; i += 100 {
			require.Greater(t, a.write(counted(i)), promoted, "the repeat of a write that the restore has undone must apply")
		}
	})
}

// The retention may have been changed while the other cluster was the primary.
func TestPurgeScheduleFromBeforeARejoinDeletesNothing(t *testing.T) {
	onTwoSites(t, func(a, b stage) {
		schedule := waybill.PurgeSchedule{Span: waybill.Prefix("session/"), OlderThan: 10 * time.Second, Every: time.Minute}
		require.NoError(t, a.db.SetPurgeSchedule(a.within(patience), schedule))
		a.link(waybill.BackupOptions{})
		b.follow()
		b.promote(switching)
		require.NoError(t, b.put("session/kept"))
		b.linkAt(secondURL)
		a.rejoin(secondURL)
		require.Contains(t, strings.Join(a.status().Notes, ""), "are suspended")
		a.promote(switching)
		time.Sleep(2 * time.Minute)
		require.True(t, a.keySet()["session/kept"])
		a.requireProblem("are suspended")

		require.NoError(t, a.db.SetPurgeSchedule(a.within(patience), schedule))
		time.Sleep(time.Minute)
		require.Empty(t, a.keySet())
	})
}
