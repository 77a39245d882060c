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

var (
	readEarly       = probe.New("locking_read_saw_write_in_flight")
	readEarlyBeside = probe.New("early_read_beside_others")
	lockRefused     = probe.New("lock_refused_for_its_rank")
)

var errDeparted = api.Errorf(api.Code_ABORTED, "the transaction's caller has gone away")

// identify notes, at a call's first try, whose locks it uses.
func (h *core) identify(c *Call, id uint64, claim *wire.Claim) {
	if c.party.ID != 0 {
		return
	}
	get := c.Request.Get
	c.party.Owner = txn.Owner{ID: id, Claim: claim, Early: get.GetEarly(), Holds: get.GetHolds(), Climbs: get.GetClimbs(),
		Newest: get.GetBeside().GetNewest(), Deadline: c.deadline(), Leaves: c.leaves()}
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
	if closed := h.txns.Closed(key, c.party.Owner, mono); closed != nil {
		return false, await(closed)
	}
	c.unlocked = c.unlocked || h.refuses(c, mono)
	if c.unlocked {
		lockRefused.Hit()
		h.meet(c, mono)
		c.heat = h.txns.Locks.Heat(key, mono)
		return false, verdict{}
	}
	if h.txns.Locks.Crowded(key, c.party.Owner) {
		full := api.Errorf(api.Code_OVERLOADED, "too many transactions queue for key %q", keys.Bare(key))
		return false, respond(&wire.Response{Error: full, Contended: true})
	}
	if turn := h.txns.Acquire(key, &c.party, mono); turn != nil {
		c.met = true
		return false, await(turn)
	}
	if hot = h.txns.Locks.Hot(key); c.timestamp == 0 {
		c.queued = mono - c.Began
	}
	row, wait := h.txns.LockingRead(key, get.Early && get.Timestamp == 0 && !h.promised, mono)
	c.heat = h.txns.Locks.Heat(key, mono)
	if c.met || row != nil || wait != nil {
		h.meet(c, mono)
	}
	if wait != nil {
		return hot, await(wait)
	}
	v = h.agree(c, now)
	if v.stops() || row == nil {
		return hot, v
	}
	readEarly.Hit()
	if get.Beside != nil {
		readEarlyBeside.Hit()
	}
	resp := &wire.Response{Early: true, Timestamp: h.highWater.Present(now), Rows: []*wire.Row{{Value: row.Value, Deleted: row.Deleted}}}
	source, proof := h.txns.Show(row, get.LockOwner, get.Beside, mono)
	resp.Source, resp.Counters = source, proof.Counters
	if resp.Roomy = get.Beside != nil && proof.At != 0; resp.Roomy {
		c.agreesUntil = min(c.agreesUntil, proof.At)
	}
	c.tellOfLock(resp, hot)
	return hot, respond(resp)
}

// refuses reports whether a read must go without its lock, because it may not wait for that (X14).
func (h *reader) refuses(c *Call, mono time.Duration) bool {
	key, get := c.Request.Key, c.Request.Get
	if h.txns.Locks.Refuses(key, c.party.Owner, mono) {
		return true
	}
	if get.Holds != wire.TopRank {
		return false
	}
	// It would keep its locks from others until the key's writes are through.
	_, has := h.txns.Locks.OwnerOf(key, mono)
	return !has && (h.txns.Queue.Len(key) > 0 || get.AtOnce && h.pending(c).Writer(key, nil, hlc.Max) != nil)
}

// meet adds a read to its key's heat, once it has left the lock's queue. If those counted that give up there, the key that
// is locked first would soon seem the hottest.
func (h *reader) meet(c *Call, mono time.Duration) {
	c.met = true
	if !c.counted {
		c.counted = true
		h.txns.Locks.Meet(c.Request.Key, mono)
	}
}

// agree lets a locking read go on once what it would see agrees with the caller's other reads (X8).
func (h *reader) agree(c *Call, now hlc.Timestamp) verdict {
	beside := c.Request.Get.Beside
	if beside == nil {
		return verdict{}
	}
	if beside.Newest > h.highWater.Present(now) {
		return h.reach(c.Request, beside.Newest, now)
	}
	until, wait := h.txns.Agrees(c.Request.Key, beside)
	if wait != nil {
		return await(wait)
	}
	h.highWater.Record(h.highWater.Present(now))
	c.chain, c.agreesUntil = h.txns.Queue.Chain(), until
	return verdict{}
}

// tellOfLock completes the answer to a get. Another key's queue waits for one that is urgent.
func (c *Call) tellOfLock(resp *wire.Response, hot bool) {
	resp.Contended, resp.QueuedUs = hot || c.Request.Urgent && c.Request.Get.Timestamp != 0, uint32(c.queued.Microseconds())
	resp.Heat, resp.Met, resp.Unlocked = c.heat, c.met, c.unlocked
	resp.Chain, resp.AgreesUntil = c.chain, c.agreesUntil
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

// renew answers with the range's route, which says what it has covered. Each try counts, also one that the gate stops,
// since a split can close that for longer than a lock lasts.
func (h *reader) renew(c *Call) Wait {
	mono := h.env.Mono()
	c.Began = cmp.Or(c.Began, mono)
	h.mu.Lock()
	h.txns.Renew(c.Request.Get.Renews, c.deadline(), mono)
	h.mu.Unlock()
	return h.locked(c, func(*Call, hlc.Timestamp) verdict {
		h.noteLocks(h.env.Mono())
		return h.describe()
	})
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
