package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/indexing"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// This file has a node's work on one page of a lookup: it scans entries, and gives each one's row only if that has this very entry (N3).

const (
	// LookupPageBytes is about the most that a page holds before its last row.
	LookupPageBytes = 1 << 20
	lookupPageRows  = 1000
	// A page that has a row ends after so many entries, however many were stale, unless others' may be among them.
	lookupPageEntries = 4096
	// Rows are read entriesAtOnce at a time, if they are no longer than their share of a page.
	entriesAtOnce = 256
	// A page moves up to the newer versions that it meets so many times. Then it takes a time that is fresh for the whole prefix.
	lookupMoves = 3
)

var (
	lookupMoved   = probe.New("lookup_met_newer_version")
	lookupMetOld  = probe.New("lookup_met_stale_entry")
	errUncertain  = errors.New("the page needs a time that is fresh for all its rows")
	errMovedUp    = errors.New("the page must be read at a later time")
	errOtherIndex = api.Errorf(api.Code_NOT_COVERED, "the index was made anew since the lookup began, or the place to go on from is another lookup's: start again")
)

// Indexes is what a node's lookups need to know.
type Indexes interface {
	// Whole returns an index that has been filled, or that a standby mirrors.
	Whole(ctx context.Context, name string) (*wire.IndexRecord, error)
	// Known returns the filled index that Whole last gave for a name, or nil. It may have been dropped since.
	Known(name string) *wire.IndexRecord
	// AllHave reports whether the node has heard that its cluster has a feature.
	AllHave(protocol.Feature) bool
	// Stale hears of entries that their rows no longer have. It must not block.
	Stale(index *wire.Index, entries [][]byte)
}

// LookupPage reads one page, for the caller that ctx names.
func (db *DB) LookupPage(ctx context.Context, q *wire.IndexQuery) (page *wire.IndexPage, err error) {
	if db.Indexes == nil {
		return db.pageAtNode(ctx, q)
	}
	ctx, cancel := db.pageContext(ctx)
	defer cancel()
	if q.Run != 0 {
		ctx = route.WithPin(ctx, route.NewPin(run.ID(q.Run)))
	}
	id, err := db.router.RunOf(ctx, func(ctx context.Context) (err error) {
		page, err = db.pageOfNamed(ctx, q)
		return err
	})
	if err != nil {
		return nil, err
	}
	page.Run = uint64(id)
	return page, nil
}

// pageOfNamed tries the index that the node last knew by the query's name. Only its entries' ranges can vouch for that one (N2),
// so no refusal counts unless it comes of a record that has just been read.
func (db *DB) pageOfNamed(ctx context.Context, q *wire.IndexQuery) (*wire.IndexPage, error) {
	if known := db.Indexes.Known(q.Index); known != nil {
		if p, err := db.newPager(ctx, q, known); err == nil {
			page, err := p.page(ctx, q.InTxn)
			if !api.HasCode(err, api.Code_REFUSED) {
				return page, err
			}
		}
	}
	record, err := db.Indexes.Whole(ctx, q.Index)
	if err != nil {
		return nil, err
	}
	p, err := db.newPager(ctx, q, record)
	if err != nil {
		return nil, auth.Report(ctx, err)
	}
	return p.page(ctx, q.InTxn)
}

// pager is the reading of one page.
type pager struct {
	*DB
	index *wire.Index
	// rows is the index's keys that the caller may read. shared says that there are others.
	rows    span.Set
	shared  bool
	entries span.Span
	// equals is how many fields the lookup has values for.
	equals  int
	reverse bool
	limit   int
	at      hlc.Timestamp
	// moves says that at was not the caller's choice. certain says that no version above it can have been acknowledged before the
	// lookup began. Until then that is known only of the keys in fresh, and perhaps of the entries.
	moves, certain, entriesFresh bool
	fresh                        map[string]bool
	// entriesAt, in a standby, is when the entries are read.
	entriesAt hlc.Timestamp
	// owner, unless zero, locks the entries. held has a key in each of the ranges in which it has, and heldBound is the far end of the last.
	owner     uint64
	claim     *wire.Claim
	held      [][]byte
	heldBound []byte
}

func (p *pager) page(ctx context.Context, inTxn bool) (*wire.IndexPage, error) {
	for tries := 1; ; tries++ {
		page, err := p.read(ctx)
		// Rows that have been given cannot be taken back, so the first page's time must be fresh for the later ones too.
		goesOn := err == nil && !inTxn && !p.certain && len(page.Resume) > 0 && len(page.Rows) < p.limit
		mustBeCertain := goesOn || errors.Is(err, errUncertain)
		if !mustBeCertain && !errors.Is(err, errMovedUp) {
			if err == nil {
				page.Held = p.held
			}
			return page, err
		}
		lookupMoved.Hit()
		p.certain = mustBeCertain || tries == lookupMoves
		if p.certain {
			if err := p.moveUpFor(ctx, p.rows...); err != nil {
				return nil, err
			}
		}
	}
}

