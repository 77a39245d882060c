package console

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	// No node claims a range while its lease moves, so the nodes are asked again, so often and after such a pause.
	furtherLooks = 3
	movePause    = 50 * time.Millisecond
)

func unheld(r *wire.RangeLoad) bool { return r.Holder == 0 }

// leases is Config.Leases, but leaves keys without a holder only if they had none at several looks.
func (c *Console) leases(ctx context.Context, within span.Span) (ranges []*wire.RangeLoad, silent []uint32) {
	began := time.Now()
	ranges, silent = c.cfg.Leases(ctx, within)
	for range furtherLooks {
		if !slices.ContainsFunc(ranges, unheld) || time.Since(began) > pagePatience || !pace.Sleep(ctx, movePause) {
			break
		}
		later, _ := c.cfg.Leases(ctx, within)
		ranges = filled(ranges, later)
	}
	return ranges, silent
}

// filled replaces each run of keys that has no holder with what a later look found there, if that has the same bounds.
func filled(ranges, later []*wire.RangeLoad) (all []*wire.RangeLoad) {
	for _, r := range ranges {
		if !unheld(r) {
			all = append(all, r)
			continue
		}
		first, starts := slices.BinarySearchFunc(later, r.Start, func(l *wire.RangeLoad, key []byte) int { return bytes.Compare(l.Start, key) })
		last, ends := slices.BinarySearchFunc(later, r.End, func(l *wire.RangeLoad, key []byte) int { return bytes.Compare(l.End, key) })
		if starts && ends {
			all = append(all, later[first:last+1]...)
		} else {
			all = append(all, r)
		}
	}
	return all
}
