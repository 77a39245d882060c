package ingest

import (
	"bytes"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	// An import is spread over wantedRanges, or over rangesPerStore for each store, if the limits allow.
	wantedRanges   = 32
	rangesPerStore = 4
	// splitLevelsAtOnce bounds the splits under way to two to this power.
	splitLevelsAtOnce = 4
)

// Sample says that about Bytes of rows will land from Key up to the next sample's key.
type Sample struct {
	Key   []byte
	Bytes uint64
}

// Presplit splits the ranges that would receive much data, so that they ingest it in parallel and
// stay small. A range is born on its parent's stores, so it then scatters the new ones that are empty.
// The samples are in key order.
func (p *Protocol) Presplit(ctx context.Context, samples []Sample) error {
	return p.PresplitPart(ctx, samples, 0)
}

// PresplitPart is Presplit for a part of a job, which has so many bytes still to bring.
func (p *Protocol) PresplitPart(ctx context.Context, samples []Sample, toCome uint64) error {
	var total uint64
	for _, s := range samples {
		total += s.Bytes
	}
	share := min(max(total/uint64(max(wantedRanges, rangesPerStore*len(p.router.Stores()))), p.limits.MinSplitBytes), p.limits.MaxSplitBytes)
	if total <= share {
		return nil
	}
	var ends, points, empty [][]byte
	sampled := span.Span{Start: samples[0].Key, End: span.Next(samples[len(samples)-1].Key)}
	for r, err := range p.router.Ranges(ctx, sampled) {
		if err != nil {
			return err
		}
		ends = append(ends, r.Range.End)
	}
	// Many ranges share the work already, so only those with well over their part are cut.
	if len(ends) >= wantedRanges/2 {
		share = min(max(share, 2*total/uint64(len(ends))), p.limits.MaxSplitBytes)
	}
	for _, end := range ends {
		n, _ := slices.BinarySearchFunc(samples, end, func(s Sample, end []byte) int { return bytes.Compare(s.Key, end) })
		cuts := slices.CompactFunc(splitPoints(samples[:n], share), bytes.Equal)
		starts, err := p.emptyPieces(ctx, cuts, end)
		if err != nil {
			return err
		}
		points, empty, samples = append(points, cuts...), append(empty, starts...), samples[n:]
	}
	if err := p.split(ctx, points, splitLevelsAtOnce); err != nil {
		return err
	}
	if p.Scatter != nil {
		p.Scatter(ctx, empty, max(total, toCome))
	}
	return nil
}

// emptyPieces returns the cuts of a range whose pieces lie below its first row after the first cut.
func (p *Protocol) emptyPieces(ctx context.Context, cuts [][]byte, end []byte) ([][]byte, error) {
	if len(cuts) == 0 {
		return nil, nil
	}
	resp, err := p.router.Do(ctx, &wire.Request{Key: cuts[0], End: end, Scan: &wire.Scan{Limit: 1, Survey: true}})
	if err != nil {
		return nil, err
	}
	stop := resp.Resume
	if len(resp.Rows) > 0 {
		stop = resp.Rows[0].Key
	}
	if len(stop) == 0 {
		return cuts, nil
	}
	n, _ := slices.BinarySearchFunc(cuts, span.Next(stop), bytes.Compare)
	return cuts[:max(n-1, 0)], nil
}

// splitPoints cuts one range's samples into pieces of about share bytes.
func splitPoints(samples []Sample, share uint64) (points [][]byte) {
	var filled uint64
	for _, s := range samples {
		if filled > 0 && filled+s.Bytes/2 >= share {
			points, filled = append(points, s.Key), 0
		}
		filled += s.Bytes
	}
	return points
}

// split starts from the middle, since a range takes one split at a time but its halves are independent.
func (p *Protocol) split(ctx context.Context, points [][]byte, levels int) error {
	if len(points) == 0 {
		return nil
	}
	middle := len(points) / 2
	if err := p.router.Split(ctx, points[middle], false); err != nil {
		return err
	}
	group, ctx := panics.WithContext(ctx)
	if levels <= 0 {
		group.SetLimit(1)
	}
	group.Go(func() error { return p.split(ctx, points[:middle], levels-1) })
	group.Go(func() error { return p.split(ctx, points[middle+1:], levels-1) })
	return group.Wait()
}
