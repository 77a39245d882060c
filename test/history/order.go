package history

import (
	"cmp"
	"slices"
)

// shown says that the read by has shown a key to be at the version of timestamp at, or at a later one.
type shown struct {
	at uint64
	by *Op
}

// readOrder is what the reads that have ended so far have made known.
type readOrder struct {
	*model
	floors map[string]shown
	// spread has the commits of which all keys are in floors.
	spread map[*Op]bool
}

// checkReadOrder checks that a fresh read shows nothing older than any read did that had ended before it began, whoever
// made the two. That is more than checkFresh asks: a commit can be read long before its writer has an answer.
func (c *checker) checkReadOrder() {
	readers := slices.DeleteFunc(slices.Clone(c.Ops), func(op *Op) bool { return op.Kind != Txn || len(op.Reads) == 0 || op.discardedEarly() })
	ended := slices.SortedFunc(slices.Values(readers), func(a, b *Op) int { return cmp.Compare(a.Return, b.Return) })
	slices.SortFunc(readers, func(a, b *Op) int { return cmp.Compare(a.Call, b.Call) })
	order, lowest := readOrder{c.model, map[string]shown{}, map[*Op]bool{}}, map[*Op]uint64{}
	for _, op := range readers {
		for ; len(ended) > 0 && ended[0].Return < op.Call; ended = ended[1:] {
			order.learn(ended[0], lowest[ended[0]])
		}
		if !c.mustBeFresh(op) {
			continue
		}
		sights := c.model.sights(op)
		acked, floor := newestAcked(op, sights).at, order.floor(sights)
		lowest[op] = max(acked, floor.at)
		if floor.at <= acked {
			continue
		}
		if s, want, found := firstMismatch(op, sights, earliest(op, sights, floor.at)); found {
			c.violate("P5", "read-order", evidence(op, floor.by, want.op), "%q was %v; after what an earlier read showed, it is %v", s.Key, s, want)
		}
	}
}

// floor returns the newest commit that is known to have written one of the sights' keys.
func (r readOrder) floor(sights []sight) (floor shown) {
	for _, s := range sights {
		if f := r.floors[s.Key]; f.at > floor.at {
			floor = f
		}
	}
	return floor
}

// learn takes in a read that has ended, and whose snapshot is no lower than from. An absence or a counter's value can
// fit several versions, and then the oldest counts. A commit that shows in one key has happened in all of its keys.
func (r readOrder) learn(op *Op, from uint64) {
	sights, at := r.sights(op), op.ReadAt
	if at == 0 {
		at = earliest(op, sights, from)
	}
	for _, s := range sights {
		v := s.seenBy(op, at)
		if v.op == nil || !s.matches(v) {
			continue
		}
		r.raise(s.Key, shown{v.at, op})
		if r.spread[v.op] {
			continue
		}
		r.spread[v.op] = true
		for _, w := range v.op.Writes {
			if r.timelines[w.Key].seenBy(nil, v.at).op == v.op { // An import may have skipped the key.
				r.raise(w.Key, shown{v.at, op})
			}
		}
	}
}

func (r readOrder) raise(key string, to shown) {
	if to.at > r.floors[key].at {
		r.floors[key] = to
	}
}
