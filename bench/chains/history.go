package chains

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
)

// importEvery and importLinks space the imports, and keep each undecided across some links.
const importEvery, importLinks = 25, 3

// commit is a batch and when it was acknowledged.
type commit struct {
	Batch batch
	At    waybill.Timestamp
}

// history writes a ledger to a cluster, and keeps its own record.
type history struct {
	Ledger ledger
	// Commits are in order of time. The ledger was loaded by Start, and End is that of the last link.
	Commits    []commit
	Start, End waybill.Timestamp

	mu sync.Mutex
}

func newHistory(o Options) *history {
	return &history{Ledger: ledger{Seed: o.Seed, Shipments: o.Rows / firstRows, Links: o.Links, Churn: o.Churn, Values: o.Values}}
}

func (h *history) record(at waybill.Timestamp, batches ...batch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, b := range batches {
		h.Commits = append(h.Commits, commit{b, at})
	}
}

// inParallel calls do with the numbers below n, so many at a time.
func inParallel(ctx context.Context, n, atOnce int, do func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range n {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}

func batchesOf(kind batchKind, link, from, to int) (batches []batch) {
	for part := from; part < to; part++ {
		batches = append(batches, batch{kind, link, part})
	}
	return batches
}

func (h *history) ingest(ctx context.Context, db *waybill.DB, batches []batch, hold bool) (waybill.ImportResult, error) {
	return db.ImportRows(ctx, func(yield func(waybill.Row, error) bool) {
		var row waybill.Row
		for _, b := range batches {
			for _, w := range h.Ledger.writes(b) {
				row.Key, row.Value = appendKey(row.Key[:0], w.shipment, w.slot), h.Ledger.appendValue(row.Value[:0], w.shipment, w.slot, b.version())
				if !yield(row, nil) {
					return
				}
			}
		}
	}, waybill.ImportOptions{Hold: hold, OnExisting: waybill.ReplaceExisting})
}

// load writes the shipments' first rows.
func (h *history) load(ctx context.Context, db *waybill.DB) error {
	batches := batchesOf(load, 0, 0, h.Ledger.parts())
	loaded, err := h.ingest(ctx, db, batches, false)
	h.record(loaded.Timestamp, batches...)
	h.Start = loaded.Timestamp
	return err
}

// extend adds all links after the full backup. Imports land among the live rows of a sixth of the shipments, and
// every other aborts.
func (h *history) extend(ctx context.Context, db *waybill.DB, url string) (err error) {
	var (
		held       []batch
		job        waybill.ImportResult
		increments uint64
		parts      = h.Ledger.parts()
		random     = rand.New(rand.NewPCG(h.Ledger.Seed, 0))
	)
	for n := 1; n < h.Ledger.Links; n++ {
		switch {
		case n%importEvery == importLinks:
			from := random.IntN(parts - parts/6)
			held = batchesOf(bulk, n, from, from+parts/6)
			job, err = h.ingest(ctx, db, held, true)
		case n%importEvery != 2*importLinks:
		case n/importEvery%2 == 1:
			err = db.AbortImport(ctx, job.Job)
		default:
			var at waybill.Timestamp
			at, err = db.CommitImport(ctx, job.Job)
			h.record(at, held...)
		}
		if err := cmp.Or(err, h.post(ctx, db, n)); err != nil {
			return err
		}
		link, err := db.Backup(ctx, url, waybill.BackupOptions{})
		if err != nil {
			return err
		}
		h.End, increments = link.End, increments+link.Bytes
	}
	slices.SortFunc(h.Commits, func(a, b commit) int { return cmp.Compare(a.At, b.At) })
	fmt.Printf("%d incrementals: %d MB\n", h.Ledger.Links-1, increments/1e6)
	return nil
}

// post writes one link's traffic, with a transaction for each part.
func (h *history) post(ctx context.Context, db *waybill.DB, link int) error {
	return inParallel(ctx, h.Ledger.parts(), max(minParts, runtime.GOMAXPROCS(0)), func(ctx context.Context, part int) error {
		b, txn := batch{traffic, link, part}, waybill.NewTxn()
		for _, w := range h.Ledger.writes(b) {
			if key := appendKey(nil, w.shipment, w.slot); w.deleted {
				txn = txn.Delete(key)
			} else {
				txn = txn.Put(key, h.Ledger.appendValue(make([]byte, 0, 256), w.shipment, w.slot, b.version()))
			}
		}
		result, err := db.Exec(ctx, txn)
		h.record(result.Timestamp, b)
		return err
	})
}

// randomTimes returns times of which a third are those of commits, and a third just precede one.
func (h *history) randomTimes(n int, seed uint64) []waybill.Timestamp {
	times, random := make([]waybill.Timestamp, n), rand.New(rand.NewPCG(seed, 1))
	for i := range times {
		times[i] = h.Commits[random.IntN(len(h.Commits))].At - waybill.Timestamp(i%3)
		if i%3 == 2 {
			times[i] = h.Start + waybill.Timestamp(random.Uint64N(uint64(h.End-h.Start)))
		}
	}
	return times
}
