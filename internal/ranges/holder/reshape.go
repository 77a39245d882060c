package holder

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

var splitMetPart = probe.New("split_waited_for_part")

// Followers is what the leader knows of the range's other replicas.
type Followers struct {
	// Live stores exchange support with this one.
	Live []wire.StoreID
	// Ready ones also back the lease, keep up with the log, and have applied the descriptor of the
	// given generation.
	Ready      []wire.StoreID
	Generation uint64
}

type followerState struct {
	Followers
	// wanted is when a request last asked for the replica change that is under way.
	wanted time.Duration
	// keepUntil is when a learner is dropped, unless a request asks for it first.
	keepUntil time.Duration
}

func (h *Holder) ready(store wire.StoreID) bool {
	return store == h.env.Store || h.followers.Generation == h.state.Range.Generation && slices.Contains(h.followers.Ready, store)
}

// split hands the keys from the request's on to a new range, whose floor is the high-water mark (L8).
func (h *Holder) split(c *Call, _ hlc.Timestamp) verdict {
	key, req, d := c.Request.Key, c.Request.Split, h.state.Range
	if bytes.Equal(key, d.Start) && (d.Pinned || !req.Pinned) {
		return h.describe()
	}
	if d.Joint() || h.state.Merge != nil {
		return waitFor(soon)
	}
	if bytes.Equal(key, d.Start) {
		return h.reconfigure(func(d *wire.Descriptor) { d.Pinned = true })
	}
	if req.Range < keys.FirstFreeRangeID {
		return refuse(api.Errorf(api.Code_INVALID, "range %d cannot be split into range %d", d.Id, req.Range))
	}
	if req.Generation < h.state.Merged {
		v := h.describe()
		v.response.Error = api.Errorf(api.Code_REFUSED, "range %d has merged since the split was planned", d.Id)
		return v
	}
	left, right := h.state.Split(key, req.Range, req.Pinned)
	if in := h.txns.Intents.Find(func(in *txn.Intent) bool {
		return in.Part != nil && !in.Within(left.Range.Span()) && !in.Within(right.Range.Span())
	}); in != nil {
		splitMetPart.Hit()
		return waitFor(Until(in.Gone()))
	}
	return h.change(&command.Command{State: left, Right: right})
}

func (h *Holder) transferLease(c *Call, _ hlc.Timestamp) verdict {
	to, d := c.Request.TransferLease.Store, h.state.Range
	if to == h.env.Store {
		if !c.Request.TransferLease.Automatic {
			h.placed = time.Now()
		}
		return h.describe()
	}
	if r := d.ReplicaOn(to); r == nil || r.Role == wire.Replica_LEARNER || r.Role == wire.Replica_OUTGOING {
		return refuse(api.Errorf(api.Code_REFUSED, "node %d has no voting replica of range %d", wire.NodeOf(to), d.Id))
	}
	if !slices.Contains(h.followers.Live, to) {
		return refuse(api.Errorf(api.Code_REFUSED, "node %d cannot take range %d: it is not in touch with the holder", wire.NodeOf(to), d.Id))
	}
	if !c.Request.TransferLease.Automatic && h.repairing() {
		return h.yieldToRepair(c)
	}
	if !h.ready(to) {
		h.wake(false)
		return waitFor(soon)
	}
	return h.handOff(to)
}

// Placed returns when an operator last asked for the lease to be here, or the zero time.
func (h *Holder) Placed() time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.placed
}

// handOff stops serving and only then takes the high-water mark, which the last command of the lease
// raises the floor to. Earlier proposals drain by being ahead of it in the log (L7).
func (h *Holder) handOff(to wire.StoreID) verdict {
	// A store that has just died still looks ready, and a handoff to it leaves the range unserved for a while.
	if !h.env.Heard(to) {
		return waitFor(Wait{For: longestWait})
	}
	if v := h.awaitExclusive(); v.stops() {
		return v
	}
	h.stop()
	h.propose(&proposal{command: &command.Command{Timestamp: h.highWater.Summary(), ReleaseTo: to}})
	return waitFor(again)
}
