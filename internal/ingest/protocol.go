// Package ingest adds many rows to a span as one transaction. Imports and restores both use it.
//
// Begin reserves the span, Writers add hidden rows that are marked with the import's ID, and Commit or
// Abort decides. The decision is one compare-and-set in the import ledger. Whoever finds an import
// decided drives the ranges to that outcome, so any node may repeat any step at any time, and no two
// can disagree.
//
// All keys and spans carry their key-space tag.
package ingest

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/hlc"
	"github.com/tallowmere/waybill/internal/job"
	"github.com/tallowmere/waybill/internal/kv"
	"github.com/tallowmere/waybill/internal/probe"
	"github.com/tallowmere/waybill/internal/route"
	"github.com/tallowmere/waybill/internal/span"
)

// ErrCommitted is Abort's answer for an import that has committed.
var ErrCommitted = errors.New("the import has committed")

var (
	probeLostDecision = probe.New("import_decision_lost_race")
	probePromiseLate  = probe.New("import_promise_timed_out")
)

// Limits bounds a node's ingestion. A zero field means its default.
type Limits struct {
	// BlockBytes is the size at which a block of rows is sent.
	BlockBytes int
	// InFlightBytes bounds the blocks that all Writers together have under way.
	InFlightBytes int
	// MinSplitBytes and MaxSplitBytes bound how much Presplit leaves for one range.
	MinSplitBytes, MaxSplitBytes uint64
	// PromiseWithin is how long reads may wait for a commit that some range does not answer.
	PromiseWithin time.Duration
}

// Protocol runs imports' steps from one node. It is safe for concurrent use.
type Protocol struct {
	ledger   ledger
	router   *route.Router
	limits   Limits
	inFlight *semaphore.Weighted
}

// New returns the protocol over a node's view of the cluster.
func New(db *kv.DB, limits Limits) *Protocol {
	limits.BlockBytes = cmp.Or(limits.BlockBytes, 4<<20)
	limits.InFlightBytes = cmp.Or(limits.InFlightBytes, 16*limits.BlockBytes)
	limits.MinSplitBytes = cmp.Or(limits.MinSplitBytes, 8<<20)
	limits.MaxSplitBytes = cmp.Or(limits.MaxSplitBytes, 256<<20)
	limits.PromiseWithin = cmp.Or(limits.PromiseWithin, 15*time.Second)
	return &Protocol{ledger{db}, db.Router(), limits, semaphore.NewWeighted(int64(limits.InFlightBytes))}
}

// Begin reserves a span, which then refuses writes until the import is decided. With requireEmpty it
// fails with ALREADY_EXISTS if the span has a live row. After any failure, call Abort.
func (p *Protocol) Begin(ctx context.Context, id uint64, s span.Span, requireEmpty bool) error {
	// The ledger comes first, so that Abort knows of every range that may have been reserved.
	if err := p.ledger.open(ctx, id, s); err != nil {
		return err
	}
	_, err := p.everywhere(ctx, s, &wire.ImportStep{Import: id, Step: wire.ImportStep_BEGIN, RequireEmpty: requireEmpty})
	return err
}

// Commit shows all of the import's rows at one timestamp (I2). Call it only once every Writer has
// closed without error. It fails with ABORTED if the import was aborted. After any failure reads of
// the span may be waiting, so call Abort or Commit again.
func (p *Protocol) Commit(ctx context.Context, id uint64) (hlc.Timestamp, error) {
	entry, err := p.ledger.get(ctx, id)
	if err != nil {
		return 0, err
	}
	if entry.Outcome == wire.ImportEntry_UNDECIDED {
		at, err := p.promise(ctx, entry)
		if err != nil {
			return 0, err
		}
		if entry, err = p.ledger.decide(ctx, id, wire.ImportEntry_COMMITTED, at); err != nil {
			return 0, err
		}
	}
	if err := p.finish(ctx, entry); err != nil {
		return 0, err
	}
	if entry.Outcome == wire.ImportEntry_ABORTED {
		return 0, errAborted(id)
	}
	return entry.Timestamp, nil
}

// Abort makes sure that none of the import's rows ever shows, and returns once they are physically
// gone (I1). It also bars an import that has not begun.
func (p *Protocol) Abort(ctx context.Context, id uint64) error {
	entry, err := p.ledger.decide(ctx, id, wire.ImportEntry_ABORTED, 0)
	if err != nil {
		return err
	}
	if err := p.finish(ctx, entry); err != nil {
		return err
	}
	if entry.Outcome == wire.ImportEntry_COMMITTED {
		return ErrCommitted
	}
	return nil
}

// Undo is Abort as a job.Runner needs it.
func (p *Protocol) Undo(ctx context.Context, h *job.Handle) error {
	err := p.Abort(ctx, h.ID())
	if errors.Is(err, ErrCommitted) {
		return job.ErrTookEffect
	}
	return err
}

// promise returns the highest vote of the span's ranges.
func (p *Protocol) promise(ctx context.Context, entry *wire.ImportEntry) (hlc.Timestamp, error) {
	id, s := entry.Id, spanOf(entry)
	if !entry.Promising {
		// A promise cannot be taken back, so wait out any range that is down before asking for one.
		if _, err := p.ask(ctx, s, func(s span.Span) *wire.Request {
			return &wire.Request{Key: s.Start, End: s.End, Describe: &wire.Describe{}}
		}); err != nil {
			return 0, err
		}
		if _, err := p.ledger.whileUndecided(ctx, id, func(e *wire.ImportEntry) { e.Promising = true }); err != nil {
			return 0, err
		}
	}
	limited, cancel := context.WithTimeout(ctx, p.limits.PromiseWithin)
	defer cancel()
	at, err := p.everywhere(limited, s, &wire.ImportStep{Import: id, Step: wire.ImportStep_PROMISE})
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		probePromiseLate.Hit()
		return 0, api.Errorf(api.Code_UNAVAILABLE,
			"a range did not answer within %s of the commit's start, while reads of the others waited; run the job again once `waybill status` is healthy: %v",
			p.limits.PromiseWithin, err)
	}
	return at, err
}

// finish takes every range to a decided entry's outcome.
func (p *Protocol) finish(ctx context.Context, entry *wire.ImportEntry) error {
	s := spanOf(entry)
	if entry.Outcome == wire.ImportEntry_COMMITTED {
		return p.announce(ctx, s, &wire.ImportStep{Import: entry.Id, Step: wire.ImportStep_COMMIT, Timestamp: entry.Timestamp})
	}
	if err := p.announce(ctx, s, &wire.ImportStep{Import: entry.Id, Step: wire.ImportStep_FENCE}); err != nil {
		return err
	}
	_, err := p.everywhere(ctx, s, &wire.ImportStep{Import: entry.Id, Step: wire.ImportStep_CLEAR})
	return err
}
