package kv

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/route"
)

var (
	refreshed     = probe.New("txn_reads_refreshed")
	refreshFailed = probe.New("txn_refresh_failed")
)

// snapshot is what a transaction has read. All of it held at one timestamp, at every moment.
type snapshot struct {
	at    hlc.Timestamp
	reads []*wire.Span
	// run is one that was alive before the first read. The transaction goes on only while it still is (S11).
	run run.ID
	// fresh is the keys in which at is known to be at or above every commit that was acknowledged
	// before the transaction began. Elsewhere any newer version is uncertain, however much newer.
	fresh span.Set
	// lost is the read that could not join the others, if a refresh failed.
	lost *wire.Span
	// changed is a single key for which it did.
	changed atomic.Pointer[wire.Span]
	// uncovered says that it was lost because some range does not cover its time.
	uncovered bool
}

type unnamedKey struct{}

// WithUnnamedReads marks a call that brings a read timestamp, and does not say which cluster gave it (S11).
func WithUnnamedReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, unnamedKey{}, true)
}

func hasUnnamedReads(ctx context.Context) bool { return ctx.Value(unnamedKey{}) != nil }

// stamp returns the run for a further read.
func (s *snapshot) stamp() uint64 {
	if s.at == 0 {
		return 0
	}
	return uint64(s.run)
}

// readIn returns the run for a commit. The cluster's own tables are written in any, since only nodes write them.
func (s *snapshot) readIn() run.ID {
	if len(s.reads) == 0 || !keys.IsData(s.reads[0].Start) {
		return 0
	}
	return s.run
}

// inOneRun makes a read. A first one is made again if the router's run changes meanwhile, as when it is the first call since a
// stop of all nodes. Otherwise the transaction would name a run that had ended before it read.
func (tx *Tx) inOneRun(read func() error) error {
	s := &tx.snapshot
	if s.at != 0 {
		return read()
	}
	for {
		s.at, s.run = 0, tx.db.router.Run()
		if err := read(); tx.db.router.Run() == s.run || tx.err != nil {
			return err
		}
	}
}

func (s *snapshot) isFresh(read *wire.Span) bool {
	return len(s.fresh) > 0 && len(s.fresh.Gaps(read.Span())) == 0
}

// fewReads is the most reads that are cheaper to check twice than to merge.
const fewReads = 4

// compactReads returns the reads, with overlaps and a scan's pages merged if there are many.
func (s *snapshot) compactReads() []*wire.Span {
	if len(s.reads) <= fewReads {
		return s.reads
	}
	set := s.set()
	reads := make([]*wire.Span, len(set))
	for i, read := range set {
		reads[i] = wire.NewSpan(read)
		if read.IsKey() {
			reads[i].End = nil
		}
	}
	return reads
}

// set returns the keys read, together with more.
func (s *snapshot) set(more ...span.Span) span.Set {
	spans := slices.Grow(more, len(s.reads))
	for _, read := range s.reads {
		spans = append(spans, read.Span())
	}
	return span.NewSet(spans...)
}

// read makes a read of wanted that holds at the snapshot's timestamp, raising that if freshness
// demands it. If the holder picked a timestamp for a scan, bound is how far that makes the snapshot
// fresh. The caller adds what the response covers to the reads.
func (tx *Tx) read(wanted *wire.Span, fresh bool, build func(at, uncertainUntil hlc.Timestamp) *wire.Request) (
	resp *wire.Response, bound []byte, err error,
) {
	err = tx.uncovered(wanted, tx.inOneRun(func() (err error) {
		resp, bound, err = tx.readFresh(fresh, build)
		return err
	}))
	if api.HasCode(err, api.Code_CONFLICT) {
		refreshFailed.Hit()
		tx.err, tx.snapshot.lost = err, wanted
	}
	return resp, bound, err
}

func (tx *Tx) readFresh(fresh bool, build func(at, uncertainUntil hlc.Timestamp) *wire.Request) (resp *wire.Response, bound []byte, err error) {
	s, router := &tx.snapshot, tx.db.router
	if s.at != 0 {
		uncertainUntil := hlc.Max
		if fresh {
			uncertainUntil = 0
		}
		if resp, err = router.Do(tx.ctx, build(s.at, uncertainUntil)); err != nil || !resp.Uncertain {
			return resp, nil, err
		}
	}
	// Moving just above the uncertain version could chase a hot key for ever. A read of the present
	// is certain at once.
	if lacksRows(resp) {
		ctx := tx.ctx
		if !tx.readOnly && !tx.begun() {
			ctx = route.MayWrite(ctx)
		}
		if resp, err = router.Do(ctx, build(0, 0)); err != nil {
			return nil, nil, err
		}
	}
	tx.urgent = tx.urgent || resp.Contended
	bound = resp.Bound
	if resp.Timestamp < s.at {
		resp, err = router.Do(tx.ctx, build(s.at, 0))
		return resp, bound, err
	}
	return resp, bound, tx.moveUp(resp.Timestamp)
}

// lacksRows reports whether a read has yet to be made at the present. A locking get that is uncertain may have been already.
func lacksRows(resp *wire.Response) bool { return resp == nil || resp.Uncertain && len(resp.Rows) == 0 }

// uncovered makes a conflict of a snapshot that has passed out of the kept history, or that came from a
// clock far ahead. The caller named no time, and a new transaction may succeed.
func (tx *Tx) uncovered(wanted *wire.Span, err error) error {
	if !api.HasCode(err, api.Code_NOT_COVERED) {
		return err
	}
	tx.err, tx.snapshot.lost = api.Errorf(api.Code_CONFLICT, "the transaction's snapshot cannot be read: %v", err), wanted
	tx.snapshot.uncovered = true
	return tx.err
}

// moveUp raises the snapshot's timestamp, unless what was read has changed in between.
func (tx *Tx) moveUp(to hlc.Timestamp) error {
	s := &tx.snapshot
	if len(s.reads) > 0 && to > s.at {
		reads, refresh := s.compactReads(), &wire.Refresh{From: s.at, To: to, Unnamed: s.run == 0 && hasUnnamedReads(tx.ctx)}
		err := inParallel(tx.ctx, len(reads), fanOut, func(ctx context.Context, i int) error {
			return tx.refresh(ctx, reads[i], refresh)
		})
		if err != nil {
			return err
		}
		refreshed.Hit()
	}
	s.at = to
	return nil
}

func (tx *Tx) refresh(ctx context.Context, read *wire.Span, refresh *wire.Refresh) error {
	db, stamp := tx.db, tx.snapshot.stamp()
	if keys.IsEntry(read.Start) && db.Indexes == nil {
		return db.refreshAtNode(ctx, &wire.RefreshLookup{Entries: read, From: refresh.From, To: refresh.To, Run: stamp})
	}
	if len(read.End) == 0 {
		_, err := db.router.Do(ctx, &wire.Request{Key: read.Start, Refresh: refresh, Run: stamp, Urgent: tx.urgent})
		if api.HasCode(err, api.Code_CONFLICT) {
			tx.snapshot.changed.Store(read)
		}
		return err
	}
	pieces, err := cut(read.Span(), db.router.Ranges(ctx, read.Span()), noLimit)
	if err == nil {
		_, err = db.ask(ctx, pieces, func(span.Span) *wire.Request { return &wire.Request{Refresh: refresh, Run: stamp} })
	}
	return err
}
