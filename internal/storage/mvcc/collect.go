package mvcc

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
)

var probeCollectedInPart = probe.New("collection_stopped_mid_key")

// Collection is the versions that one step of a collection looks at.
type Collection struct {
	span.Span
	// In a span of one key, it may leave alone those before DownTo and, unless that is zero, those from Below on.
	// Without Below, the planner had no version before DownTo, but a replica whose compactions have dropped less may.
	Below, DownTo hlc.Timestamp
}

// CollectOptions says what a collection removes, and how much in one step.
type CollectOptions struct {
	Threshold hlc.Timestamp
	Outcomes  Outcomes
	// Below is the last step's DownTo, if that step had Below.
	Below hlc.Timestamp
	// A step reads about MaxBytes, or MaxScanned stored entries.
	MaxBytes, MaxScanned int
}

// PlanCollection returns the first step of collecting s. A key with more than a step's worth gets steps of its own.
// After one that has Below, the collection goes on at the same key.
func (e *Engine) PlanCollection(s span.Span, o CollectOptions) (Collection, error) {
	p := planner{CollectOptions: o, c: e.spanCursor(s)}
	step, found := p.plan(s)
	if err := p.c.close(); err != nil || found {
		return step, err
	}
	// The threshold may have risen since the key's first step, so look again from its top.
	o.Below = 0
	return e.PlanCollection(s, o)
}

type planner struct {
	CollectOptions
	c     *cursor
	bytes int
}

func (p *planner) full() bool {
	return p.bytes >= p.MaxBytes || p.c.moves+p.c.it.Erased() >= p.MaxScanned
}

// plan finds no step if it was to go on within a key, of which nothing is left below.
func (p *planner) plan(s span.Span) (step Collection, found bool) {
	c := p.c
	c.first()
	if c.valid && bytes.Equal(c.Key, s.Start) {
		if step = p.planKey(); step.Below != 0 || p.Below != 0 || p.full() {
			return step, step.Below != 0 || p.Below == 0
		}
	}
	for c.valid {
		c.hold()
		for c.descend(p.Threshold); c.onHeld() && !p.full(); c.next() {
			p.bytes += rowBytes(c.Key, c.Value)
		}
		if p.full() {
			s.End = bytes.Clone(c.held)
			break
		}
	}
	return Collection{Span: s}, true
}

// planKey returns a step for the cursor's key alone, which has Below unless it takes all that is left.
func (p *planner) planKey() Collection {
	c := p.c
	c.hold()
	step := Collection{Span: span.Key(bytes.Clone(c.held)), DownTo: p.Threshold + 1}
	var newest hlc.Timestamp
	// Only garbage counts toward the end of a step, so that each makes headway.
	count, size := 0, 0
	c.descend(p.Threshold)
	for found := false; c.onHeld(); c.onward(found, p.Below) {
		step.DownTo, p.bytes = c.Timestamp, p.bytes+rowBytes(c.Key, c.Value)
		if found && !p.Outcomes.hides(&c.Entry) {
			newest, count, size = max(newest, c.Timestamp), count+1, size+rowBytes(c.Key, c.Value)
			if count >= p.MaxScanned || size >= p.MaxBytes {
				probeCollectedInPart.Hit()
				step.Below = newest + 1
				return step
			}
		}
		found = found || p.Outcomes.visible(&c.Entry, p.Threshold) != 0
	}
	if p.Below != 0 && count > 0 {
		step.Below = newest + 1
	}
	return step
}

// onward moves to the key's next version. Once a collection has found the one that stays, that is the next before below,
// which spares it the erasures of its earlier steps.
func (c *cursor) onward(found bool, below hlc.Timestamp) {
	if found && below != 0 {
		c.down(min(c.Timestamp, below) - 1)
	} else {
		c.next()
	}
}

// Collect physically removes the versions in s that no read at or above threshold can see, and then writes the locals.
// It leaves hidden rows to their imports, which may yet move them up. Writes above threshold may go on meanwhile.
func (e *Engine) Collect(s span.Span, threshold hlc.Timestamp, outcomes Outcomes, locals ...Local) error {
	return e.CollectAndSettle(Collection{Span: s}, threshold, outcomes, nil, locals...)
}

// CollectAndSettle is Collect for one step, after which the rows there of the imports that settling knows read the same
// whatever the outcomes say of those imports. They must have committed by threshold.
//
// Its batches are small, so that they bring on no flush. Some may survive a crash that loses the locals (R2). They change no
// read at or above threshold, and taking the step again ends as if nothing had happened.
func (e *Engine) CollectAndSettle(step Collection, threshold hlc.Timestamp, outcomes, settling Outcomes, locals ...Local) error {
	e.releaseCommitted(outcomes)
	b, c := e.NewBatch(), e.spanCursor(step.Span)
	settled, hidden := false, false
	for c.first(); c.valid && step.DownTo <= threshold; c.leaveHeld() {
		found := false // the version that reads at threshold see
		var deletion hlc.Timestamp
		downTo := step.DownTo
		c.hold()
		for c.descend(threshold); c.onHeld() && c.Timestamp >= downTo; c.onward(found, step.Below) {
			decides := !found && outcomes.visible(&c.Entry, threshold) != 0
			switch {
			case decides && c.Deleted:
				deletion = c.Timestamp
				if step.Below == 0 {
					downTo = 0
				}
			case found && !outcomes.hides(&c.Entry):
				b.eraseVersion(c.Key, c.Timestamp)
			case settleRow(c, b, settling):
				settled = true
			}
			found, hidden = found || decides, hidden || outcomes.hides(&c.Entry)
			if b.b.Len() >= e.SmallBytes() {
				c.fail(b.Commit())
			}
			if !c.valid || c.Timestamp == downTo {
				break
			}
		}
		// A deletion goes after all that lies beneath it, which would otherwise show.
		if deletion != 0 && step.Below == 0 {
			b.eraseVersion(c.held, deletion)
		}
	}
	err := c.close()
	if err == nil {
		err = b.commitBulk(locals)
	}
	if settled {
		e.newest.forget(step.Span)
	}
	// A hidden row may have lain under a deletion that is now gone.
	if hidden {
		e.dead.forget(step.Span)
	}
	return err
}