func (db *DB) newPager(ctx context.Context, q *wire.IndexQuery, record *wire.IndexRecord) (_ *pager, err error) {
	p := &pager{DB: db, index: record.Index, rows: span.Set{record.Index.Rows()}, equals: len(q.Equals), reverse: q.Reverse, limit: cmp.Or(int(q.Limit), math.MaxInt), at: q.Timestamp}
	caller := db.caller(ctx)
	if err := mayLookUp(caller, p.index, q.InTxn); err != nil {
		return nil, err
	}
	if caller.Remit != nil && caller.May(auth.Read, p.index.Rows()) != nil {
		p.rows, p.shared = caller.Remit.Among(p.index.Rows()), true
	}
	if p.entries, err = entriesAhead(p.index, q); err != nil {
		return nil, err
	}
	if record.Mirror != nil {
		return p, p.onStandby(ctx, record)
	}
	p.moves = q.InTxn || q.Timestamp == 0
	p.certain = !p.moves || q.Timestamp != 0 && len(spansOf(q.Fresh).Gaps(p.index.Rows())) == 0
	if q.InTxn && p.at != 0 {
		p.at = max(p.at, record.WholeFrom)
	}
	if q.InTxn && q.LockOwner != 0 {
		// A lock is no use on stale entries, so a locking page is never certain.
		p.owner, p.claim, p.certain = q.LockOwner, q.Claim, false
	}
	return p, nil
}

// mayLookUp lets a caller with prefixes see its own rows. In a transaction it must see all, or it would take a value for unused
// that another's row has.
func mayLookUp(caller auth.Caller, x *wire.Index, inTxn bool) error {
	switch remit := caller.Remit; {
	case remit == nil || !inTxn && remit.Reaches(x.Rows()):
		return nil
	case !remit.Reaches(x.Rows()):
		return api.Errorf(api.Code_PERMISSION_DENIED, "the certificate of %q may read none of the keys of the index %q", caller.Name, x.Name)
	case caller.May(auth.Read, x.Rows()) != nil:
		return api.Errorf(api.Code_PERMISSION_DENIED, "a lookup in a transaction needs all keys of the index %q, and the certificate of %q may read only some", x.Name, caller.Name)
	}
	return nil
}

// entriesAhead returns those that a lookup has yet to pass.
func entriesAhead(x *wire.Index, q *wire.IndexQuery) (span.Span, error) {
	s, err := indexing.Between(x, q.Equals, q.AtLeast, q.Below)
	switch {
	case err != nil || len(q.Resume) == 0:
	case !s.Contains(q.Resume):
		err = errOtherIndex
	case q.Reverse:
		s.End = q.Resume
	default:
		s.Start = span.Next(q.Resume)
	}
	return s, err
}

func spansOf(list []*wire.Span) span.Set {
	spans := make([]span.Span, len(list))
	for i, s := range list {
		spans[i] = s.Span()
	}
	return span.NewSet(spans...)
}

func (p *pager) moveUpFor(ctx context.Context, spans ...span.Span) error {
	at, err := p.observe(ctx, true, spans...)
	p.at = max(p.at, at)
	return err
}

// read makes one try at the page.
func (p *pager) read(ctx context.Context) (*wire.IndexPage, error) {
	page := &wire.IndexPage{Index: p.index}
	rest := cursor{rest: p.entries, reverse: p.reverse, long: true}
	if rest.rest.Empty() { // No rows, but the time must be one at which the index is whole.
		rest.rest = span.Key(p.index.Entries().Start)
	}
	size, passed, wanted := 0, 0, min(p.limit, lookupPageRows)
	own := sieve{pager: p, ahead: slices.Clone(p.rows)}
	for !rest.rest.Empty() && (passed < lookupPageEntries || len(page.Rows) == 0 || p.shared) {
		if p.shared && passed >= (own.turns+1)*lookupPageEntries {
			if sifted, err := own.takeTurn(ctx); sifted != nil || err != nil {
				return sifted, err
			}
		}
		// Each round that stale entries have left short asks for more than is needed.
		resp, err := p.scanEntries(ctx, rest.rest, min(wanted-len(page.Rows)+passed, entriesAtOnce))
		if err != nil {
			return nil, err
		}
		rest.pass(resp)
		page.Timestamp, passed = p.at, passed+len(resp.Rows)
		full := false
		err = p.eachRow(ctx, resp.Rows, func(entry []byte, row *wire.Row) bool {
			page.Rows, page.Resume, size = append(page.Rows, row), entry, size+len(row.Key)+len(row.Value)
			full = p.isFull(len(page.Rows), size)
			return !full
		})
		if err != nil || full {
			return page, err
		}
	}
	if rest.rest.Empty() {
		page.Resume = nil
	}
	return page, nil
}

