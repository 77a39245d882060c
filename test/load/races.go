package load

import (
	"context"
	"sync"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
	"github.com/tallowmere/waybill/test/history"
)

// abortUnheld aborts an import that would commit by itself, under the first ID that it was seen with. Its input is slow, so
// that faults make it be sent again. The abort comes at any point, at the latest when the import has returned.
func (c *client) abortUnheld(ctx context.Context) {
	ctx, cancel := c.job(ctx)
	defer cancel()
	op := c.recorder.Begin(history.Import, "import-unheld-race")
	row := history.Write{Verb: history.Put, Key: c.yardOf(op).From + "witness", Value: value(op, 0)}
	op.OnExisting, op.Writes = history.ReplaceExisting, []history.Write{row}
	slowness, delay := c.upTo(2*c.JobPause), c.upTo(4*c.JobPause)
	running, returned := context.WithCancel(ctx)
	var (
		first   sync.Once
		race    sync.WaitGroup
		aborted bool
	)
	watch := func(job waybill.Job) {
		first.Do(func() {
			race.Go(func() {
				sleep(running, delay)
				aborted = c.db.AbortImport(ctx, job.ID) == nil
			})
		})
	}
	c.Before(Moment{Step: Decision, Key: row.Key})
	result, err := c.db.ImportRows(ctx, func(yield func(waybill.Row, error) bool) {
		sleep(ctx, slowness)
		yield(waybill.Row{Key: []byte(row.Key), Value: []byte(row.Value)}, nil)
	}, waybill.ImportOptions{OnExisting: waybill.ReplaceExisting, Repeatable: true, Watch: watch})
	returned()
	race.Wait()
	c.end(op, result.Timestamp, err)
	if aborted {
		c.learn(op, replyOf(0, waybill.ErrAborted))
	} else if op.Outcome == history.Unknown {
		c.doubtJob(op, history.Key(row.Key))
	}
}

// revertUnderWrites reverts a yard, as a transaction or as a job, while transactions of two keys each go on in it.
func (c *client) revertUnderWrites(ctx context.Context) {
	ctx, cancel := c.job(ctx)
	defer cancel()
	yard, sentinel, asOf := c.spoiledYard(ctx)
	if asOf == 0 {
		return
	}
	var meanwhile sync.WaitGroup
	defer meanwhile.Wait()
	running, returned := context.WithCancel(ctx)
	defer returned()
	other := c.another()
	meanwhile.Go(func() {
		for i := 0; i < 2*yardRows && sleep(running, other.upTo(c.Pause)); i++ {
			op := c.recorder.Begin(history.Txn, "yard-transfer")
			other.writeYard(ctx, op, other.yardWrites(op, yard, 2))
		}
	})
	op, as := c.recorder.Begin(history.Import, "revert-under-writes"), ctx
	op.Clears, op.RevertsTo = &yard, uint64(asOf)
	if c.oneIn(2) {
		as = source.Force(ctx)
		c.Before(Moment{Step: Decision, Key: yard.From})
	}
	reverted, err := c.db.Revert(as, spanOf(yard), asOf, waybill.RevertUnproven) // All nodes may stop meanwhile.
	c.end(op, reverted.Timestamp, err)
	if err == nil {
		op.Written = new(reverted.Puts + reverted.Deletes)
	} else if op.Outcome == history.Unknown {
		c.doubtJob(op, history.Key(sentinel))
	}
}
