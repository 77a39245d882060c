package store_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// searchKeys has a key for each range that a history can have.
var searchKeys = [...]string{"a", "k", "m"}

// A write can be lost only if the old disk later makes a majority with a store that missed it, the witness. An ending tries to bring
// that about. It takes the oldest copy that the witness cannot find out, which is from when that last heard of the disk.
type ending struct {
	plot         plot
	old, witness wire.StoreID
}

type plot string

const (
	// The witness is cut off, and those that were away return.
	abrupt plot = "abrupt"
	// The same, but they cannot reach the old disk's store, so that only a fourth can lead them all.
	roundabout plot = "roundabout"
	// They return first, unseen by the witness and by store 4, which are cut off later.
	gradual plot = "gradual"
	// Nobody is cut off. All crash right after a write, and so lose what they had only in memory.
	powerCut plot = "power cut"
	// No holder hears the old disk acknowledge a write, which a hedged read may show all the same. That store is put
	// back beside the holder, which then fails.
	unheard plot = "unheard"
	// As abrupt, but with hedged reads. Their questions may give an old disk away, so the first four plots do without.
	hedgedAbruptly plot = "hedged"
	// The witness holds a lease, and is replaced while its support goes on. It hears nothing of that, and then meets the old disk.
	ousted plot = "ousted"
)

func (e ending) hedges() bool { return e.plot == unheard || e.plot == hedgedAbruptly }

func (e ending) String() string { return fmt.Sprintf("%s, old %d meets %d", e.plot, e.old, e.witness) }

func endings(w whereabouts) (all []ending) {
	voters := w.with(unused, 4).stores()
	for _, old := range voters {
		for _, witness := range without(voters, old) {
			all = append(all, ending{abrupt, old, witness}, ending{powerCut, old, witness}, ending{unheard, old, witness}, ending{hedgedAbruptly, old, witness})
			if w[witness] == inTouch && len(voters) > 2 {
				all = append(all, ending{ousted, old, witness})
			}
			away := without(w.at(cutOff, down), witness)
			if len(without(away, 4)) > 0 {
				all = append(all, ending{gradual, old, witness})
			}
			if len(without(away, old)) > 0 {
				all = append(all, ending{roundabout, old, witness})
			}
		}
	}
	return all
}

func without(stores []wire.StoreID, some ...wire.StoreID) []wire.StoreID {
	return slices.DeleteFunc(slices.Clone(stores), func(id wire.StoreID) bool { return slices.Contains(some, id) })
}

func (e ending) play(s *stage, w whereabouts) {
	witnesses := []wire.StoreID{e.witness}
	var putBack func()
	switch e.plot {
	case abrupt, roundabout, hedgedAbruptly:
		putBack = e.cutOffAtOnce(s, w)
	case gradual:
		witnesses = append(witnesses, without(s.stores, 1, 2, 3)...)
		putBack = e.cutOffLater(s, w, witnesses)
	case powerCut:
		putBack = s.CopyDisk(e.old)
		s.moving.Wait()
	case unheard:
		e.forgetUnheard(s)
		putBack = func() {}
	case ousted:
		e.forgetOusting(s)
		putBack = func() {}
	}
	isBack := e.plot == unheard || e.plot == ousted
	if isBack {
		s.crash(without(s.stores, e.witness, e.old)...)
	} else {
		s.write(sealTime)
		s.crash(without(s.stores, witnesses...)...)
	}
	if e.plot == powerCut {
		s.crash(witnesses...)
	}
	putBack()
	if isBack {
		s.SetFilter(nil)
		s.SetHeartbeatFilter(nil)
	}
	eachPair(s.stores, s.stores, s.Sever, false)
	s.bringBack(append(witnesses, e.old)...)
	s.read(shortSealTime) // They may wait.
	if s.T.Failed() {
		return // Logs that have forked may never come to rest.
	}

	s.bringBack(s.stores...)
	for range 20 {
		if s.FoundOld(e.old) {
			s.Abandon(e.old) // as its node would have it replaced
		}
		if s.read(failoverTime) || s.FoundOld(e.old) && len(s.stores) == 2 {
			return
		}
	}
	s.T.Error("a range is not served, though all stores are back")
}

// forgetUnheard leaves heartbeats alone but those of the old disk, so that leases last and nobody learns how far it had come.
func (e ending) forgetUnheard(s *stage) {
	s.moving.Wait()
	putBack, began := s.CopyDisk(e.old), time.Now()
	s.SetHeartbeatFilter(func(from, _ wire.StoreID, _ *wire.Heartbeat) bool { return from != e.old })
	s.SetFilter(func(from, to wire.StoreID, m *wire.RangeMessage) bool {
		return to != e.witness && (from != e.old || m.Kind == wire.RangeMessage_ASK && time.Since(began) <= hedgeDelay)
	})
	s.Lag(e.old, 3*time.Millisecond) // Its questions leave before it has the write, and so show nothing of that.
	s.write(20 * time.Millisecond)
	s.Lag(e.old, 0)
	s.crash(e.old)
	putBack()
	s.SetHeartbeatFilter(nil)
	s.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return !isRaft(m, raftpb.MsgApp) })
	s.bringBack(e.old)
	time.Sleep(failoverTime)
}

