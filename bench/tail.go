package main

import (
	"context"
	"fmt"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// tail sends the ledger mix to 1,500 ranges while one kind of bulk work runs back to back.
func (b *bench) tail(ctx context.Context) error {
	w, l, err := b.startLoaded(ctx, false, ledger.Config{Mix: mix("ledger"), Ranges: machineRanges})
	if err != nil {
		return err
	}
	defer w.Close()
	l.Run(ctx, b.rate(), b.duration/2) // lets the compactions that follow the loading end
	for _, work := range []call{
		{"alone", func() error { return pace.Wait(ctx, time.Second) }},
		{"in-backups", func() error {
			return errorOf(w.DB.Backup(ctx, w.Cluster.BackupURL(), waybill.BackupOptions{Full: true}))
		}},
		{"in-imports", func() error { return importAndAbort(ctx, w.DB, l) }},
	} {
		traffic := l.Start(ctx, b.rate())
		for started := time.Now(); err == nil && time.Since(started) < b.duration; {
			err = work.do()
		}
		tally := traffic.Stop().Calm
		if err != nil {
			return fmt.Errorf("%s: %w", work.name, err)
		}
		reportTails(work.name, tally)
	}
	return audit(ctx, l)
}

func importAndAbort(ctx context.Context, db *waybill.DB, l *ledger.Ledger) error {
	held, err := db.ImportRows(ctx, func(yield func(waybill.Row, error) bool) {
		for key, value := range l.AbortedImport() {
			if !yield(waybill.Row{Key: key, Value: value}, nil) {
				return
			}
		}
	}, waybill.ImportOptions{Hold: true, OnExisting: waybill.ReplaceExisting})
	if err != nil {
		return err
	}
	return db.AbortImport(ctx, held.Job)
}
