package load

import (
	"context"
	"fmt"
	"sync"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
	"github.com/tallowmere/waybill/test/history"
)

// undoInBulk takes some keys of its own back to an earlier state, by a job.
func (c *client) undoInBulk(ctx context.Context) {
	ctx, cancel := c.job(ctx)
	defer cancel()
	if c.BackupURL == "" || c.oneIn(3) {
		c.revertAs(source.Force(ctx), history.Import, "revert-import")
	} else {
		c.restoreYard(ctx)
	}
}

// spoiledYard fills a yard and spoils it, and returns a time in between, or zero. Only going back to that time brings the sentinel back.
func (c *client) spoiledYard(ctx context.Context) (yard history.Span, sentinel string, asOf waybill.Timestamp) {
	fill := c.recorder.Begin(history.Txn, "yard-fill")
	yard = c.yardOf(fill)
	sentinel = yard.From + "sentinel"
	asOf = c.writeYard(ctx, fill, append(c.yardWrites(fill, yard, yardRows-2), history.Write{Verb: history.Put, Key: sentinel, Value: value(fill, yardRows)}))
	if asOf == 0 {
		return yard, sentinel, 0
	}
	spoil := c.recorder.Begin(history.Txn, "yard-fill")
	if c.writeYard(ctx, spoil, append(c.yardWrites(spoil, yard, yardRows/2), history.Write{Verb: history.Delete, Key: sentinel})) == 0 {
		return yard, sentinel, 0
	}
	return yard, sentinel, asOf
}

// restoreYard restores a spoiled yard in place while it is still being written.
func (c *client) restoreYard(ctx context.Context) {
	yard, sentinel, asOf := c.spoiledYard(ctx)
	if asOf == 0 {
		return
	}
	if err := c.addLink(ctx, false); err != nil {
		return
	}
	var meanwhile sync.WaitGroup
	defer meanwhile.Wait()
	other := c.another()
	meanwhile.Go(func() { other.disturbYard(ctx, yard) })

	op := c.recorder.Begin(history.Restore, "restore-in-place")
	op.Source, op.Clears = &history.Source{Span: yard, AsOf: uint64(asOf)}, &yard
	c.Before(Moment{Step: Restore, Key: yard.From})
	job, err := c.db.StartRestore(ctx, c.BackupURL, waybill.RestoreOptions{AsOf: asOf, Span: new(spanOf(yard)), ReplaceSpan: true})
	_ = c.endRestore(ctx, op, job, err, yard, history.Key(sentinel)) // the record has the error
}

func (c *client) revert(ctx context.Context) { c.revertAs(ctx, history.Txn, "revert") }

// revertAs fills some keys of its own, changes them, and undoes the change.
func (c *client) revertAs(ctx context.Context, kind history.Kind, name string) {
	fill := c.recorder.Begin(history.Txn, "revert-fill")
	p := fmt.Sprintf("%sundo/%07d/", c.keys.data().From, fill.ID)
	put := func(op *history.Op, key string, n int) history.Write {
		return history.Write{Verb: history.Put, Key: p + key, Value: value(op, n)}
	}
	fill.Writes = []history.Write{put(fill, "changed", 0), put(fill, "deleted", 1), put(fill, "kept", 2)}
	before := c.commit(ctx, fill)
	if before == 0 {
		return
	}
	spoil := c.recorder.Begin(history.Txn, "revert-spoil")
	spoil.Writes = []history.Write{put(spoil, "changed", 0), {Verb: history.Delete, Key: p + "deleted"}, put(spoil, "added", 1)}
	if c.commit(ctx, spoil) == 0 {
		return
	}
	op := c.recorder.Begin(kind, name)
	if kind == history.Import {
		op.OnExisting = history.ReplaceExisting
		c.Before(Moment{Step: Decision, Key: p})
	}
	writes := []history.Write{put(fill, "changed", 0), put(fill, "deleted", 1), {Verb: history.Delete, Key: p + "added"}}
	reverted, err := c.db.Revert(ctx, waybill.Prefix(p), before, waybill.RevertUnproven) // All nodes may stop meanwhile.
	c.end(op, reverted.Timestamp, err)
	// Its values were committed before, so only a revert that applied may list them.
	if err == nil {
		op.Writes = writes
	} else if op.Outcome == history.Unknown {
		c.keep(doubt{op: op, last: true, ask: func(c *client, ctx context.Context, op *history.Op) error {
			rows, err := c.db.GetMany(ctx, [][]byte{[]byte(p + "deleted")})
			if err == nil && !rows[0].Deleted {
				op.Writes = writes
				c.learn(op, replyOf(rows[0].Timestamp, nil))
			}
			return err
		}})
	}
}
