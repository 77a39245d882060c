package txn

import (
	"slices"
	"sort"

	"github.com/tallowmere/waybill/internal/base/hlc"
)

// sharers indexes parts by their shared counters (X13). Thousands may share one under overload. If each had to look at all
// the others, the holder would get slower the further it fell behind.
type sharers struct {
	// lines has each counter's parts in the order of their positions.
	lines  map[uint64][]*Intent
	bySlot index[*Intent]
}

// position is a part's commit timestamp or, until that is known, the lowest that it can get.
func (in *Intent) position() hlc.Timestamp { return max(in.Timestamp, in.Commit) }

func (in *Intent) shares(key []byte) bool { return find(in.Part.GetAdds(), key, nil) != nil }

func slotHash(key, anchor []byte) uint64 { return hashOf(key) + slotOf(anchor) }

// upTo returns how many parts of a line lie at or below ts.
func upTo(line []*Intent, ts hlc.Timestamp) int {
	return sort.Search(len(line), func(i int) bool { return line[i].position() > ts })
}

func (s *sharers) add(in *Intent) {
	for _, add := range in.Part.GetAdds() {
		if s.lines == nil {
			s.lines = map[uint64][]*Intent{}
		}
		hash := hashOf(add.Key)
		s.lines[hash] = slices.Insert(s.lines[hash], upTo(s.lines[hash], in.position()), in)
		s.bySlot.add(slotHash(add.Key, in.Part.Id.GetAnchor()), in)
	}
}

func (s *sharers) remove(in *Intent) {
	for _, add := range in.Part.GetAdds() {
		hash := hashOf(add.Key)
		line := s.lines[hash]
		i := sort.Search(len(line), func(i int) bool { return line[i].position() >= in.position() })
		i += slices.Index(line[i:], in)
		if len(line) == 1 {
			delete(s.lines, hash)
		} else {
			s.lines[hash] = slices.Delete(line, i, i+1)
		}
		s.bySlot.remove(slotHash(add.Key, in.Part.Id.GetAnchor()), in)
	}
}

// of returns the parts that share a counter. It may include others.
func (s *sharers) of(key []byte) []*Intent {
	if len(s.lines) == 0 {
		return nil
	}
	return s.lines[hashOf(key)]
}

// last returns the last of those that matches, or nil.
func (s *sharers) last(key []byte, match func(*Intent) bool) *Intent {
	for _, in := range slices.Backward(s.of(key)) {
		if in.shares(key) && match(in) {
			return in
		}
	}
	return nil
}

// against leaves out of those the ones beside which p may share it.
func (s *sharers) against(p *Plan, key []byte) []*Intent {
	if len(s.lines) > 0 && find(p.Adds, key, nil) != nil {
		return s.bySlot.find(slotHash(key, p.Anchor))
	}
	return s.of(key)
}

// before returns the last part that shares a counter, is not being resolved, and may commit below the given one, or nil.
func (s *sharers) before(part *Intent, key []byte) *Intent {
	line := s.of(key)
	for _, in := range slices.Backward(line[:upTo(line, part.Commit)]) {
		switch {
		case in == part || !in.shares(key):
		case !in.Resolving:
			return in
		case in.Commit != 0:
			return nil // That one has had its turn, so none is left below it.
		}
	}
	return nil
}
