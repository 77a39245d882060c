package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

const (
	hotHandles = 16
	// hotDepots is how many ranges a header's index row moves among.
	hotDepots = 6
	// crossOneIn says how many of a hot header's commits are hand-overs.
	crossOneIn = 5
	hotRate    = 3000
	hotReads   = 3000
	// sharedHeaders is how many keys the transactions that lock several choose from.
	sharedHeaders = 6
	hotPatience   = 15 * time.Second
)

// hotRows is a few headers, each in a range of its own, that all handles share. A header holds a count of its
// commits and a depot, under which it has an index row in another range.
type hotRows struct {
	dbs    []*waybill.DB
	prefix string
	// commits counts the updates of headers, and runs the runs of their functions.
	commits, runs atomic.Int64
}

// reader is Tx.Get or Tx.GetForUpdate.
type reader func(*waybill.Tx, []byte) ([]byte, error)

func (b *bench) withHotRows(ctx context.Context, measure func(*hotRows) error) error {
	open := func(ctx context.Context) (*waybill.DB, error) { return waybill.Open(ctx, b.endpoints) }
	if len(b.endpoints) == 0 {
		w, err := b.StartWaybill(ctx, false)
		if err != nil {
			return err
		}
		defer w.Close()
		open = w.Cluster.Open
	}
	h := &hotRows{prefix: fmt.Sprintf("hot/%08x/", rand.Uint32())}
	for range hotHandles {
		db, err := open(ctx)
		if err != nil {
			return err
		}
		defer db.Close()
		h.dbs = append(h.dbs, db)
	}
	if err := h.load(ctx); err != nil {
		return err
	}
	if err := measure(h); err != nil {
		return err
	}
	return h.audit(ctx)
}

func (h *hotRows) header(n int) []byte { return fmt.Appendf(nil, "%sheader/%d", h.prefix, n) }

func (h *hotRows) index(depot, n int) []byte {
	return fmt.Appendf(nil, "%sdepot/%d/%d", h.prefix, depot, n)
}

func headerValue(count, depot int) []byte { return fmt.Appendf(nil, "%d%0255d", depot, count) }

func parseHeader(value []byte) (count, depot int, err error) {
	if len(value) < 2 {
		return 0, 0, fmt.Errorf("the header %q is cut short", value)
	}
	count, err = strconv.Atoi(string(value[1:]))
	return count, int(value[0] - '0'), err
}

func (h *hotRows) load(ctx context.Context) error {
	var bounds [][]byte
	rows := waybill.NewTxn()
	for depot := range hotDepots {
		bounds = append(bounds, h.index(depot, 0))
	}
	for n := range sharedHeaders {
		bounds = append(bounds, h.header(n))
		rows.Put(h.header(n), headerValue(0, 0)).Put(h.index(0, n), nil)
	}
	if err := h.dbs[0].Split(ctx, bounds...); err != nil {
		return err
	}
	for _, key := range bounds {
		for range rand.N(3) { // The ranges of a split all start on one node.
			_ = h.dbs[0].MoveLease(ctx, key)
		}
	}
	_, err := h.dbs[0].Exec(ctx, rows)
	return err
}

// audit checks that the headers count every commit, and that each has one index row, under its depot.
func (h *hotRows) audit(ctx context.Context) error {
	total := 0
	for n := range sharedHeaders {
		value, err := h.dbs[0].Get(ctx, h.header(n))
		count, depot, wrong := parseHeader(value)
		if err = errors.Join(err, wrong); err != nil {
			return err
		}
		for d := range hotDepots {
			if _, err := h.dbs[0].Get(ctx, h.index(d, n)); (err == nil) != (d == depot) {
				return errors.Join(fmt.Errorf("header %d names depot %d, which its index under depot %d contradicts", n, depot, d), err)
			}
		}
		total += count
	}
	if int64(total) != h.commits.Load() {
		return fmt.Errorf("the headers count %d after %d commits", total, h.commits.Load())
	}
	return nil
}

// advance reads the headers in the order given, and counts a commit in each. If moves is set they change
// depots too. The writes come in random order.
func (h *hotRows) advance(ctx context.Context, db *waybill.DB, read reader, moves bool, headers ...int) error {
	ctx, cancel := context.WithTimeout(ctx, hotPatience)
	defer cancel()
	_, err := db.Update(ctx, func(tx *waybill.Tx) (err error) {
		h.runs.Add(1)
		var writes []func() error
		for _, n := range headers {
			value, err := read(tx, h.header(n))
			if err != nil {
				return err
			}
			count, from, err := parseHeader(value)
			if err != nil {
				return err
			}
			to := from
			if moves {
				to = (from + 1 + rand.N(hotDepots-1)) % hotDepots
				writes = append(writes, func() error { return tx.Delete(h.index(from, n)) }, func() error { return tx.Put(h.index(to, n), nil) })
			}
			writes = append(writes, func() error { return tx.Put(h.header(n), headerValue(count+1, to)) })
		}
		for _, i := range rand.Perm(len(writes)) {
			err = errors.Join(err, writes[i]())
		}
		return err
	})
	if err == nil {
		h.commits.Add(int64(len(headers)))
	}
	return err
}

