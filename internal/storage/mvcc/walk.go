package mvcc

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
)

var probePassedDead = probe.New("scan_passed_deleted_rows_in_one_seek")

// searchAfter is how many dead keys in a row a walk steps over before it searches for their end, so that the next need
// not. Beside a span that is known already, fewestDead are enough.
const searchAfter = 256

// sight is what a read sees. An import's deletion makes its key dead only from its commit on.
type sight struct {
	at       hlc.Timestamp
	outcomes Outcomes
}

// keyWalk stops at the keys of a span, but passes over long stretches of those that are dead for reads at `at`. At each
// stop its cursor is at the key's newest version, if it has one.
type keyWalk struct {
	e       *Engine
	c       *cursor
	span    span.Span
	reverse bool
	sight
	// The cursor's moves stay within maxMoves, if the caller stops there.
	maxMoves int

	// deadFrom is the first of the dead keys that led here, or empty. dead counts those since the last jump.
	deadFrom []byte
	dead     int
	jumped   bool
}

func (w *keyWalk) first() bool { return w.arrive(w.c.enter(w.span, w.reverse)) }

func (w *keyWalk) next() bool {
	if w.dead >= searchAfter || w.jumped && w.dead >= fewestDead {
		rest, moves, err := w.e.searchDead(beyond(w.span, span.Key(w.deadFrom), w.reverse, true), w.reverse, w.sight, w.maxMoves-w.c.moves+w.dead)
		w.c.moves += max(moves-w.dead, 0)
		w.c.fail(err)
		// The search reads a later state, and may have ended before the key that the walk is at.
		if w.dead, w.jumped = 0, false; !rest.Contains(w.c.key()) {
			w.jumped = true
			return w.arrive(w.c.enter(rest, w.reverse))
		}
		w.deadFrom = nil
	}
	return w.arrive(w.c.step(w.reverse))
}

func (w *keyWalk) arrive(found bool) bool {
	c := w.c
	for ; found; w.jumped = true {
		if !c.isDead(w.sight) {
			w.deadFrom, w.dead, w.jumped = w.deadFrom[:0], 0, false
			return c.err == nil
		}
		if len(w.deadFrom) == 0 {
			w.deadFrom = append(w.deadFrom, c.key()...)
		}
		w.dead++
		if w.dead > 1 {
			return true
		}
		known, ok := w.e.dead.around(c.key(), w.reverse, w.at)
		if !ok {
			return true
		}
		probePassedDead.Hit()
		w.dead, found = 0, c.enter(beyond(w.span, known, w.reverse, false), w.reverse)
	}
	return false
}

// beyond returns what a walk of s has left after a part of it, or with that part.
func beyond(s, part span.Span, reverse, with bool) span.Span {
	edge := part.End
	if reverse != with {
		edge = part.Start
	}
	if reverse {
		s.End = edge
	} else {
		s.Start = edge
	}
	return s
}

// enter moves the iterator to the first key of the end of its span that s is or, in reverse, to the last of such a start.
func (c *cursor) enter(s span.Span, reverse bool) bool {
	c.moves++
	if reverse {
		c.target = appendVersionKey(c.target[:0], s.End)
		return c.err == nil && c.it.SeekLT(c.target)
	}
	c.target = appendVersionKey(c.target[:0], s.Start)
	return c.err == nil && c.it.SeekGE(c.target)
}

func (c *cursor) step(reverse bool) bool {
	c.moves++
	if reverse {
		return c.err == nil && c.it.Prev()
	}
	return c.err == nil && c.it.Next()
}

// isDead moves to the key's newest version, and reports whether only a write can show a row there to reads from `at` on.
func (c *cursor) isDead(by sight) bool {
	if !c.version(latest) {
		return c.err == nil
	}
	return c.Deleted && by.outcomes.visible(&c.Entry, by.at) != 0
}

// searchDead walks s for as long as its keys are dead for reads at `at`, and remembers them. It returns what is left.
func (e *Engine) searchDead(s span.Span, reverse bool, by sight, maxMoves int) (rest span.Span, moves int, err error) {
	search := e.dead.begin(s, reverse)
	c := e.spanCursor(s)
	var found []deadSpan
	for rest = s; ; {
		stretch, known := e.walkDead(c, rest, reverse, by, maxMoves)
		if stretch.keys == 0 {
			break
		}
		found, rest = append(found, stretch), beyond(rest, stretch.Span, reverse, false)
		if known.Empty() {
			break
		}
		rest = beyond(rest, known, reverse, false)
	}
	moves = c.moves
	if err = c.close(); err != nil {
		found, rest = nil, s
	}
	e.dead.end(search, found)
	return rest, moves, err
}

// walkDead returns the dead keys at the near end of s. If it stops because it has run into a known span, it returns that too.
func (e *Engine) walkDead(c *cursor, s span.Span, reverse bool, by sight, maxMoves int) (stretch deadSpan, known span.Span) {
	const keysPerLook = 16
	for ok := c.enter(s, reverse); ok && c.moves < maxMoves && c.isDead(by); ok = c.step(reverse) {
		if c.held = append(c.held[:0], c.key()...); c.valid {
			stretch.since = max(stretch.since, by.outcomes.visible(&c.Entry, by.at))
		}
		stretch.keys++
		if stretch.keys%keysPerLook == 1 {
			known, ok = e.dead.around(c.held, reverse, by.at)
			if ok {
				break
			}
		}
	}
	stretch.Span = beyond(s, span.Key(bytes.Clone(c.held)), !reverse, true)
	return stretch, known
}
