package holder

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// This file has what hedged reads ask of a holder, and the part of a holder's work that a follower does for one.

// PassTime is for how long after its proposal reads may pass a write, of which a follower says nothing meanwhile (H4).
// It is longer than most commits take, or the reads of a hot key would always wait for one.
const PassTime = 25 * time.Millisecond

// A follower leaves a larger answer to the holder. A scan has fewer rows than a client asks for in the first of many pages.
const shortBytes, shortScanEntries = 64 << 10, 512

var passRefused = probe.New("read_waited_for_write_that_follower_may_show")

// AllowHedges binds the holder to H4 for the rest of its lease.
func (h *Holder) AllowHedges() {
	h.core.mu.Lock()
	defer h.core.mu.Unlock()
	h.core.hedged = true
}

// mayPass reports whether a read began before any follower can have shown a write in flight. None shows a part.
func (h *core) mayPass(c *Call, in *txn.Intent) bool {
	if h.hedged && in.Part == nil && c.Began >= in.Came+PassTime {
		passRefused.Hit()
		return false
	}
	return true
}

// Hedge is a follower's read of its applied state, at a time at or below which nothing can commit any more.
type Hedge struct {
	core    core
	request *wire.Request
	reading reading
}

// NewHedge returns nil for a read that only the holder can serve (H5). m and records must be of one moment, at which the
// engine has all of m. Whatever the holder would refuse is left to it too, so that only one replica gives errors.
func NewHedge(env *Env, m command.Machine, records *txn.Records, req *wire.Request) *Hedge {
	hedge := &Hedge{core: core{env: env}, request: req}
	h, floor := &hedge.core, m.Progress.Floor
	h.open(m.State, nil)
	named := cmp.Or(req.Get.GetTimestamp(), req.Scan.GetTimestamp())
	hedge.reading = h.begin(req, cmp.Or(named, floor))
	r := hedge.reading
	switch {
	case !addresses(req, h.bounds) || !h.isPlain(r.span):
	case h.checkTimes(&Call{Request: req}) != nil:
	// The rest is what only a holder can do: choose a standby's present, note a loss, go above the floor, and wait.
	case h.standby != nil:
	case env.LostUntil != nil && !m.State.HasNotedLoss(env.LostUntil(m.State.Range)):
	case named > floor || named != 0 && named < m.State.Oldest:
	case partMayWrite(records, r, seesUpTo(req)):
	default:
		return hedge
	}
	return nil
}

// partMayWrite reports whether a prepared part could commit a write of a read's keys at or below a time (X3).
func partMayWrite(records *txn.Records, r reading, upTo hlc.Timestamp) bool {
	read := func(v *command.Version) bool {
		return bytes.Equal(v.Key, r.span.Start) || len(r.span.End) > 0 && r.span.Contains(v.Key)
	}
	return slices.ContainsFunc(records.List(command.PartKind), func(record *txn.Record) bool {
		part := &command.Part{}
		if record.Value == nil || part.UnmarshalVTUnsafe(record.Value) != nil {
			return true // A large one is only on the disk.
		}
		return part.Vote <= upTo && (slices.ContainsFunc(part.Writes, read) || slices.ContainsFunc(part.Adds, read))
	})
}

// Read returns the answer, or nil if the holder must give it. If brief, it may report instead that it needs the disk.
// The answer counts only if the replica's state is still the same afterwards (R3).
func (h *Hedge) Read(brief bool) (response *wire.Response, needsDisk bool) {
	req, reader := h.request, reader{&h.core}
	if env := h.core.env; env.mayReadEmpty(req) {
		if brief {
			return nil, true
		}
		env.lookForRows()
		if env.mayReadEmpty(req) {
			return nil, false // The holder must note the time.
		}
	}
	c := &Call{Request: req, Brief: brief, Done: func(r *wire.Response) { response = r }}
	if req.Get != nil {
		reader.lookUp(c, h.reading, h.reading.at, nil, false)
	} else {
		reader.page(c, h.reading, nil, min(h.core.env.PageBytes, shortBytes), min(h.core.env.PageScanned, shortScanEntries))
	}
	if response == nil {
		return nil, true
	}
	if req.Get != nil && c.valueBytes > shortBytes {
		return nil, false // It may be what makes the holder's answer late, and would cross the network twice.
	}
	// A further page would be read as of the floor, which is fresh for no other keys.
	limit := int(req.Scan.GetLimit())
	if response.Error != nil || len(response.Resume) > 0 && (limit == 0 || len(response.Rows) < limit) {
		return nil, false
	}
	return response, false
}
