package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// I10, bug 4021.
func TestLookupIsRefusedWhileARestoreFillsItsRows(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.ship(100, "Oslo", false)
		all, end := prefixOf(byDepot), s.link(waybill.BackupOptions{}).End
		copied := waybill.Index{Name: "copied", Prefix: []byte("copy/s/"), Fields: []string{"depot"}}
		s.createIndex(copied)
		s.createIndex(byDepot)
		ctx, done := context.WithCancel(context.Background())
		restored := aside(func() error {
			defer done()
			return errorOf(s.db.Restore(s.within(patience), standbyURL, waybill.RestoreOptions{AsOf: end, Span: &all, IntoPrefix: []byte("copy/")}))
		})
		refused := 0
		for pace.Sleep(ctx, time.Millisecond) {
			if _, err := allRows(s.db.Scan(s.within(patience), prefixOf(copied))); err == nil {
				continue
			}
			found, err := s.lookUp(search{index: copied})
			if err == nil {
				require.Len(t, found, 100)
			} else {
				require.ErrorIs(t, err, waybill.ErrSpanBusy)
				refused++
			}
			require.Equal(t, 100, s.countAt("Oslo"))
		}
		require.NoError(t, restored())
		require.NotZero(t, refused)
		require.Equal(t, 100, s.requireExact(copied))
	})
}

// N2, bug 4021: the recovered range serves before the recovery is in the cluster's tables.
func TestStandbysLookupIsRefusedByARangeThatHasLostEntries(t *testing.T) {
	onHitStage(t, false, func(site stage) {
		primary := site.secondSite(newDice(*stageSeed))
		defer primary.close()
		primary.createIndex(byDepot)
		primary.link(waybill.BackupOptions{})
		site.follow()
		site.awaitWhole(byDepot, 0)
		site.place(func(d *wire.Descriptor) []wire.StoreID {
			if keys.Entries.Contains(d.Start) {
				return []wire.StoreID{5, 6, 4}
			}
			return []wire.StoreID{1, 2, 3}
		})
		require.NoError(t, site.awaitHealth())
		site.loseAfter(func() {
			primary.ship(20, "Oslo", false)
			end := primary.link(waybill.BackupOptions{}).End
			require.NoError(t, await(func() error {
				return errorOf(allRows(site.db.AsOf(end).Lookup(site.within(time.Second), waybill.Where(byDepot.Name))))
			}))
		})
		ctx, done := context.WithCancel(context.Background())
		recovered := aside(func() error {
			defer done()
			return errorOf(site.tryRecovery())
		})
		for pace.Sleep(ctx, time.Millisecond) {
			if found, err := allRows(site.db.Lookup(site.within(time.Second), waybill.Where(byDepot.Name))); err == nil {
				require.Len(t, found, 20)
			}
		}
		require.NoError(t, recovered())
	})
}
