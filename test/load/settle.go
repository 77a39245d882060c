package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

const (
	// finalTimes is how many moments of the past are read again at the end.
	finalTimes = 6
	// finalLists bounds the lists whose versions are read at the end. Their values show them anyway.
	finalLists = 64
)

// doubt is an Op to ask about later.
type doubt struct {
	op  *history.Op
	ask func(*client, context.Context, *history.Op) error
	// last says to wait until all jobs have ended.
	last bool
}

// doubt hands an Op over, to be asked about during the run or after it. Leaving some to the end makes
// the cluster clear up after them by itself.
func (c *client) doubt(op *history.Op, ask func(*client, context.Context, *history.Op) error) {
	c.keep(doubt{op, ask, op.Kind == history.Txn && c.oneIn(4)})
}

// doubtJob hands over a job whose ID may be unknown. It has committed if sentinel has rows in the end.
func (c *client) doubtJob(op *history.Op, sentinel history.Span) {
	c.keep(doubt{op: op, last: true, ask: func(c *client, ctx context.Context, op *history.Op) error {
		reply := replyOf(0, waybill.ErrAborted)
		for row, err := range c.db.Scan(ctx, spanOf(sentinel), waybill.Limit(1)) {
			if err != nil {
				return err
			}
			reply = replyOf(row.Timestamp, nil)
		}
		c.learn(op, reply)
		return nil
	}})
}

func (l *Load) keep(d doubt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.doubts = append(l.doubts, d)
}

// settleOne asks about the newest doubt that need not wait, an import's first since it may hold a span.
func (c *client) settleOne(ctx context.Context) {
	c.mu.Lock()
	best := -1
	for i, d := range c.doubts {
		if !d.last && (best < 0 || d.op.Kind == history.Import || c.doubts[best].op.Kind != history.Import) {
			best = i
		}
	}
	if best < 0 {
		c.mu.Unlock()
		return
	}
	d := c.doubts[best]
	c.doubts = slices.Delete(c.doubts, best, best+1)
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	if d.ask(c, ctx, d.op) != nil {
		c.keep(d)
	}
}

// Settle completes the record once all faults have healed. It learns every outcome, reads all that is
// and was, and restores it. It fails if the cluster cannot do all that before ctx ends.
func (l *Load) Settle(ctx context.Context) error {
	c := l.client(0)
	for _, step := range []struct {
		name string
		do   func(context.Context) error
	}{
		{"end the schedule", c.removeSchedule},
		{"settle outcomes", func(ctx context.Context) error { return c.settleAll(ctx, false) }},
		{"finish jobs", c.finishJobs},
		{"settle outcomes", func(ctx context.Context) error { return c.settleAll(ctx, true) }},
		{"read the last changes", c.finishFeed},
		{"write to every range", c.writeEverywhere},
		{"back up and restore", c.finalBackup},
		{"read everything", c.finalReads},
	} {
		if err := step.do(ctx); err != nil {
			return fmt.Errorf("no progress after healing: %s: %w", step.name, err)
		}
	}
	return nil
}

// persist repeats a call until it succeeds or ctx ends. It returns the last error that was not due to that.
func (l *Load) persist(ctx context.Context, call func(context.Context) error) (failure error) {
	for {
		try, cancel := context.WithTimeout(ctx, 10*l.Timeout)
		err := call(try)
		cancel()
		if err == nil {
			return nil
		}
		if failure == nil || ctx.Err() == nil {
			failure = err
		}
		if !sleep(ctx, 200*time.Millisecond) {
			return failure
		}
	}
}

