package load

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// importRows runs one import among the live rows of the bulk area, and commits it, aborts it, or both.
func (c *client) importRows(ctx context.Context) {
	ctx, cancel := c.job(ctx)
	defer cancel()
	op := c.recorder.Begin(history.Import, "import")
	c.runImport(ctx, op, c.planImport(op))
}

// runImport imports an Op's writes, of which the first is a sentinel.
func (c *client) runImport(ctx context.Context, op *history.Op, options waybill.ImportOptions) {
	c.Before(Moment{Step: Decision, Key: op.Writes[0].Key})
	result, err := c.db.ImportRows(ctx, func(yield func(waybill.Row, error) bool) {
		for _, w := range op.Writes {
			if !yield(waybill.Row{Key: []byte(w.Key), Value: []byte(w.Value), Deleted: w.Verb == history.Delete}, nil) {
				return
			}
		}
	}, options)
	c.endImport(ctx, op, options, result, err)
}

// endImport records what an import's call returned, and decides one that is held.
func (c *client) endImport(ctx context.Context, op *history.Op, options waybill.ImportOptions, result waybill.ImportResult, err error) {
	switch {
	case !options.Hold:
		c.end(op, result.Timestamp, err)
		if err == nil {
			op.TxnID, op.Written = result.Job.String(), new(int(result.Rows+result.Deleted))
		} else if op.Outcome == history.Unknown {
			c.doubtJob(op, history.Key(op.Writes[0].Key))
		}
	case err != nil:
		// Nobody will commit it, so its rows must never appear, whatever the error.
		c.end(op, 0, err)
		op.Outcome = history.Failed
		c.abortStrays(ctx, result.Job)
	default:
		op.TxnID = result.Job.String()
		sleep(ctx, c.upTo(2*c.JobPause))
		c.decide(ctx, op, result.Job)
	}
}

// planImport picks the rows. The first is a sentinel: nothing else writes its key, so it tells what
// became of the import.
func (c *client) planImport(op *history.Op) waybill.ImportOptions {
	options := waybill.ImportOptions{Hold: !c.oneIn(3), Repeatable: c.oneIn(2)}
	first, size := c.number(bulk()), 1+c.IntN(bulk().size/2)
	switch c.IntN(3) {
	case 0:
		op.OnExisting, options.OnExisting = history.SkipExisting, waybill.SkipExisting
	case 1:
		op.OnExisting, options.OnExisting = history.ReplaceExisting, waybill.ReplaceExisting
	default:
		op.OnExisting, options.OnExisting = history.FailExisting, waybill.FailExisting
		size = 1 + c.IntN(2) // or it would nearly always fail
	}
	keys := []string{fmt.Sprintf("%s/import-%d", c.keys.of(bulk(), first), op.ID)}
	for n := first; n < min(first+size, bulk().size); n += 1 + c.IntN(2) {
		keys = append(keys, c.keys.of(bulk(), n))
	}
	for i, key := range keys {
		op.Writes = append(op.Writes, history.Write{Verb: history.Put, Key: key, Value: value(op, i)})
	}
	for n := first + size; n < min(first+size+op.ID%4, bulk().size); n++ {
		op.Writes = append(op.Writes, history.Write{Verb: history.Delete, Key: c.keys.of(bulk(), n)})
	}
	return options
}

// decide ends a held import. Its rows must not appear before this.
func (c *client) decide(ctx context.Context, op *history.Op, job waybill.JobID) {
	op.Call = c.recorder.Time()
	if len(op.Writes) == 0 {
		c.Before(Moment{Step: Decision, Key: op.Clears.From})
	} else {
		c.Before(Moment{Step: Decision, Key: op.Writes[c.IntN(len(op.Writes))].Key})
	}
	if c.oneIn(3) {
		op.Name += "-abort"
		err := c.db.AbortImport(ctx, job)
		c.end(op, 0, errors.Join(err, waybill.ErrAborted))
		op.Outcome, op.Undone = history.Failed, err == nil
		c.doubt(op, (*client).askImport)
		return
	}
	name := op.Name
	op.Name = name + "-commit"
	var race sync.WaitGroup
	aborted := false
	if c.oneIn(3) {
		op.Name = name + "-race"
		delay := c.upTo(c.JobPause / 50)
		race.Go(func() { aborted = sleep(ctx, delay) && c.db.AbortImport(ctx, job) == nil })
	}
	at, err := c.db.CommitImport(ctx, job)
	c.end(op, at, err)
	race.Wait()
	if aborted {
		c.learn(op, replyOf(0, waybill.ErrAborted))
	}
	c.doubt(op, (*client).askImport)
}

// askImport aborts a held import unless it has committed, and so learns its one outcome.
func (c *client) askImport(ctx context.Context, op *history.Op) error {
	job, err := waybill.ParseJobID(op.TxnID)
	if err != nil {
		return err
	}
	switch err = c.db.AbortImport(ctx, job); {
	case err == nil:
		c.learn(op, replyOf(0, waybill.ErrAborted))
	case errors.Is(err, waybill.ErrRefused):
		var at waybill.Timestamp
		if at, err = c.db.CommitImport(ctx, job); err == nil {
			c.learn(op, replyOf(at, nil))
		}
	}
	return err
}

// abortStrays frees the span of an import that its caller has given up. Settle finds any that it misses.
func (c *client) abortStrays(ctx context.Context, job waybill.JobID) {
	if job != 0 {
		_ = c.db.AbortImport(ctx, job)
	}
}
