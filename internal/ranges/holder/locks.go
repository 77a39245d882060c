package holder

import (
	"cmp"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

var readEarly = probe.New("locking_read_saw_write_in_flight")

var errDeparted = api.Errorf(api.Code_ABORTED, "the transaction's caller has gone away")

// identify notes, at a call's first try, whose locks it uses.
func (h *core) identify(c *Call, id uint64, claim *wire.Claim) {
	if c.party.ID != 0 {
		return
	}
	c.party.Owner = txn.Owner{ID: id, Claim: claim, Early: c.Request.Get.GetEarly(), Deadline: c.deadline(), Leaves: c.leaves()}
}

func ageOf(claim *wire.Claim, now hlc.Timestamp) time.Duration {
	return time.Duration(now - min(cmp.Or(claim.GetSince(), now), now))
}

// lock lets a locking read go on once it has the lock and nothing is left that writes the key. An early one
// is answered with what is left instead (X8).
func (h *reader) lock(c *Call, now hlc.Timestamp) (hot bool, v verdict) {
	key, get, mono := c.Request.Key, c.Request.Get, h.env.Mono()
	h.identify(c, get.LockOwner, get.Claim)
	// The call may have been sent back and forth. One with other locks has had its turn, and should not lose it here.
	if !get.Claim.GetSeveral() {
		c.party.Waited = ageOf(get.Claim, now)
	}
	if h.txns.Departed.Has(get.LockOwner, mono) {
		return false, refuse(errDeparted)
	}
	if h.txns.Locks.Crowded(key, c.party.Owner) {
		full := api.Errorf(api.Code_OVERLOADED, "too many transactions queue for key %q", keys.Bare(key))
		return false, respond(&wire.Response{Error: full, Contended: true})
	}
	if turn := h.txns.Acquire(key, &c.party, mono); turn != nil {
		return false, await(turn)
	}
	if hot = h.txns.Locks.Hot(key); c.timestamp == 0 {
		c.queued = mono - c.Began
	}
	row, wait := h.txns.LockingRead(key, get.Early && get.Timestamp == 0 && !h.promised, mono)
	switch {
	case wait != nil:
		return hot, await(wait)
	case row != nil:
		readEarly.Hit()
		rows := []*wire.Row{{Value: row.Value, Deleted: row.Deleted}}
		return hot, respond(&wire.Response{Early: true, Timestamp: h.highWater.Present(now), Rows: rows, Contended: hot, QueuedUs: uint32(c.queued.Microseconds())})
	}
	return hot, verdict{}
}

// lockSpan lets a locking scan go on once the commits that came before it have been proposed.
func (h *reader) lockSpan(c *Call) (*txn.SpanLock, verdict) {
	scan, keys, mono := c.Request.Scan, c.Request.Span().Intersect(h.state.Range.Span()), h.env.Mono()
	h.identify(c, scan.LockOwner, scan.Claim)
	if h.txns.Departed.Has(scan.LockOwner, mono) {
		return nil, refuse(errDeparted)
	}
	lock := h.txns.Spans.Acquire(keys, c.party.Owner, mono)
	if queued := h.txns.Queue.WriterIn(keys, mono); queued != nil {
		return lock, await(queued.Gone())
	}
	if in := h.txns.Intents.Writer(keys.Start, keys.End, hlc.Max); in != nil {
		return lock, await(in.Gone())
	}
	return lock, verdict{}
}

// narrow gives up the part of a scan's lock that lies beyond its page.
func (h *reader) narrow(lock *txn.SpanLock, page span.Span) {
	h.mu.Lock()
	defer h.mu.Unlock()
	lock.Keep(page)
}

// renew answers with the range's route, which says what it has covered.
func (h *reader) renew(c *Call, _ hlc.Timestamp) verdict {
	h.txns.Renew(c.Request.Get.Renews, c.deadline(), h.env.Mono())
	return h.describe()
}

func (h *reader) unlock(c *Call, now hlc.Timestamp) verdict {
	req := c.Request.Unlock
	if req.Gone {
		h.txns.Locks.NoteQuit(c.Request.Key, ageOf(req.Claim, now), h.env.Mono())
		h.txns.Depart(req.LockOwner, h.env.Mono())
	}
	h.txns.Locks.Release(c.Request.Key, txn.Owner{ID: req.LockOwner, Claim: req.Claim}, h.env.Mono())
	h.txns.Spans.Release(req.LockOwner, h.env.Mono())
	return respond(&wire.Response{})
}
