package sim

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
)

func TestRestoreOfAllKeysBringsIndexesAndOneOfASpanFollowsTheTargets(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.createIndex(byDepot)
		primary.ship(600, "Oslo", false)
		held := primary.ship(700, "Riga", true)
		primary.link(waybill.BackupOptions{})
		require.NoError(t, primary.db.AbortImport(primary.within(patience), held))
		end := primary.link(waybill.BackupOptions{}).End

		_, err := site.db.Restore(site.within(patience), standbyURL, waybill.RestoreOptions{AsOf: end})
		require.NoError(t, err)
		require.Equal(t, 600, site.requireExact(byDepot))
		require.Equal(t, uint64(600), site.storedEntries(0))

		copied, all := waybill.Index{Name: "copied", Prefix: []byte("copy/s/01"), Fields: []string{"load.kg"}}, prefixOf(byDepot)
		primary.createIndex(copied)
		_, err = primary.db.Restore(primary.within(patience), standbyURL, waybill.RestoreOptions{AsOf: end, Span: &all, IntoPrefix: []byte("copy/")})
		require.NoError(t, err)
		require.Equal(t, 100, primary.requireExact(copied))

		for _, opts := range []waybill.RestoreOptions{{AsOf: end, Span: &all, ReplaceSpan: true}, {AsOf: end, Span: &all}} {
			primary.ship(650, "Bonn", false)
			if !opts.ReplaceSpan {
				_, err = primary.db.Purge(primary.within(patience), all, waybill.PurgeOptions{})
				require.NoError(t, err)
			}
			require.Zero(t, primary.countAt("Oslo"))
			time.Sleep(3 * time.Second) // The first entries have been swept.
			_, err = primary.db.Restore(primary.within(patience), standbyURL, opts)
			require.NoError(t, err)
			require.Equal(t, 600, primary.countAt("Oslo"))
			require.Equal(t, 600, primary.requireExact(byDepot))
		}
	})
}

// N6.
func TestStandbyFollowsItsPrimarysIndexesThroughFaultsAndKeepsThem(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		site.createIndex(byPlate)
		primary.ship(100, "Oslo", false)
		primary.createIndex(byDepot)
		primary.createIndex(byToken)
		primary.link(waybill.BackupOptions{})
		_, err := site.db.StartStandby(site.within(patience), standbyURL)
		require.ErrorContains(t, err, "drop it first")
		site.dropIndex(byPlate)
		site.follow()
		site.awaitWhole(byToken, 0)
		primary.dropIndex(byToken)
		primary.createIndex(byWeight)

		d, m := newDice(*stageSeed), &indexModel{stage: primary, done: map[string]int{}}
		writer, reader := actor{indexModel: m, dice: d.fork(), db: primary.db}, actor{indexModel: m, dice: d.fork(), db: site.db}
		ctx, stop := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() {
			for pace.Sleep(ctx, 300*time.Millisecond) {
				for range 8 {
					writer.write(ctx)
				}
				_, _ = primary.db.Backup(ctx, standbyURL, waybill.BackupOptions{})
			}
		})
		for _, look := range []func(context.Context){reader.lookUpPast, reader.lookUpInView} {
			running.Go(func() {
				for pace.Sleep(ctx, 30*time.Millisecond) {
					look(site.within(8 * time.Second))
				}
			})
		}
		time.Sleep(3 * time.Second)
		site.injectFaults(d.fork())
		require.NoError(t, site.awaitHealth())
		time.Sleep(3 * time.Second)
		stop()
		running.Wait()
		t.Log(m.done)
		require.NotZero(t, min(m.done["lookup of the past"], m.done["lookup in a view"]))
		_, err = site.db.DropIndex(site.within(patience), byDepot.Name, waybill.IndexOptions{})
		require.ErrorIs(t, err, waybill.ErrReadOnly)

		primary.ship(150, "Riga", false)
		primary.link(waybill.BackupOptions{})
		site.promote(waybill.PromoteOptions{Mode: waybill.Drill})
		site.write(waybill.NewTxn().Put([]byte("s/new"), shipment("Riga", 1)))
		require.NoError(t, await(site.abortHeld))
		require.Equal(t, 151, site.countAt("Riga"))
		site.requireExact(byDepot)
		site.requireExact(byWeight)
		_, err = site.lookUp(search{index: byToken})
		require.ErrorIs(t, err, waybill.ErrNotFound)
	})
}
