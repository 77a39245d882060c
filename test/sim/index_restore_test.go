package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/jobs/index"
)

// Bug 4024.
func TestRestoreBringsTheIndexesOfItsTimeAndTellsOfEach(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		named := func(name, field string) waybill.Index {
			return waybill.Index{Name: name, Prefix: []byte("s/"), Fields: []string{field}}
		}
		dropped, changed, taken, shared := named("dropped", "depot"), named("changed", "depot"), named("taken", "depot"), named("shared", "depot")
		primary.ship(10, "Oslo", false)
		for _, x := range []waybill.Index{dropped, changed, taken, shared} {
			primary.createIndex(x)
		}
		primary.link(waybill.BackupOptions{})
		at := primary.write(waybill.NewTxn().Put([]byte("s/long"), []byte(`{"note":"`+strings.Repeat("x", 2000)+`"}`)))
		time.Sleep(2 * time.Second)
		primary.write(waybill.NewTxn().Delete([]byte("s/long")))
		primary.dropIndex(dropped)
		primary.dropIndex(changed)
		primary.createIndex(named("changed", "load.kg"))
		primary.createIndex(named("unfit", "note"))
		primary.link(waybill.BackupOptions{})

		site.createIndex(named("taken", "load.kg"))
		site.createIndex(shared)
		restored, err := site.db.Restore(site.within(patience), standbyURL, waybill.RestoreOptions{AsOf: at})
		require.NoError(t, err)
		outcomes := map[string]error{}
		for _, x := range restored.Indexes {
			outcomes[x.Name] = x.Err
		}
		require.Len(t, outcomes, 5)
		for _, x := range []waybill.Index{dropped, changed, shared} {
			require.NoError(t, outcomes[x.Name])
			require.Equal(t, 10, site.requireExact(x))
			found, err := site.lookUp(search{index: x, equals: []any{"Oslo"}})
			require.NoError(t, err)
			require.Len(t, found, 10)
		}
		require.ErrorIs(t, outcomes["taken"], waybill.ErrAlreadyExists)
		require.ErrorContains(t, outcomes["unfit"], "s/long")
	})
}

// A link lists the indexes of its end, however long it then takes, and a restore to that end brings no earlier one.
func TestRestoreToALinksEndBringsTheIndexesOfThatTime(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.ship(10, "Oslo", false)
		primary.createIndex(byPlate)
		primary.createIndex(byDepot)
		primary.link(waybill.BackupOptions{})
		primary.dropIndex(byPlate)
		end := primary.link(waybill.BackupOptions{}).End

		primary.dropIndex(byDepot)
		listed, err := index.InBackup(primary.within(patience), primary.node(1).node.Load().KV(), uint64(end))
		require.NoError(t, err)
		require.Len(t, listed, 1)

		restored, err := site.db.Restore(site.within(patience), standbyURL, waybill.RestoreOptions{AsOf: waybill.Latest})
		require.NoError(t, err)
		require.Equal(t, []waybill.RestoredIndex{{Index: byDepot}}, restored.Indexes)
	})
}
