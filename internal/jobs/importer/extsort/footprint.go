package extsort

import (
	"github.com/tallowmere/waybill/internal/storage/footprint"
)

// Footprint returns how much of a store's disk the rows take at least, if no two have one key. It counts those that are stored.
func (p *RunSet) Footprint(stored func(*Row) bool) (uint64, error) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	var (
		runs    []*run
		frames  []frame
		weights []uint64
		total   uint64
		shares  []float64
	)
	for _, r := range p.runs {
		for _, f := range r.frames {
			runs, frames, weights, total = append(runs, r), append(frames, f), append(weights, uint64(f.weight)), total+uint64(f.weight)
		}
	}
	for _, i := range footprint.Picks(weights) {
		share, err := runs[i].measure(frames[i], stored)
		if err != nil {
			return 0, err
		}
		shares = append(shares, share)
	}
	return footprint.AtLeast(total, shares), nil
}

func (r *run) measure(f frame, stored func(*Row) bool) (share float64, _ error) {
	rows, err := r.open()
	if err != nil {
		return 0, err
	}
	defer rows.file.Close()
	rows.unread = []frame{f}
	var meter footprint.Meter
	for {
		row, err := rows.next()
		if row == nil || err != nil {
			return meter.Share(uint64(f.weight)), err
		}
		if stored(row) {
			meter.Add(row.Key, row.Value)
		}
	}
}
