package load

import (
	"context"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// The timeline is a few keys in a range that is quiet between bursts. In a busy range, other calls would
// keep timestamps up, and so hide a scan or a vote that is too low.

// raceScans has writers and scanners meet on the timeline, while its lease may move.
func (c *client) raceScans(ctx context.Context) {
	play := [...]func(*client, context.Context){
		(*client).writeAndScan, (*client).writeAndScan, (*client).scanAndWrite, (*client).readAndWriteElsewhere,
	}[c.IntN(4)]
	c.Before(Moment{Step: HotKey, Key: c.key(timeline())})
	c.together(3+c.IntN(4), func(caller *client) {
		for range 1 + caller.IntN(3) {
			sleep(ctx, caller.upTo(4*time.Millisecond))
			ctx, cancel := caller.call(ctx)
			switch n := caller.IntN(24); {
			case n == 0:
				_ = caller.db.MoveLease(ctx, []byte(caller.key(timeline()))) // A refusal changes nothing.
			case n < 8:
				caller.writeAndScan(ctx)
			default:
				play(caller, ctx)
			}
			cancel()
		}
	})
}

// writeAndScan commits to the timeline, often as a part of a transaction that is anchored elsewhere. As soon as that is
// acknowledged, and so before the part is resolved, it scans through any handle.
func (c *client) writeAndScan(ctx context.Context) {
	op := c.recorder.Begin(history.Txn, "timeline-write")
	if !c.oneIn(3) {
		op.Writes = []history.Write{c.putOrDelete(op, 0, c.key(registers()))}
	}
	for i, key := range c.distinct(2, func() string { return c.key(timeline()) }) {
		op.Writes = append(op.Writes, c.putOrDelete(op, 1+i, key))
	}
	c.commit(ctx, op)
	db, s := c.DBs[c.IntN(len(c.DBs))], c.timelineScan()
	if c.oneIn(2) {
		op := c.recorder.Begin(history.Txn, "timeline-scan")
		op.Fresh = true
		c.end(op, 0, s.note(op, db.Scan(ctx, spanOf(s.Span), s.options()...)))
		return
	}
	// A transaction is told the scan's timestamp, below which nothing may then commit.
	c.transact("timeline-view", func(fn func(*waybill.Tx) error) (waybill.Timestamp, error) { return db.View(ctx, fn) },
		func(r run) error { return r.scanSpan(s) })
}

// scanAndWrite spoils its own first runs, so that a later one locks what it scans. Some die with those locks.
func (c *client) scanAndWrite(ctx context.Context) {
	ctx, die := context.WithCancel(ctx)
	defer die()
	runs, spoiled := 0, c.IntN(3)
	c.transact("timeline-update", func(fn func(*waybill.Tx) error) (waybill.Timestamp, error) { return c.db.Update(ctx, fn) }, func(r run) error {
		runs++
		if runs > 2 {
			r.op.Name = "timeline-locked"
		}
		if err := r.scanSpan(r.timelineScan()); err != nil {
			return err
		}
		if runs <= spoiled {
			r.putKey(ctx, "timeline-spoil", r.key(timeline()))
		} else if r.oneIn(16) {
			die()
		}
		r.op.Writes = []history.Write{r.putOrDelete(r.op, 0, r.key([...]area{timeline(), registers()}[r.IntN(2)]))}
		return nil
	})
}

// readAndWriteElsewhere leaves the timeline a part that only reads. The write that follows must land above its commit.
func (c *client) readAndWriteElsewhere(ctx context.Context) {
	key := c.key(timeline())
	c.update(ctx, "timeline-read", func(r run) error {
		if _, err := r.get(key, false); err != nil {
			return err
		}
		r.op.Writes = []history.Write{r.putOrDelete(r.op, 0, r.key(registers()))}
		r.Before(Moment{Step: Prepare, Key: key})
		return nil
	})
	c.putKey(ctx, "timeline-put", key)
}

func (c *client) timelineScan() scanning {
	s := c.someScan(timeline())
	s.Span = history.Span{From: c.keys.of(timeline(), 0), To: c.keys.of(timeline(), timeline().size)}
	return s
}

func (r run) scanSpan(s scanning) error {
	err := s.note(r.op, r.tx.Scan(spanOf(s.Span), s.options()...))
	r.op.ReadAt = uint64(r.tx.ReadTimestamp())
	return err
}
