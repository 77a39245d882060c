package store_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

const (
	// failoverTime lets support lapse, or a restart settle, and an election end.
	failoverTime = 3 * time.Second
	// shortSealTime is about the least that it takes to seal out a silent store.
	shortSealTime = 6 * time.Second
)

type place uint8

const (
	unused place = iota
	inTouch
	cutOff
	down
)

// whereabouts has the place of each of stores 1 to 4, which decides the moves that can be made.
type whereabouts [5]place

func (w whereabouts) at(places ...place) (stores []wire.StoreID) {
	for id, p := range w {
		if slices.Contains(places, p) {
			stores = append(stores, wire.StoreID(id))
		}
	}
	return stores
}

func (w whereabouts) stores() []wire.StoreID { return w.at(inTouch, cutOff, down) }

func (w whereabouts) with(p place, stores ...wire.StoreID) whereabouts {
	for _, id := range stores {
		w[id] = p
	}
	return w
}

type opening struct {
	name        string
	stores      int
	whereabouts whereabouts
	make        func(*Cluster)
}

var fourStores = whereabouts{}.with(inTouch, 1, 2, 3, 4)

var openings = []opening{
	{"well", 4, fourStores, twoRanges},
	{"farewell", 4, fourStores.with(down, 1), func(c *Cluster) { twoRanges(c); c.Stop(1) }},
	{"keepers", 6, fourStores.with(cutOff, 1), func(c *Cluster) { twoRanges(c); c.Cut(1, true); time.Sleep(shortSealTime) }},
	{"only voter", 2, whereabouts{}.with(inTouch, 1, 2), func(c *Cluster) { c.ChangeReplicas("k", 0, 2); time.Sleep(sealTime) }},
}

// twoRanges leaves "k" on stores 1 to 3, held by 2, and "a" on stores 1, 3 and 4, held by 4.
func twoRanges(c *Cluster) {
	c.Split("k")
	c.ChangeReplicas("a", 4, 2)
	c.Transfer("a", 4)
	c.Transfer("k", 2)
}

type moveKind uint8

const (
	// A passive move has no steps of its own to interrupt.
	passive moveKind = iota
	ordered
	startsOrStops
)

type move struct {
	name   string
	kind   moveKind
	leaves whereabouts
	make   func(*stage)
}

func moves(w whereabouts) []move {
	all := append(orders(w), move{"rolling restart", startsOrStops, w, func(s *stage) {
		for _, id := range w.at(inTouch) {
			s.Stop(id)
			s.Restart(id)
			time.Sleep(failoverTime)
		}
	}})
	for _, id := range w.at(inTouch) {
		all = append(all,
			move{fmt.Sprint("stop ", id), startsOrStops, w.with(down, id), func(s *stage) { s.Stop(id) }},
			move{fmt.Sprint("crash ", id), passive, w.with(down, id), func(s *stage) { s.crash(id) }},
			move{fmt.Sprint("cut ", id), passive, w.with(cutOff, id), func(s *stage) { s.Cut(id, true) }})
	}
	away := w.at(cutOff, down)
	if len(away) > 0 {
		all = append(all, move{"wait", passive, w, func(*stage) { time.Sleep(shortSealTime) }})
	}
	for _, id := range away {
		all = append(all, move{fmt.Sprint(id, " returns"), startsOrStops, w.with(inTouch, id), func(s *stage) {
			s.bringBack(id)
			time.Sleep(20 * time.Millisecond)
		}})
	}
	for _, id := range w.at(down) {
		for _, missed := range w.at(inTouch) {
			all = append(all, move{fmt.Sprint(id, " calls all but ", missed), startsOrStops, w.with(cutOff, id), func(s *stage) { s.callOnly(id, missed) }})
		}
	}
	return all
}

// orders returns what the holder of "k" can be asked to do. It may refuse.
func orders(w whereabouts) (all []move) {
	order := func(name string, request func(d *wire.Descriptor) *wire.Request) {
		all = append(all, move{name, ordered, w, func(s *stage) {
			if d := s.describe("k", failoverTime); d != nil && request(d) != nil {
				_, _ = s.DoWithin(time.Second, request(d))
			}
		}})
	}
	change := func(name string, add, remove wire.StoreID) {
		order(name, func(d *wire.Descriptor) *wire.Request {
			if d.ReplicaOn(add) != nil {
				return nil // It would leave two voters, which one old disk stops.
			}
			return &wire.Request{Key: Key("k"), ChangeReplicas: &wire.ChangeReplicas{Add: add, Remove: remove, Generation: d.Generation}}
		})
	}
	order("split", func(d *wire.Descriptor) *wire.Request {
		return &wire.Request{Key: Key("m"), Split: &wire.Split{Range: 1000, Generation: d.Generation}}
	})
	if w[4] == unused {
		change("add 2", 2, 0)
	} else {
		change("4 replaces 1", 4, 1)
		change("4 replaces 3", 4, 3)
	}
	for _, id := range w.with(unused, 4).at(inTouch) {
		order(fmt.Sprint("hand off to ", id), func(*wire.Descriptor) *wire.Request { return handOffTo(id) })
	}
	return all
}

// describe returns nil if nobody serves the range that has a key.
func (s *stage) describe(key string, limit time.Duration) *wire.Descriptor {
	r, err := s.DoWithin(limit, &wire.Request{Key: Key(key), Describe: &wire.Describe{}})
	if err != nil {
		return nil
	}
	return r.Routes[0].Range
}

func handOffTo(id wire.StoreID) *wire.Request {
	return &wire.Request{Key: Key("k"), TransferLease: &wire.TransferLease{Store: id}}
}

func (s *stage) crash(stores ...wire.StoreID) {
	for _, id := range stores {
		s.Crash(id)
	}
}

func (s *stage) bringBack(stores ...wire.StoreID) {
	for _, id := range stores {
		s.Cut(id, false)
		if !s.Running(id) {
			s.Restart(id)
		}
	}
}

// callOnly starts a store whose calls get through for a moment, though its heartbeats never do.
func (s *stage) callOnly(id, missed wire.StoreID) {
	hide := func(hidden bool) {
		eachPair([]wire.StoreID{id}, s.stores, s.Mute, hidden)
		s.Sever(id, missed, hidden)
	}
	hide(true)
	s.bringBack(id)
	time.Sleep(20 * time.Millisecond)
	s.Cut(id, true)
	hide(false)
}

func eachPair(from, to []wire.StoreID, set func(from, to wire.StoreID, on bool), on bool) {
	for _, a := range from {
		for _, b := range to {
			set(a, b, on)
		}
	}
}
