package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

const (
	chainLinks = 170
	// Each link rewrites one row in this many, so that together they outweigh the full backup.
	linkShare = 140
)

func (b *bench) chain(ctx context.Context) error {
	w, err := b.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer w.Close()
	if _, err := b.importCSV(ctx, w, "import", bulkPrefix, false); err != nil {
		return err
	}
	chainURL := w.Cluster.BackupURL()
	fullURL := strings.Replace(chainURL, "?", "-full?", 1)
	if err := b.fullBackup(ctx, w, "first-full-backup", chainURL); err != nil {
		return err
	}
	if err := b.extend(ctx, w, "empty-incremental", chainURL, 1, 0); err != nil {
		return err
	}
	if err := b.extend(ctx, w, "incremental", chainURL, chainLinks-2, b.rows/linkShare); err != nil {
		return err
	}
	if err := b.fullBackup(ctx, w, "last-full-backup", fullURL); err != nil {
		return err
	}
	if err := b.restore(ctx, w, "restore-170-links", chainURL); err != nil {
		return err
	}
	return b.restore(ctx, w, "restore-last-full", fullURL)
}

// extend adds links that each hold new values for random rows, and reports what one costs.
func (b *bench) extend(ctx context.Context, w *system.Waybill, measure, url string, links, changed int) error {
	random := rand.New(rand.NewPCG(b.seed, 1))
	var took loadgen.Latencies
	var bytes uint64
	for range links {
		rows := make([]ledger.Row, changed)
		for i := range rows {
			rows[i] = ledger.Row{Key: bulkKey(bulkPrefix, random.IntN(b.rows)), Value: bulkValue(random, valueBytes)}
		}
		// Sorted batches touch few ranges each.
		slices.SortFunc(rows, func(a, b ledger.Row) int { return slices.Compare(a.Key, b.Key) })
		if err := loadRows(ctx, w.Store(), rows); err != nil {
			return err
		}
		started := time.Now()
		link, err := w.DB.Backup(ctx, url, waybill.BackupOptions{})
		if err != nil {
			return err
		}
		took, bytes = append(took, time.Since(started)), bytes+link.Bytes
	}
	report("waybill", measure+"-p50", ms(took.Percentile(50)), "ms")
	report("waybill", measure+"-size", float64(bytes)/float64(links)/1e6, "MB")
	return nil
}