func (p *pager) isFull(rows, size int) bool {
	return rows == min(p.limit, lookupPageRows) || size >= LookupPageBytes
}

func (p *pager) scanEntries(ctx context.Context, s span.Span, limit int) (*wire.Response, error) {
	scan := &wire.Scan{Timestamp: cmp.Or(p.entriesAt, p.at), Limit: uint32(limit), Reverse: p.reverse, KeysOnly: true, OfIndex: p.entriesAt == 0}
	if !scan.OfIndex {
		scan.OfMirror = p.index.Created
	} else if p.shared {
		for _, own := range p.rows {
			scan.OfRows = append(scan.OfRows, wire.NewSpan(own))
		}
	}
	scan.LockOwner, scan.Claim = p.owner, p.claim
	scan.OfPresent = scan.OfIndex && p.at != 0 && hasPresentTime(ctx)
	if !p.certain && !p.entriesFresh {
		scan.UncertainUntil = hlc.Max
	}
	resp, err := p.router.Do(ctx, &wire.Request{Key: s.Start, End: s.End, Scan: scan, InTxn: p.moves && p.at != 0, Begun: true})
	if err != nil {
		return nil, err
	}
	if resp.Uncertain {
		p.entriesFresh = p.owner == 0
		return nil, cmp.Or(p.moveUpFor(ctx, p.entries), errMovedUp)
	}
	p.at = cmp.Or(p.at, resp.Timestamp)
	p.noteLock(s, resp)
	return resp, nil
}

// eachRow gives take the rows that have their entries and that the caller may read, until it returns false.
func (p *pager) eachRow(ctx context.Context, found []*wire.Row, take func(entry []byte, row *wire.Row) bool) error {
	var entries, stale [][]byte
	var reads []*wire.Request
	for _, entry := range found {
		if key := indexing.RowOf(entry.Key); p.mayRead(key) {
			entries, reads = append(entries, entry.Key), append(reads, p.rowRequest(key))
		}
	}
	responses, err := p.readSmall(ctx, reads)
	if err != nil {
		return err
	}
	if p.movedUp(reads, responses) {
		return errMovedUp
	}
	for i, resp := range responses {
		if resp == nil {
			large := p.rowRequest(reads[i].Key)
			large.Get.Room = 0
			if resp, err = p.router.Do(ctx, large); err != nil {
				return err
			} else if p.movedUp(reads[i:], []*wire.Response{resp}) {
				return errMovedUp
			}
		}
		if row := rowOf(reads[i].Key, resp); !indexing.Has(p.index, row, entries[i]) {
			stale = append(stale, bytes.Clone(entries[i]))
		} else if indexing.Equals(p.index, p.equals, row.Value, entries[i]) && !take(entries[i], row) {
			break
		}
	}
	if len(stale) > 0 && p.moves { // Those of the past may have been swept already.
		lookupMetOld.Hit()
		p.Indexes.Stale(p.index, stale)
	}
	return nil
}

func (p *pager) rowRequest(key []byte) *wire.Request {
	req := getRequest(key, p.at, 0)
	req.InTxn, req.Begun, req.Get.Room = p.moves, true, LookupPageBytes/entriesAtOnce
	if !p.certain && !p.fresh[string(key)] {
		req.Get.UncertainUntil = hlc.Max
	}
	return req
}

// readSmall is doReads that gives nil for a value that is longer than its read's room.
func (db *DB) readSmall(ctx context.Context, reads []*wire.Request) ([]*wire.Response, error) {
	responses := db.router.TryReads(ctx, reads)
	var left []int
	for i, resp := range responses {
		if resp == nil {
			left = append(left, i)
		}
	}
	return responses, inParallel(ctx, len(left), fanOut, func(ctx context.Context, i int) error {
		resp, err := db.router.Do(ctx, reads[left[i]])
		if _, large := errors.AsType[wire.WantsRoom](err); large {
			return nil
		}
		responses[left[i]] = resp
		return err
	})
}

// movedUp goes above the newer versions that some reads have met. Each was its key's latest, so that key is then fresh.
func (p *pager) movedUp(reads []*wire.Request, responses []*wire.Response) (moved bool) {
	for i, resp := range responses {
		if resp.GetUncertain() {
			if p.fresh == nil {
				p.fresh = map[string]bool{}
			}
			p.at, p.fresh[string(reads[i].Key)], moved = max(p.at, resp.Timestamp), true, true
		}
	}
	return moved
}

// RefreshLookup is a node's end of a client's refresh.
func (db *DB) RefreshLookup(ctx context.Context, req *wire.RefreshLookup) error {
	if err := db.checkLookedUp(ctx, req.Entries, false); err != nil {
		return err
	}
	tx := db.Begin(ctx)
	tx.snapshot.at, tx.snapshot.run = req.From, run.ID(req.Run)
	return tx.refresh(ctx, req.Entries, &wire.Refresh{From: req.From, To: req.To})
}