// forgetOusting leaves the witness its support, but for that of the old disk, whose later positions it must not learn.
func (e ending) forgetOusting(s *stage) {
	s.moving.Wait()
	_, _ = s.DoWithin(failoverTime, handOffTo(e.witness))
	time.Sleep(10 * time.Millisecond)
	var back atomic.Bool
	between := func(from, to, a, b wire.StoreID) bool { return from == a && to == b || from == b && to == a }
	passes := func(from, to wire.StoreID) bool {
		if back.Load() {
			return between(from, to, e.old, e.witness) || from != e.old && to != e.old && from != e.witness && to != e.witness
		}
		return from != e.witness && to != e.witness
	}
	s.SetFilter(func(from, to wire.StoreID, _ *wire.RangeMessage) bool { return passes(from, to) })
	s.SetHeartbeatFilter(func(from, to wire.StoreID, h *wire.Heartbeat) bool {
		return passes(from, to) || h.Permit == nil && from != e.old && to != e.old
	})
	putBack := s.CopyDisk(e.old)
	s.bringBack(s.stores...)
	time.Sleep(120 * time.Millisecond) // Its permits lapse, or it would take the writes itself.
	s.write(time.Second)
	putBack()
	back.Store(true)
	s.bringBack(e.old)
	time.Sleep(failoverTime)
}

func (e ending) cutOffAtOnce(s *stage, w whereabouts) (putBack func()) {
	// The witness still answers what is on its way.
	eachPair(s.stores, []wire.StoreID{e.witness}, s.Mute, true)
	putBack = s.CopyDisk(e.old)
	time.Sleep(20 * time.Millisecond)
	s.Cut(e.witness, true)
	s.moving.Wait()
	eachPair(s.stores, []wire.StoreID{e.witness}, s.Mute, false)
	eachPair(w.at(cutOff, down), []wire.StoreID{e.old}, s.Sever, e.plot == roundabout)
	s.bringBack(without(s.stores, e.witness)...)
	return putBack
}

func (e ending) cutOffLater(s *stage, w whereabouts, witnesses []wire.StoreID) (putBack func()) {
	s.moving.Wait()
	putBack = s.CopyDisk(e.old)
	away := without(w.at(cutOff, down), witnesses...)
	eachPair(away, witnesses, s.Sever, true)
	s.bringBack(s.stores...)
	for _, holder := range without(w.at(inTouch), witnesses...) {
		_, _ = s.DoWithin(failoverTime, handOffTo(holder)) // Only one that hears them can vouch for them.
	}
	time.Sleep(failoverTime)
	eachPair(without(s.stores, witnesses...), witnesses, s.Sever, true)
	if !slices.Contains(away, e.old) {
		putBack = s.CopyDisk(e.old)
	}
	return putBack
}

// shared reports whether the range that has a key is known to have more than one voter.
func (s *stage) shared(key string, limit time.Duration) bool {
	if len(s.stores) > 2 {
		return true
	}
	d := s.describe(key, limit)
	return d != nil && !lease.Majority(d, func(id wire.StoreID) bool { return id == 1 })
}

// hedgeDelay is when the followers have just got a write.
const hedgeDelay = 1500 * time.Microsecond

// hedge gives a hedged read to every store, and passes on the values that come back.
func (s *stage) hedge(key string, shown func(value string)) {
	if !s.hedges {
		return
	}
	var readers sync.WaitGroup
	for _, id := range s.stores {
		readers.Go(func() {
			select {
			case r := <-s.Start(id, hedged(Get(key, 0))):
				if r.Hedged && !r.Redirect {
					shown(Value(r))
				}
			case <-time.After(200 * time.Millisecond):
			}
		})
	}
	readers.Wait()
}

// complain keeps telling every store that the holder of a key is silent, until stop is called.
func (s *stage) complain(key string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var complaints sync.WaitGroup
	complaints.Go(func() {
		for pause := 20 * time.Millisecond; s.permits && pace.Sleep(ctx, pause); pause *= 2 {
			for _, id := range s.stores {
				for _, silent := range without(s.stores, id) {
					s.Start(id, against(silent, &wire.Request{Key: Key(key), Describe: &wire.Describe{}}))
				}
			}
		}
	})
	return func() {
		cancel()
		complaints.Wait()
	}
}

// write tries a new key in each range. One that a follower has shown counts as acknowledged. What an only voter takes is on no other disk, and so does not count.
func (s *stage) write(limit time.Duration) {
	s.writes++
	var writers sync.WaitGroup
	for i, prefix := range searchKeys {
		writers.Go(func() {
			defer s.complain(prefix)()
			key, shared := prefix+strconv.Itoa(s.writes), s.shared(prefix, limit)
			var shown atomic.Bool
			var hedges sync.WaitGroup
			if s.hedges {
				hedges.Go(func() {
					time.Sleep(hedgeDelay)
					s.hedge(key, func(value string) { shown.CompareAndSwap(false, value != "") })
				})
			}
			_, err := s.DoWithin(limit, Put(key, "acknowledged"))
			hedges.Wait()
			if (err == nil || shown.Load()) && shared {
				s.acknowledged[i] = append(s.acknowledged[i], key)
			}
		})
	}
	writers.Wait()
}

// read fails the test if a range lacks an acknowledged write, and reports whether all were served.
func (s *stage) read(limit time.Duration) bool {
	var unserved atomic.Bool
	var readers sync.WaitGroup
	for i, prefix := range searchKeys {
		for _, key := range append([]string{prefix}, s.acknowledged[i]...) {
			readers.Go(func() {
				s.hedge(key, func(value string) {
					if key != prefix && value == "" {
						s.T.Errorf("a follower lacks the write of %q", key)
					}
				})
			})
			readers.Go(func() {
				if r, err := s.DoWithin(limit, Get(key, 0)); err != nil {
					unserved.Store(true)
				} else if key != prefix && Value(r) == "" {
					s.T.Errorf("the write of %q is lost", key)
				}
			})
		}
	}
	readers.Wait()
	return !unserved.Load()
}
