package kv

import (
	"context"
	"sync"

	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// fingerprintWidth is how many ranges a fingerprint scans at once.
const fingerprintWidth = 16

// Fingerprint checksums a span's rows as of at, or at present if that is zero. It hashes what
// ordinary scans return, so it stands for what a reader would see.
func (db *DB) Fingerprint(ctx context.Context, s span.Span, at hlc.Timestamp) (total fingerprint.Sum, err error) {
	var mu sync.Mutex
	present := at == 0 || hasPresentTime(ctx)
	add := func(ctx context.Context, piece span.Span, at hlc.Timestamp, long bool) error {
		var sum fingerprint.Sum
		for row, err := range db.Scan(ctx, piece, ScanOptions{At: at, OfPresent: present, Long: long}) {
			if err != nil {
				return err
			}
			sum.Add(keys.Bare(row.Key), row.Value)
		}
		mu.Lock()
		defer mu.Unlock()
		total.Merge(sum)
		return nil
	}
	_, err = db.router.InOneRun(ctx, func(ctx context.Context) error {
		total = fingerprint.Sum{}
		return db.eachRange(ctx, s, at, fingerprintWidth, add)
	})
	if err != nil {
		return fingerprint.Sum{}, err
	}
	return total, nil
}
