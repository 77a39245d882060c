package mvcc

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// A compaction drops the versions beneath an ordinary one that every read sees or passes. It has only some runs, so it cannot know
// that a deletion hides nothing, or that an import's row is not dormant in a newer run. Those are left to a collection.

var probeSieved = probe.New("compaction_dropped_old_versions")

// Horizon says that some keys are never read before Oldest.
type Horizon struct {
	span.Span
	Oldest   hlc.Timestamp
	Outcomes Outcomes
}

// LocalsFunc is Engine.Locals, of some state of the engine.
type LocalsFunc func(prefix []byte, visit func(name, value []byte) error) error

// CollectInCompactions has each compaction drop old versions, by horizons that it finds among the locals of its own tables.
// So no crash brings back an earlier horizon without its versions. The horizons' spans must not overlap.
func (e *Engine) CollectInCompactions(read func(LocalsFunc) []Horizon) {
	e.db.SetSieves(func(view lsm.View) func() lsm.Sieve {
		horizons := read(func(prefix []byte, visit func(name, value []byte) error) error { return localsIn(view, prefix, visit) })
		for _, h := range horizons { // A follower has no read that would.
			e.releaseCommitted(h.Outcomes)
		}
		slices.SortFunc(horizons, func(a, b Horizon) int { return bytes.Compare(a.Start, b.Start) })
		return func() lsm.Sieve { return (&sieve{horizons: horizons}).beneath }
	})
}

type sieve struct {
	// horizons starts with the first that ends after the last key that was looked up.
	horizons []Horizon
	// key is that of the last ordinary version, and above its timestamp.
	key     []byte
	above   hlc.Timestamp
	dropped bool
}

// beneath is an lsm.Sieve. An import's row is rewritten where it is when it settles, wakes or turns dormant.
func (s *sieve) beneath(stored entry.Entry) (_ hlc.Timestamp, rewritten bool) {
	key := stored.Key()
	if key[0] != versionSpace || stored.Erasure() || len(stored.Value()) == 0 {
		return 0, false
	}
	tagged := stored.Value()[0]&taggedFlag != 0
	if bytes.Equal(key, s.key) {
		if h := s.horizonOf(key[1:]); h != nil && s.above <= h.Oldest {
			if s.droppable(stored, h.Outcomes) {
				return s.above, tagged
			}
			return 0, false
		}
	}
	if !tagged {
		s.key, s.above = append(s.key[:0], key...), stored.Timestamp()
	}
	return 0, false
}

func (s *sieve) horizonOf(key []byte) *Horizon {
	if len(s.horizons) > 0 && bytes.Compare(s.horizons[0].End, key) <= 0 {
		s.horizons = s.horizons[sort.Search(len(s.horizons), func(i int) bool { return bytes.Compare(s.horizons[i].End, key) > 0 }):]
	}
	if len(s.horizons) == 0 || bytes.Compare(key, s.horizons[0].Start) < 0 {
		return nil
	}
	return &s.horizons[0]
}

// droppable spares hidden rows, which their import may yet move up.
func (s *sieve) droppable(stored entry.Entry, outcomes Outcomes) bool {
	var v rows.Entry
	if err := decodeVersion(&v, stored); err != nil || outcomes.hides(&v) {
		return false
	}
	if !s.dropped {
		s.dropped = true
		probeSieved.Hit()
	}
	return true
}

// WorthCollecting reports whether a collection of a span would read little, or free about a fifth of what it reads.
func (e *Engine) WorthCollecting(s span.Span, threshold hlc.Timestamp) (bool, error) {
	const samples, worthShare = 128, 5
	size, err := e.Size(s)
	if err != nil || size < e.SampledBytes() || e.opts.Disk.Full() {
		return true, err
	}
	view, tried, garbage := e.db.Pin(), 0, 0
	defer view.Close()
	err = view.Sample(versionBounds(s), samples, func(key []byte, ts uint64) error {
		tried++
		if ts > threshold {
			return nil
		}
		// For an estimate, all imports may count as committed.
		c := keyCursor(e.db.Pin(), key[1:], threshold)
		if c.valid && (c.Deleted || c.Timestamp > ts) {
			found := c.version(ts)
			if found && c.Timestamp == ts {
				garbage++
			}
		}
		return c.close()
	})
	return garbage*worthShare >= tried, diskError("sampling a span", err)
}

// SampledBytes is the size from which a span may not be WorthCollecting.
func (e *Engine) SampledBytes() uint64 { return uint64(e.opts.MemTableBytes) }
