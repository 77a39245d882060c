package chains

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
)

const (
	// importEvery and importLinks space the imports, and keep each undecided across some links.
	importEvery, importLinks = 25, 3
	// txnsPerLink gives each link many times that differ.
	txnsPerLink = 16
)

// commit is writes that were acknowledged at one timestamp. Each value follows from its row and the
// commit's serial number. A negative row stands for the deletion of its complement.
type commit struct {
	at     waybill.Timestamp
	serial uint64
	rows   []int32
}

// history writes to a cluster, and keeps its own record.
type history struct {
	Options
	db     *waybill.DB
	random *rand.Rand
	// space is how many keys there are. Some have no row at first.
	space      int
	serial     uint64
	start, end waybill.Timestamp

	mu      sync.Mutex
	commits []commit
}

func newHistory(db *waybill.DB, o Options) *history {
	return &history{Options: o, db: db, random: rand.New(rand.NewPCG(o.Seed, 0)), space: o.Rows + o.Rows/10}
}

// pick returns the next commit, of up to n distinct rows in [from, to).
func (h *history) pick(n, from, to int) commit {
	rows := make([]int32, n)
	for i := range rows {
		rows[i] = int32(from + h.random.IntN(to-from))
	}
	slices.Sort(rows)
	h.serial++
	return commit{serial: h.serial, rows: slices.Compact(rows)}
}

func (h *history) record(c commit, at waybill.Timestamp, err error) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	c.at = at
	h.commits = append(h.commits, c)
	return err
}

func (h *history) ingest(ctx context.Context, c commit, hold bool) (waybill.ImportResult, error) {
	return h.db.ImportRows(ctx, func(yield func(waybill.Row, error) bool) {
		for _, row := range c.rows {
			if !yield(waybill.Row{Key: key("", row), Value: value(row, c.serial)}, nil) {
				return
			}
		}
	}, waybill.ImportOptions{Hold: hold, OnExisting: waybill.ReplaceExisting})
}

// build makes the chain. Imports land among the live rows of a sixth of the keys, and every other aborts.
func (h *history) build(ctx context.Context, url string) error {
	h.serial++
	load := commit{serial: h.serial}
	for row := range h.Rows {
		load.rows = append(load.rows, int32(row*h.space/h.Rows))
	}
	loaded, err := h.ingest(ctx, load, false)
	if err := h.record(load, loaded.Timestamp, err); err != nil {
		return err
	}
	full, err := h.db.Backup(ctx, url, waybill.BackupOptions{})
	var (
		held       commit
		job        waybill.ImportResult
		link       = full
		increments uint64
	)
	for n := 1; n < h.Links && err == nil; n++ {
		switch {
		case n%importEvery == importLinks:
			from := h.random.IntN(h.space - h.space/6)
			held = h.pick(h.Rows/20, from, from+h.space/6)
			job, err = h.ingest(ctx, held, true)
		case n%importEvery != 2*importLinks:
		case n/importEvery%2 == 1:
			err = h.db.AbortImport(ctx, job.Job)
		default:
			at, failure := h.db.CommitImport(ctx, job.Job)
			err = h.record(held, at, failure)
		}
		if err = cmp.Or(err, h.write(ctx)); err == nil {
			link, err = h.db.Backup(ctx, url, waybill.BackupOptions{})
			increments += link.Bytes
		}
	}
	slices.SortFunc(h.commits, func(a, b commit) int { return cmp.Compare(a.at, b.at) })
	h.start, h.end = loaded.Timestamp, link.End
	fmt.Printf("%d links: a full backup of %d MB, and %d MB of increments\n", link.Link+1, full.Bytes/1e6, increments/1e6)
	return err
}

// write overwrites and deletes one link's share of rows. Its transactions take separate stretches of the keys.
func (h *history) write(ctx context.Context) error {
	var group errgroup.Group
	for part := range txnsPerLink {
		c := h.pick(int(h.Churn*float64(h.Rows))/h.Links/txnsPerLink+1, part*h.space/txnsPerLink, (part+1)*h.space/txnsPerLink)
		txn := waybill.NewTxn()
		for i, row := range c.rows {
			if h.random.IntN(10) == 0 {
				txn, c.rows[i] = txn.Delete(key("", row)), ^row
			} else {
				txn = txn.Put(key("", row), value(row, c.serial))
			}
		}
		group.Go(func() error {
			result, err := h.db.Exec(ctx, txn)
			return h.record(c, result.Timestamp, err)
		})
	}
	return group.Wait()
}

// randomTimes returns times of which a third are those of commits, and a third just precede one.
func (h *history) randomTimes(n int) []waybill.Timestamp {
	times := make([]waybill.Timestamp, n)
	for i := range times {
		if times[i] = h.commits[h.random.IntN(len(h.commits))].at - waybill.Timestamp(i%3); i%3 == 2 {
			times[i] = h.start + waybill.Timestamp(h.random.Uint64N(uint64(h.end-h.start)))
		}
	}
	return times
}

// state yields the rows that were live at a time, in key order.
func (h *history) state(at waybill.Timestamp, prefix string, yield func(key, value []byte)) {
	serials := make([]uint64, h.space)
	for _, c := range h.commits {
		if c.at > at {
			break
		}
		for _, row := range c.rows {
			if row < 0 {
				serials[^row] = 0
			} else {
				serials[row] = c.serial
			}
		}
	}
	for row, serial := range serials {
		if serial != 0 {
			yield(key(prefix, int32(row)), value(int32(row), serial))
		}
	}
}

func (h *history) fingerprint(at waybill.Timestamp, prefix string) waybill.Fingerprint {
	var sum fingerprint.Sum
	h.state(at, prefix, sum.Add)
	return waybill.Fingerprint{Rows: sum.Rows, Sum: sum.String()}
}

// check restores each time into a prefix of its own, and compares it with the record.
func (h *history) check(ctx context.Context, db *waybill.DB, url string, times []waybill.Timestamp) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(3)
	for i, at := range times {
		group.Go(func() error {
			prefix := fmt.Sprintf("%03d/", i)
			got, err := db.Restore(ctx, url, waybill.RestoreOptions{AsOf: at, IntoPrefix: []byte(prefix), DryRun: h.DryRun})
			if err != nil {
				return err
			}
			if want := h.fingerprint(at, prefix); got.Fingerprint != want {
				return fmt.Errorf("the restore to %d gave %v, not %v", at, got.Fingerprint, want)
			}
			if h.DryRun {
				return nil
			}
			return h.compareRows(ctx, db, at, prefix)
		})
	}
	return group.Wait()
}

func (h *history) compareRows(ctx context.Context, db *waybill.DB, at waybill.Timestamp, prefix string) error {
	var want []waybill.Row
	h.state(at, prefix, func(key, value []byte) { want = append(want, waybill.Row{Key: key, Value: value}) })
	for row, err := range db.Scan(ctx, waybill.Prefix(prefix)) {
		if err != nil {
			return err
		}
		if len(want) == 0 || !bytes.Equal(row.Key, want[0].Key) || !bytes.Equal(row.Value, want[0].Value) {
			return fmt.Errorf("the restore to %d is wrong at the key %q", at, row.Key)
		}
		want = want[1:]
	}
	if len(want) > 0 {
		return fmt.Errorf("the restore to %d lacks the key %q", at, want[0].Key)
	}
	return nil
}
