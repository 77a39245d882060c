package load

import (
	"context"
	"fmt"
	"sync"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// yardRows is how many keys a yard has. A yard is the span of one purge, replacement or import of unchanged keys.
const yardRows = 8

// changeInBulk fills a yard at two times, and then changes it in bulk while it is still being written.
func (c *client) changeInBulk(ctx context.Context) {
	ctx, cancel := c.job(ctx)
	defer cancel()
	fill := c.recorder.Begin(history.Txn, "yard-fill")
	yard := c.yardOf(fill)
	first := c.writeYard(ctx, fill, c.yardWrites(fill, yard, yardRows))
	if first == 0 {
		return
	}
	later := c.recorder.Begin(history.Txn, "yard-fill")
	since := max(first, c.writeYard(ctx, later, c.yardWrites(later, yard, 2)))
	if c.oneIn(3) {
		since = first
	}
	var meanwhile sync.WaitGroup
	defer meanwhile.Wait()
	other := c.another()
	meanwhile.Go(func() { other.disturbYard(ctx, yard) })
	if c.oneIn(2) {
		c.purgeYard(ctx, yard, since+1)
	} else {
		c.importYard(ctx, yard, since)
	}
}

// yardOf returns the yard that an Op is the first to write.
func (c *client) yardOf(fill *history.Op) history.Span {
	return prefix(fmt.Sprintf("%syard/%07d/", c.keys.data().From, fill.ID))
}

// yardWrites puts or deletes n of a yard's keys.
func (c *client) yardWrites(op *history.Op, yard history.Span, n int) (writes []history.Write) {
	for _, i := range c.Perm(yardRows)[:n] {
		w := history.Write{Verb: history.Delete, Key: fmt.Sprint(yard.From, i)}
		if !c.oneIn(5) {
			w.Verb, w.Value = history.Put, value(op, i)
		}
		writes = append(writes, w)
	}
	return writes
}

func (c *client) writeYard(ctx context.Context, op *history.Op, writes []history.Write) waybill.Timestamp {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	op.Writes = writes
	return c.commit(ctx, op)
}

func (c *client) disturbYard(ctx context.Context, yard history.Span) {
	for pause := c.JobPause / 20; pause <= c.JobPause && sleep(ctx, c.upTo(pause)); pause *= 20 {
		if c.oneIn(8) {
			splitting, cancel := context.WithTimeout(ctx, c.Timeout)
			_ = c.db.Split(splitting, fmt.Append(nil, yard.From, yardRows/2)) // The change must be right either way.
			cancel()
		}
		op := c.recorder.Begin(history.Txn, "yard-write")
		c.writeYard(ctx, op, c.yardWrites(op, yard, 1))
	}
}

// purgeYard always holds its purge, which leaves no row that could show its outcome.
func (c *client) purgeYard(ctx context.Context, yard history.Span, before waybill.Timestamp) {
	op := c.recorder.Begin(history.Import, "purge")
	op.Clears, op.Before = &yard, uint64(before)
	c.Before(Moment{Step: Decision, Key: yard.From})
	result, err := c.db.Purge(ctx, spanOf(yard), waybill.PurgeOptions{Before: before, Hold: true})
	c.endImport(ctx, op, waybill.ImportOptions{Hold: true}, result, err)
}

func (c *client) importYard(ctx context.Context, yard history.Span, since waybill.Timestamp) {
	op := c.recorder.Begin(history.Import, "import-unchanged")
	options := waybill.ImportOptions{Hold: !c.oneIn(3), OnExisting: waybill.ReplaceExisting}
	op.OnExisting = history.ReplaceExisting
	if c.oneIn(2) {
		op.Name, op.Clears, options.ReplaceSpan = "replace", &yard, new(spanOf(yard))
	}
	if op.Clears == nil || c.oneIn(3) {
		op.UnchangedSince, options.UnchangedSince = uint64(since), since
	}
	sentinel := history.Write{Verb: history.Put, Key: yard.From + "witness", Value: value(op, yardRows)}
	op.Writes = append([]history.Write{sentinel}, c.yardWrites(op, yard, 3)...)
	c.runImport(ctx, op, options)
}
