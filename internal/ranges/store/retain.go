package store

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// A copy is of use only if the log still has the entries after it when it arrives. So for as long as it is on its way, its
// sender asks all the range's stores to keep those, since any of them may have the lease by then. The leader then does the
// same in its own store, while the follower gains ground (R10).

const (
	// A wish to keep entries is repeated every retainEvery.
	retainEvery = time.Second
	// RetainTime is how long it lasts otherwise.
	RetainTime = 15 * time.Second
)

// retention has the entries that followers are going to need.
type retention struct {
	mu     sync.Mutex
	wishes map[raftlog.Want]wish
	// absent belongs to the goroutine that cuts the log.
	absent absences
}

// wish says when some entries were first and last asked for.
type wish struct{ first, last time.Duration }

func (r *retention) add(w raftlog.Want, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.wishes == nil {
		r.wishes = map[raftlog.Want]wish{}
	}
	known, ok := r.wishes[w]
	if known.last = now; !ok {
		known.first = now
	}
	r.wishes[w] = known
}

// wants returns the entries that are still wanted, and forgets the others.
func (r *retention) wants(now time.Duration) (wants []raftlog.Want) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for w, wish := range r.wishes {
		if now < wish.last+RetainTime {
			wants = append(wants, w)
		} else {
			delete(r.wishes, w)
		}
	}
	return wants
}

func (h host) Retain(w raftlog.Want) { h.retention.add(w, h.env.Mono()) }

// retainBehind has a range's stores keep its entries above an index, until stop is called.
func (h host) retainBehind(ctx context.Context, d *wire.Descriptor, from uint32, index uint64) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	h.tasks.Go(func() {
		for more := true; more; more = pace.Sleep(ctx, retainEvery) {
			for _, to := range d.Replicas {
				if to.Store == h.cfg.ID {
					h.Retain(raftlog.Want{Group: raftlog.GroupID{Range: d.Id, Serial: to.Serial}, Above: index})
				} else {
					h.cfg.Network.Send(to.Store, &wire.RangeMessage{Kind: wire.RangeMessage_KEEP, Range: d.Id, From: from, To: to.Serial, Index: index})
				}
			}
		}
	})
	return stop
}

// Copying returns for how long a copy of a range has been on its way, from this store or another, or zero if none is.
func (s *Store) Copying(rangeID uint64) (longest time.Duration) {
	s.retention.mu.Lock()
	defer s.retention.mu.Unlock()
	for w, wish := range s.retention.wishes {
		if w.Group.Range == rangeID {
			longest = max(longest, wish.last-wish.first)
		}
	}
	return longest
}