func (c *client) settleAll(ctx context.Context, last bool) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, d := range c.doubts {
		if d.last == last {
			group.Go(func() error {
				if err := c.persist(ctx, func(ctx context.Context) error { return d.ask(c, ctx, d.op) }); err != nil {
					return fmt.Errorf("%v, with the ID %q: %w", d.op, d.op.TxnID, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// finishJobs waits for all jobs, and aborts the imports that are held with nobody left to decide them.
func (c *client) finishJobs(ctx context.Context) error {
	return c.persist(ctx, func(ctx context.Context) error {
		jobs, err := c.db.Jobs(ctx)
		for _, job := range jobs {
			if job.State == waybill.JobHeld {
				c.abortStrays(ctx, job.ID)
			}
			if job.State == waybill.JobHeld || job.State == waybill.JobRunning {
				err = errors.Join(err, fmt.Errorf("job %v has not ended: %+v", job.ID, job))
			}
		}
		return err
	})
}

// writeEverywhere deletes a key that nothing else uses at the start of each range.
func (c *client) writeEverywhere(ctx context.Context) error {
	return c.persist(ctx, func(ctx context.Context) error {
		for r, err := range c.db.Ranges(ctx, spanOf(c.keys.all())) {
			if err != nil {
				return err
			}
			if _, err := c.db.Delete(ctx, []byte(max(string(r.Span.From), c.Prefix)+"\x00unused")); err != nil {
				return fmt.Errorf("range %d: %w", r.ID, err)
			}
		}
		return nil
	})
}

func (c *client) finalBackup(ctx context.Context) error {
	if c.BackupURL == "" {
		return nil
	}
	err := c.persist(ctx, func(ctx context.Context) error { return c.addLink(ctx, false) })
	for i := 0; i < finalTimes && err == nil; i++ {
		at, use := c.coveredTime(), c.restore
		if i == 0 {
			at = uint64(c.links[len(c.links)-1].End)
		} else if i > 1 && c.OpenArchive != nil {
			use = c.readArchive
		}
		// No fault is left, so these get one try.
		err = use(ctx, c.keys.data(), at)
	}
	if err == nil && c.OpenArchive != nil {
		err = c.verifyBackup(ctx)
	}
	if err != nil {
		return err
	}
	return c.persist(ctx, func(ctx context.Context) error {
		_, err := c.db.ReleaseBackup(ctx, c.BackupURL)
		return err
	})
}

// verifyBackup checks that no interrupted backup, compaction or expiry has left damage.
func (c *client) verifyBackup(ctx context.Context) error {
	archive, err := c.OpenArchive(ctx, c.BackupURL)
	if err == nil {
		_, err = archive.Verify(ctx)
	}
	if err != nil {
		return err
	}
	return errors.Join(c.checkKept(archive), c.listImports(archive))
}

func (c *client) scanAll(ctx context.Context, s history.Span, at uint64) error {
	op := c.recorder.Begin(history.Txn, "scan-all")
	op.Asked, op.ReadAt, op.Fresh, op.NeedsClocks = &s, at, at == 0, true
	err := scanning{Span: s}.note(op, c.past(at).Scan(ctx, spanOf(s)))
	c.end(op, 0, err)
	return err
}

func (c *client) finalReads(ctx context.Context) error {
	times := []uint64{0}
	for range finalTimes {
		times = append(times, c.someTime())
	}
	for _, at := range times {
		if err := c.persist(ctx, func(ctx context.Context) error {
			err := c.scanAll(ctx, c.keys.all(), at)
			if c.History != 0 && at != 0 && errors.Is(err, waybill.ErrNotCovered) {
				return nil
			}
			return err
		}); err != nil {
			return err
		}
	}
	for _, key := range c.written() {
		if err := c.persist(ctx, func(ctx context.Context) error { return c.versions(ctx, key) }); err != nil {
			return err
		}
	}
	return nil
}

// written returns the keys that anything tried to write, save most lists.
func (c *client) written() []string {
	keys, lists := map[string]bool{}, 0
	for _, op := range c.recorder.Record().Ops {
		for _, w := range op.Writes {
			if w.Verb == history.Append && !keys[w.Key] {
				lists++
				if lists > finalLists {
					continue
				}
			}
			keys[w.Key] = true
		}
	}
	return slices.Sorted(maps.Keys(keys))
}

func (c *client) versions(ctx context.Context, key string) error {
	op := c.recorder.Begin(history.Versions, "versions")
	read := history.Read{Span: history.Key(key)}
	for row, err := range c.db.History(ctx, []byte(key)) {
		if err != nil {
			c.end(op, 0, err)
			return err
		}
		read.Rows = append(read.Rows, versionOf(row))
	}
	// No write is under way, so the present includes every commit.
	op.ReadAt, op.Reads = ^uint64(0), []history.Read{read}
	c.end(op, 0, nil)
	return nil
}
