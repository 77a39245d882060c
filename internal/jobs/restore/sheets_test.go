package restore_test

import (
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/server"
)

// smallTables makes a few hundred rows into several sheets, and those into several tables.
func smallTables(cfg *server.Config) {
	cfg.Limits.Backup.Pack.BlockBytes, cfg.Limits.Restore.UnitBytes, cfg.Limits.Ingest.BlockBytes = 600, 1<<20, 1000
}

// eventful writes a chain whose full backup has history, deletions and an import, and whose increments change some of its sheets.
func (c *cluster) eventful() (moments []moment) {
	mark := func(name string) { moments = append(moments, c.now(name)) }
	c.split("k/300")
	c.write(numbered("k/", 600, 1, strings.Repeat("first ", 8)))
	mark("loaded")
	c.write(numbered("k/", 100, 7, ""))
	imported := numbered("k/", 300, 11, "imported")
	_, err := c.db.CommitImport(c.t.Context(), c.hold(imported))
	require.NoError(c.t, err)
	maps.Copy(c.record, imported)
	moments = append(moments, c.at("the full backup", c.backUp().End))
	aborted := c.hold(numbered("k/", 200, 3, "aborted"))
	c.write(state{"k/250": "changed", "k/251": "", "k/4000": "inserted", "k/599": ""})
	mark("during an import")
	c.backUp()
	require.NoError(c.t, c.db.AbortImport(c.t.Context(), aborted))
	c.write(numbered("k/5", 40, 1, strings.Repeat(`{"status":"in transit"}`, 5)))
	return append(moments, c.at("the end", c.backUp().End))
}

// P6, B7, B15.
func TestRestoreThatCopiesSheetsIsExactAtAnyTimeAndSpan(t *testing.T) {
	source := start(t, 1, blobtest.NewMemory().Faulty, smallTables)
	for i, m := range source.eventful() {
		heir, copied := start(t, 3, source.blobs, smallTables), probe.Count("restore_copied_a_sheet")
		heir.split("k/123")
		options := waybill.RestoreOptions{AsOf: m.at}
		if i == 2 {
			options.Span = &waybill.Span{From: []byte("k/205"), To: []byte("k/555")}
			maps.DeleteFunc(m.rows, func(key, _ string) bool { return !options.Span.Contains([]byte(key)) })
		}
		result := heir.restore(options)
		require.Equal(t, m.rows, heir.scan(""), m.name)
		heir.requireFingerprint(result, "")
		require.Equal(t, m.name == "the full backup", result.Proven)
		require.Greater(t, probe.Count("restore_copied_a_sheet"), copied, m.name)
	}
}

// U3, B8.
func TestChainGoesOnInFormat5OnlyOnceTheUpgradeIsFinished(t *testing.T) {
	var old atomic.Bool
	c := start(t, 1, blobtest.NewMemory().Faulty, smallTables, lastRelease(&old))
	var moments []moment
	extend := func(format uint32) {
		c.write(numbered("k/", 200, 1+len(moments), fmt.Sprint("version ", len(moments))))
		moments = append(moments, c.at("", c.backUp().End))
		_, err := c.db.CompactBackup(t.Context(), chainURL)
		require.NoError(t, err)
		catalog, err := archive.Load(t.Context(), c.store(chainURL))
		require.NoError(t, err)
		require.Len(t, catalog, 1)
		require.Equal(t, format, catalog[0].Last().Format)
		roots := [][]*chainpb.Ref{catalog[0].Last().Root}
		for _, merged := range catalog[0].Merged {
			roots = append(roots, merged.Root)
		}
		sheets := false
		for _, root := range roots {
			for ref, err := range pack.Walk(t.Context(), c.store(chainURL), root, span.Set{keys.Users}) {
				require.NoError(t, err)
				sheets = sheets || ref.Codec == chainpb.Ref_SHEETS
			}
		}
		require.Equal(t, format == chain.Version, sheets)
	}
	extend(chain.RowsVersion)
	old.Store(false)
	c.Crash(0)
	c.Restart(0)
	extend(chain.RowsVersion)
	_, err := c.db.FinishUpgrade(t.Context())
	require.NoError(t, err)
	extend(chain.Version)
	c.requireRestores(moments...)
}
