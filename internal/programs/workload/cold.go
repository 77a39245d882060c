package workload

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	// Each table leaves the page cache once in coldPeriod.
	coldPeriod = 250 * time.Millisecond
	// One that is written meanwhile first stays for newFor, as it would on a node with any memory.
	newFor = 10 * time.Second
	// The merges that follow a load are over once no table has been written for settledAfter. The run waits up to settlePatience.
	settledAfter, settlePatience = 2 * time.Second, 2 * time.Minute
)

// withColdTables returns a Config.Timed that also keeps the tables under dir out of the page cache. timed may be nil.
func withColdTables(ctx context.Context, dir string, timed func() func(Figures)) func() func(Figures) {
	return func() func(Figures) {
		awaitMerges(ctx, dir)
		began := time.Now()
		dropTables(dir, began)
		stop := background(ctx, func(ctx context.Context) {
			pace.Every(ctx, coldPeriod, func() { dropTables(dir, began) })
		})
		ended := func(Figures) {}
		if timed != nil {
			ended = timed()
		}
		return func(f Figures) {
			ended(f)
			stop()
		}
	}
}

// awaitMerges lets the nodes finish what the load has left them, which would otherwise begin by reading whole stores from the disk.
func awaitMerges(ctx context.Context, dir string) {
	ctx, cancel := context.WithTimeout(ctx, settlePatience)
	defer cancel()
	for busy := true; busy && pace.Sleep(ctx, coldPeriod); {
		busy = false
		eachTable(dir, func(_ string, written time.Time) { busy = busy || time.Since(written) < settledAfter })
	}
}

func dropTables(dir string, began time.Time) {
	eachTable(dir, func(path string, written time.Time) {
		if written.Before(began) || time.Since(written) > newFor {
			dropFromPageCache(path)
		}
	})
}

// eachTable passes over what it cannot open, since nodes remove their tables at any time.
func eachTable(dir string, visit func(path string, written time.Time)) {
	_ = filepath.WalkDir(dir, func(path string, file fs.DirEntry, _ error) error {
		if filepath.Ext(path) != ".table" {
			return nil
		}
		if info, err := file.Info(); err == nil {
			visit(path, info.ModTime())
		}
		return nil
	})
}
