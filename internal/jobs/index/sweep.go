package index

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/indexing"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

const (
	// staleBatches bounds what lookups have reported and is yet to be swept. More is dropped, and met again.
	staleBatches = 256
	// A lookup's own transaction would conflict with the sweep of what it met, so that waits.
	sweepEvery = time.Second
	// A node looks at a page of its entries in each sampleEvery, and goes on while one in worthSweeping is stale.
	sampleEvery, pageEntries, worthSweeping = 5 * time.Second, 256, 8
	// rowsAtOnce bounds the values that a sweep has in memory.
	rowsAtOnce = 32
)

var probeSwept = probe.New("index_entry_swept")

type staleEntries struct {
	index   *wire.Index
	entries [][]byte
}

// Stale implements kv.Indexes.
func (s *Service) Stale(x *wire.Index, entries [][]byte) {
	select {
	case s.stale <- staleEntries{x, entries}:
	default:
	}
}

// SweepReported deletes the stale entries that the node's lookups have met, until ctx ends. So few lookups pay for the same one.
func (s *Service) SweepReported(ctx context.Context) {
	for {
		var reports []staleEntries
		select {
		case first := <-s.stale:
			reports = append(reports, first)
		case <-ctx.Done():
			return
		}
		for len(s.stale) > 0 && len(reports) < staleBatches {
			reports = append(reports, <-s.stale)
		}
		pace.Sleep(ctx, sweepEvery)
		seen := map[string]bool{}
		for _, report := range reports {
			entries := slices.DeleteFunc(report.entries, func(entry []byte) (again bool) {
				again, seen[string(entry)] = seen[string(entry)], true
				return again
			})
			if _, err := s.sweep(ctx, report.index, entries); err != nil {
				break
			}
		}
	}
}

// SweepHeld deletes stale entries that no lookup meets, until ctx ends. It moves through the node's ranges of entries at
// a crawl, and at the pace of bulk work where many are stale. So its work follows change, and it keeps nothing that a restart could lose.
func (s *Service) SweepHeld(ctx context.Context) {
	places := map[uint64][]byte{}
	for turn := 0; pace.Sleep(ctx, sampleEvery); turn++ {
		states := slices.DeleteFunc(s.Held(), func(state *command.State) bool { return !holdsEntries(state) })
		if len(states) == 0 || s.Serving() != nil {
			continue
		}
		d := states[turn%len(states)].Range
		rest := d.Span()
		if rest.Contains(places[d.Id]) {
			rest.Start = places[d.Id]
		}
		for worthwhile := true; worthwhile && !rest.Empty(); {
			rest.Start, worthwhile = s.sweepPage(ctx, rest)
		}
		places[d.Id] = rest.Start
	}
}

// sweepPage sweeps the first entries of a span, and returns where the rest begins. After a failure it passes over them.
func (s *Service) sweepPage(ctx context.Context, rest span.Span) (next []byte, worthwhile bool) {
	limited, cancel := context.WithTimeout(ctx, keepTimeout)
	defer cancel()
	var entries [][]byte
	for row, err := range s.DB.Scan(limited, rest, kv.ScanOptions{Limit: pageEntries, KeysOnly: true}) {
		if err != nil {
			return rest.Start, false
		}
		entries = append(entries, row.Key)
	}
	if len(entries) == 0 {
		return rest.End, false
	}
	prefix, id, _ := keys.CutIndex(entries[0])
	x := &wire.Index{Prefix: prefix, Id: id}
	own := x.Entries()
	switch n := len(entries); {
	case !own.Contains(entries[n-1]):
		entries, next = slices.DeleteFunc(entries, func(entry []byte) bool { return !own.Contains(entry) }), own.End
	case n < pageEntries:
		next = rest.End
	default:
		next = span.Next(entries[n-1])
	}
	t, err := s.readTable(limited)
	swept := 0
	switch record := t.byID(id); {
	case err != nil:
	case record == nil:
		if _, err = s.end(limited, x); err == nil {
			_, err = s.writeAll(limited, entries, (*kv.Tx).Delete)
		}
		swept = len(entries)
	case record.WholeFrom == 0:
		next = own.End
	default:
		swept, err = s.sweep(ctx, record.Index, entries)
	}
	return next, err == nil && swept*worthSweeping >= len(entries)
}

// sweep deletes those of some entries that their rows do not have. It reads those rows again in the transaction that deletes,
// so a put that brings an entry back either makes that fail, or comes after it (N3). It returns how many were stale.
func (s *Service) sweep(ctx context.Context, x *wire.Index, entries [][]byte) (found int, _ error) {
	for some := range slices.Chunk(entries, rowsAtOnce) {
		s.Throttle.Pay(ctx, len(some)*entryCost)
		limited, cancel := context.WithTimeout(ctx, keepTimeout)
		stale, err := staleAmong(x, some, func(rows [][]byte) ([]*wire.Row, error) { return s.DB.GetMany(limited, rows, 0) })
		if found += len(stale); err == nil && len(stale) > 0 {
			s.deleteIfStale(limited, x, stale)
		}
		cancel()
		if err != nil {
			return found, err
		}
	}
	return found, nil
}

// deleteIfStale makes one try, since a second would lock users' rows.
func (s *Service) deleteIfStale(ctx context.Context, x *wire.Index, entries [][]byte) {
	tx := s.DB.Begin(ctx)
	defer tx.Rollback()
	stale, err := staleAmong(x, entries, tx.GetMany)
	for _, entry := range stale {
		_ = tx.Delete(entry) // The commit fails with any error.
	}
	if err == nil && len(stale) > 0 {
		if _, err := tx.Commit(); err == nil {
			probeSwept.Hit()
		}
	}
}

func staleAmong(x *wire.Index, entries [][]byte, get func([][]byte) ([]*wire.Row, error)) (stale [][]byte, _ error) {
	wanted := make([][]byte, len(entries))
	for i, entry := range entries {
		wanted[i] = indexing.RowOf(entry)
	}
	rows, err := get(wanted)
	if err != nil {
		return nil, err
	}
	for i, row := range rows {
		if !indexing.Has(x, row, entries[i]) {
			stale = append(stale, entries[i])
		}
	}
	return stale, nil
}
