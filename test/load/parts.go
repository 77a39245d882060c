package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// Parts has calls whose transactions have a part on the timeline, for a test that sets its own faults around them. They
// need a slow way from one anchor to that part, and nothing else on the timeline, which random faults seldom give.
type Parts struct{ *client }

// Parts puts the timeline's lease on one node, and those of two ranges for anchors on others.
func (l *Load) Parts(ctx context.Context, part, firstAnchor, secondAnchor int) (Parts, error) {
	p := Parts{l.client(int(l.recorder.Time()))}
	return p, errors.Join(
		p.db.TransferLease(ctx, []byte(p.keys.of(timeline(), 0)), part),
		p.db.TransferLease(ctx, []byte(p.anchor(0)), firstAnchor),
		p.db.TransferLease(ctx, []byte(p.anchor(1)), secondAnchor),
	)
}

func (p Parts) anchor(n int) string { return p.keys.of(registers(), n*(registers().size-1)) }

// write commits to the n-th anchor, and to a key of the timeline that goes with it.
func (p Parts) write(ctx context.Context, n int) {
	op := p.recorder.Begin(history.Txn, "part-write")
	for i, key := range []string{p.anchor(n), p.keys.of(timeline(), n)} {
		op.Writes = append(op.Writes, history.Write{Verb: history.Put, Key: key, Value: value(op, i)})
	}
	p.commit(ctx, op)
}

// ScanBetween scans after a commit at the first anchor, while one at the second prepares.
func (p Parts) ScanBetween(ctx context.Context) {
	p.write(ctx, 0)
	var second sync.WaitGroup
	defer second.Wait()
	other := Parts{p.another()}
	second.Go(func() { other.write(ctx, 1) })
	op, s := p.recorder.Begin(history.Txn, "part-scan"), p.timelineScan()
	op.Fresh = true
	p.end(op, 0, s.note(op, p.db.Scan(ctx, spanOf(s.Span), s.options()...)))
}

// ReadThenPut commits a read of the timeline at the first anchor, and writes that key up to pause later.
func (p Parts) ReadThenPut(ctx context.Context, pause time.Duration) {
	key := p.keys.of(timeline(), 0)
	p.transact("part-read", func(fn func(*waybill.Tx) error) (waybill.Timestamp, error) { return p.db.Update(ctx, fn) }, func(r run) error {
		if _, err := r.get(key, false); err != nil {
			return err
		}
		r.op.Writes = []history.Write{{Verb: history.Put, Key: p.anchor(0), Value: value(r.op, 0)}}
		return nil
	})
	sleep(ctx, p.upTo(pause))
	p.putKey(ctx, "part-put", key)
}
