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
)

// withColdTables returns a Config.Timed that also keeps the tables under dir out of the page cache. timed may be nil.
func withColdTables(ctx context.Context, dir string, timed func() func(Figures)) func() func(Figures) {
	return func() func(Figures) {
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

// dropTables passes over what it cannot open, since nodes remove their tables at any time.
func dropTables(dir string, began time.Time) {
	_ = filepath.WalkDir(dir, func(path string, file fs.DirEntry, _ error) error {
		if filepath.Ext(path) != ".table" {
			return nil
		}
		if info, err := file.Info(); err == nil && (info.ModTime().Before(began) || time.Since(info.ModTime()) > newFor) {
			dropFromPageCache(path)
		}
		return nil
	})
}
