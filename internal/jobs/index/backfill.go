package index

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/indexing"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	// A backfill sorts so many entries at a time, so that each range gets its share in few commits.
	sortedAtOnce = 32 << 10
	// A commit of entries holds up the range's others, so it is kept to about a millisecond's work.
	entriesPerCommit = 512
	commitsAtOnce    = 8
	// entryCost is what an entry counts towards the rate of bulk work, beside its key.
	entryCost = 64
	saveEvery = time.Second
)

// backfill gives entries to the rows that were written before their ranges had the mark.
//
// Such a row stays as it is until a write that brings its own entry. So any snapshot after the marks will do for any part of the
// prefix, and no history needs to be held. An entry that comes after its row has changed is only stale.
type backfill struct {
	*Service
	job   *job.Handle
	index *wire.Index
	// sourceWhole is that of the index's record.
	sourceWhole hlc.Timestamp
	saved       *wire.IndexCheckpoint
}

// fill goes on from the checkpoint, to the end of the prefix.
func (f *backfill) fill(ctx context.Context) error {
	rest := span.Span{Start: f.saved.Key, End: f.index.Rows().End}
	if rest.Empty() {
		return nil
	}
	at, err := f.snapshot(ctx)
	if err != nil {
		return err
	}
	var entries [][]byte
	var passed []byte
	var read hlc.Timestamp
	saver := job.NewSaver(saveEvery)
	f.job.Report("filling", f.saved.Rows, 0, "rows")
	for page, err := range f.DB.Pages(ctx, rest, kv.ScanOptions{At: at, Long: true}) {
		if err != nil {
			return err
		}
		size := 0
		for _, row := range page.Rows {
			entry, err := indexing.Append(nil, f.index, row.Key, row.Value)
			if err != nil {
				return err
			}
			if passed, size = row.Key, size+len(row.Key)+len(row.Value); entry != nil {
				entries = append(entries, entry)
			}
		}
		const readDiscount = 8
		f.Throttle.Pay(ctx, size/readDiscount)
		if read = page.At; len(entries) >= sortedAtOnce {
			if err := f.flush(ctx, entries, span.Next(passed), read); err != nil {
				return err
			}
			entries = nil
			saver.IfDue(func() error { return f.save(ctx) })
		}
	}
	if err := f.flush(ctx, entries, rest.End, read); err != nil {
		return err
	}
	return f.save(ctx)
}

// flush stores the entries of the rows below a key, which were read at a time.
func (f *backfill) flush(ctx context.Context, entries [][]byte, below []byte, read hlc.Timestamp) error {
	if err := f.put(ctx, entries); err != nil {
		return err
	}
	f.saved.Key, f.saved.Rows, f.saved.Read = bytes.Clone(below), f.saved.Rows+uint64(len(entries)), max(f.saved.Read, read)
	f.job.Report("filling", f.saved.Rows, 0, "rows")
	return nil
}

// put fails with ABORTED once the index has been dropped.
func (f *backfill) put(ctx context.Context, entries [][]byte) error {
	if _, err := f.stored(ctx, f.index); err != nil {
		return err
	}
	slices.SortFunc(entries, bytes.Compare)
	written, err := f.writeAll(ctx, slices.CompactFunc(entries, bytes.Equal), func(tx *kv.Tx, entry []byte) error { return tx.Put(entry, nil) })
	f.saved.Written = max(f.saved.Written, written)
	return err
}

func (f *backfill) save(ctx context.Context) error {
	packed, err := f.saved.MarshalVT()
	if err != nil {
		return err
	}
	return f.job.Save(ctx, packed)
}

// writeAll puts or deletes sorted entries at the pace of bulk work, each commit in one range. It returns the last commit's timestamp.
func (s *Service) writeAll(ctx context.Context, entries [][]byte, write func(*kv.Tx, []byte) error) (last hlc.Timestamp, _ error) {
	var mu sync.Mutex
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(commitsAtOnce)
	for len(entries) > 0 {
		route, err := s.DB.Router().Locate(ctx, entries[0], false)
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		inRange, _ := slices.BinarySearchFunc(entries, route.Range.End, bytes.Compare)
		some := entries[:max(min(inRange, entriesPerCommit), 1)]
		entries = entries[len(some):]
		s.Throttle.Pay(ctx, len(some)*(entryCost+len(some[0])))
		group.Go(func() error {
			at, err := s.DB.Update(ctx, func(tx *kv.Tx) error {
				for _, entry := range some {
					if err := write(tx, entry); err != nil {
						return err
					}
				}
				return nil
			})
			mu.Lock()
			defer mu.Unlock()
			last = max(last, at)
			return err
		})
	}
	err := group.Wait()
	return last, err
}

// purge deletes the entries of an index that has been dropped.
func (s *Service) purge(ctx context.Context, entries span.Span) error {
	for page, err := range s.DB.Pages(ctx, entries, kv.ScanOptions{Long: true, KeysOnly: true}) {
		if err == nil {
			_, err = s.writeAll(ctx, keysOf(page.Rows), (*kv.Tx).Delete)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func keysOf(rows []*wire.Row) [][]byte {
	keys := make([][]byte, len(rows))
	for i, row := range rows {
		keys[i] = row.Key
	}
	return keys
}