// post is a transaction of the main job on the first header.
func (h *hotRows) post(ctx context.Context, db *waybill.DB) error {
	return h.advance(ctx, db, (*waybill.Tx).GetForUpdate, rand.N(crossOneIn) == 0, 0)
}

// openLoop makes calls at random times, at a mean rate, each through any handle. Their latencies count from
// when they fell due.
func (h *hotRows) openLoop(ctx context.Context, rate float64, duration time.Duration, call func(context.Context, *waybill.DB) error) (loadgen.Latencies, error) {
	var (
		mu     sync.Mutex
		took   loadgen.Latencies
		failed error
	)
	loadgen.OpenLoop(ctx, time.Now(), duration, rate, func(due time.Time) {
		err := call(ctx, h.dbs[rand.N(len(h.dbs))])
		mu.Lock()
		defer mu.Unlock()
		took, failed = append(took, time.Since(due)), cmp.Or(failed, err)
	})
	return took, failed
}

// closedLoop has callers repeat a call, and reports their rate, the slowest call, and the runs that each took.
func (h *hotRows) closedLoop(ctx context.Context, name string, callers int, duration time.Duration, call func(context.Context, *waybill.DB) error) error {
	var group errgroup.Group
	var calls, inTime atomic.Int64
	slowest, runs, began := make(loadgen.Latencies, callers), h.runs.Load(), time.Now()
	for i := range callers {
		group.Go(func() (err error) {
			for err == nil && time.Since(began) < duration {
				called := time.Now()
				err = call(ctx, h.dbs[i%len(h.dbs)])
				slowest[i] = max(slowest[i], time.Since(called))
				calls.Add(1)
				if time.Since(began) < duration {
					inTime.Add(1)
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%s, %d callers: %w", name, callers, err)
	}
	fmt.Printf("%-14s %5d callers %7.0f commits/s %5.1f runs each, slowest %5.0f ms\n", name, callers,
		float64(inTime.Load())/duration.Seconds(), float64(h.runs.Load()-runs)/float64(calls.Load()), ms(slowest.Percentile(100)))
	return nil
}

// hotHeader sends one header the main job's transactions at each of --rates, while others read it.
func (b *bench) hotHeader(ctx context.Context, h *hotRows) error {
	if _, err := h.openLoop(ctx, 200, time.Second, h.post); err != nil {
		return err
	}
	rates := b.rates
	if len(rates) == 0 {
		rates = []float64{hotRate}
	}
	for _, rate := range rates {
		var group errgroup.Group
		var commits, reads loadgen.Latencies
		group.Go(func() (err error) { commits, err = h.openLoop(ctx, rate, b.duration, h.post); return err })
		group.Go(func() (err error) {
			reads, err = h.openLoop(ctx, hotReads, b.duration, func(ctx context.Context, db *waybill.DB) error {
				_, err := db.Get(ctx, h.header(0))
				return err
			})
			return err
		})
		if err := group.Wait(); err != nil {
			return fmt.Errorf("%.0f commits/s: %w", rate, err)
		}
		fmt.Printf("one header %7.0f commits/s: p50 %.1f, p99 %.1f ms; reads p50 %.1f, p99 %.1f ms\n", rate,
			ms(commits.Percentile(50)), ms(commits.Percentile(99)), ms(reads.Percentile(50)), ms(reads.Percentile(99)))
	}
	return nil
}

// contended has ever more callers update one row with plain reads, and pairs of a few rows in any order.
func (b *bench) contended(ctx context.Context) error {
	pair := func(h *hotRows, read reader) func(context.Context, *waybill.DB) error {
		return func(ctx context.Context, db *waybill.DB) error {
			return h.advance(ctx, db, read, false, rand.Perm(sharedHeaders)[:2]...)
		}
	}
	return b.withHotRows(ctx, func(h *hotRows) error {
		for _, kind := range []struct {
			name    string
			callers []int
			call    func(context.Context, *waybill.DB) error
		}{
			{"one-row", []int{1, 8, 64, 256, 1024}, func(ctx context.Context, db *waybill.DB) error {
				return h.advance(ctx, db, (*waybill.Tx).Get, true, 0)
			}},
			{"one-row-locked", []int{16, 1024}, h.post},
			{"and-a-read", []int{16, 1024}, func(ctx context.Context, db *waybill.DB) error {
				return h.advance(ctx, db, func(tx *waybill.Tx, key []byte) ([]byte, error) {
					value, err := tx.GetForUpdate(key)
					_, other := tx.Get(h.header(1))
					return value, errors.Join(err, other)
				}, false, 0)
			}},
			{"pairs", []int{8, 1024}, pair(h, (*waybill.Tx).Get)},
			{"pairs-locked", []int{8, 1024}, pair(h, (*waybill.Tx).GetForUpdate)},
		} {
			for _, callers := range kind.callers {
				if err := h.closedLoop(ctx, kind.name, callers, b.duration, kind.call); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
