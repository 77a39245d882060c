package history

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sort"
	"strconv"
	"time"
)

// version is one committed state of a key. The zero version is that of a key never written.
type version struct {
	at    uint64
	value string
	live  bool
	op    *Op
	// lastCalled is the Op with the latest Call, among this version's and the older ones'.
	lastCalled *Op
	// firstAcked is the earliest Return, among this version's Op and the newer ones'.
	firstAcked time.Duration
}

func (v version) String() string {
	if !v.live {
		return "absent"
	}
	return fmt.Sprintf("%q from %d", v.value, v.at)
}

func (v version) meets(condition Row) bool {
	return v.live != condition.Absent && v.value == condition.Value
}

// timeline is a key's versions, oldest first.
type timeline []version

// upTo counts the versions at or below a timestamp.
func (t timeline) upTo(at uint64) int {
	return sort.Search(len(t), func(i int) bool { return t[i].at > at })
}

// acked counts the versions up to the newest that was acknowledged before a time.
func (t timeline) acked(before time.Duration) int {
	return sort.Search(len(t), func(i int) bool { return t[i].firstAcked >= before })
}

// newest returns the last of the first n versions.
func (t timeline) newest(n int) version {
	if n == 0 {
		return version{}
	}
	return t[n-1]
}

// seenBy returns the version at a timestamp, leaving out the Op's own write.
func (t timeline) seenBy(op *Op, at uint64) version {
	n := t.upTo(at)
	if n > 0 && t[n-1].op == op {
		n--
	}
	return t.newest(n)
}

// model is the state of every key at every timestamp, if the commits happened in timestamp order.
type model struct {
	timelines map[string]timeline
	keys      []string
	// refused has the Ops that were not to apply, by the values they carried.
	refused map[string]*Op
	// failed has the same Ops, by each state that they would have given a key.
	failed map[Row][]*Op
}

// in returns the keys in a span that were ever written, in order.
func (m *model) in(s Span) []string {
	return m.keys[sort.SearchStrings(m.keys, s.From):sort.SearchStrings(m.keys, max(s.From, s.To))]
}

// replay builds the model. Restores into a prefix come last: they depend on the other keys, and nothing on theirs.
func (c *checker) replay() {
	c.model = &model{timelines: map[string]timeline{}, refused: map[string]*Op{}, failed: map[Row][]*Op{}}
	var commits, restores []*Op
	for _, op := range c.Ops {
		switch {
		case !op.changes():
			for _, w := range op.Writes {
				c.model.refused[w.Value] = op
				if state := (Row{Key: w.Key, Value: w.Value, Absent: w.Verb == Delete}); op.Kind == Txn {
					c.model.failed[state] = append(c.model.failed[state], op)
				}
			}
		case op.fills():
			restores = append(restores, op)
		default:
			commits = append(commits, op)
		}
	}
	delete(c.model.refused, "")
	slices.SortStableFunc(commits, func(a, b *Op) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	for _, op := range commits {
		if op.Kind == Restore {
			c.restoreInPlace(op)
		} else {
			c.apply(op)
		}
	}
	c.model.index()
	for _, op := range restores {
		c.restore(op)
	}
	c.model.index()
}

func (c *checker) apply(op *Op) {
	written := c.clear(op)
	for _, w := range op.Writes {
		before := c.model.timelines[w.Key].seenBy(op, op.Timestamp)
		c.checkUnchanged(op, w.Key, before)
		if op.Kind == Import && before.live && w.Verb != Delete {
			if op.OnExisting == SkipExisting {
				continue
			}
			if op.OnExisting == FailExisting {
				c.violate("P6", "on-existing", evidence(op, before.op), "an import that was to fail replaced %q", w.Key)
			}
		}
		if w.Verb == Add {
			w.Value = c.add(op, w, before)
		}
		c.write(op, w.Key, w.Value, w.Verb != Delete)
		written++
	}
	if op.Written != nil && *op.Written != written {
		c.violate("P6", "on-existing", evidence(op), "an import reported %d rows, and had to write %d", *op.Written, written)
	}
}

// clear deletes the rows that a purge or a replacement does not name, or writes those of a revert, and counts them.
func (c *checker) clear(op *Op) (written int) {
	if op.Clears == nil {
		return 0
	}
	for key, t := range c.model.timelines {
		if !op.clears(key) {
			continue
		}
		before := t.seenBy(op, op.Timestamp)
		c.checkUnchanged(op, key, before)
		if op.RevertsTo != 0 {
			if then := t.seenBy(op, op.RevertsTo); then.live != before.live || then.value != before.value {
				c.write(op, key, then.value, then.live)
				written++
			}
		} else if before.live && (op.Before == 0 || before.at < op.Before) {
			c.write(op, key, "", false)
			written++
		}
	}
	return written
}

func (c *checker) checkUnchanged(op *Op, key string, before version) {
	if op.UnchangedSince != 0 && before.at > op.UnchangedSince {
		c.violate("P6", "unchanged-since", evidence(op, before.op), "an import committed, though %q had changed", key)
	}
}

func (c *checker) add(op *Op, w Write, before version) string {
	old, _ := strconv.ParseInt(before.value, 10, 64) // an absent counter is zero
	sum := strconv.FormatInt(old+w.Delta, 10)
	if w.Value != "" && w.Value != sum {
		c.violate("P4", "counter", evidence(op, before.op), "adding %d to %q, which was %v, gave %s", w.Delta, w.Key, before, w.Value)
	}
	return cmp.Or(w.Value, sum)
}

func (c *checker) write(op *Op, key, value string, live bool) {
	t := c.model.timelines[key]
	before := t.newest(len(t))
	if before.at == op.Timestamp {
		c.violate("P2", "one-version", evidence(op, before.op), "two commits wrote %q at one timestamp", key)
	}
	v := version{at: op.Timestamp, value: value, live: live, op: op, lastCalled: op}
	if last := before.lastCalled; last != nil && last.Call > op.Call {
		v.lastCalled = last
	}
	for i := len(t) - 1; i >= 0 && t[i].lastCalled.Call > op.Return; i-- {
		if below := t[i].op; below.Call > op.Return && (!op.onlyAddsTo(key) || !below.onlyAddsTo(key) || c.goodClocks(op) && c.goodClocks(below)) {
			c.violate("P5", "write-order", evidence(op, below), "a write of %q went below one that was acknowledged before it began", key)
			break
		}
	}
	c.model.timelines[key] = append(t, v)
}

// onlyAddsTo reports whether op adds to a counter and learns nothing of its value. The order of two such adds can
// rest on the clocks' bound (X17).
func (op *Op) onlyAddsTo(key string) bool {
	return slices.ContainsFunc(op.Writes, func(w Write) bool { return w.Key == key && w.Commutes }) &&
		!slices.ContainsFunc(op.Reads, func(r Read) bool { return r.Contains(key) })
}

func (c *checker) restore(op *Op) {
	for _, key := range c.model.in(op.Source.Target()) {
		if v := c.model.timelines[key].seenBy(op, op.Timestamp); v.live {
			c.violate("P7", "target", evidence(op, v.op), "a restore's target held %q", key)
		}
	}
	var sum fingerprint
	for _, key := range c.model.in(op.Source.Span) {
		if v := c.model.timelines[key].seenBy(op, op.Source.AsOf); v.live {
			c.write(op, op.Source.Into+key, v.value, true)
			sum.add(op.Source.Into+key, v.value)
		}
	}
	c.checkSum(op, sum)
}

// restoreInPlace writes every row that its span had, changed or not, and deletes the others.
func (c *checker) restoreInPlace(op *Op) {
	var sum fingerprint
	for key, t := range c.model.timelines {
		if !op.clears(key) {
			continue
		}
		if then := t.seenBy(op, op.Source.AsOf); then.live {
			c.write(op, key, then.value, true)
			sum.add(key, then.value)
		} else if t.seenBy(op, op.Timestamp).live {
			c.write(op, key, "", false)
		}
	}
	c.checkSum(op, sum)
}

func (m *model) index() {
	m.keys = slices.Sorted(maps.Keys(m.timelines))
	for _, t := range m.timelines {
		first := never
		for i := len(t) - 1; i >= 0; i-- {
			first = min(first, t[i].op.Return)
			t[i].firstAcked = first
		}
	}
}

// fingerprint follows docs/reference/fingerprint.md.
type fingerprint struct{ rows, high, low uint64 }

func (f *fingerprint) add(key, value string) {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint32(nil, uint32(len(key))), key+value...))
	var carry uint64
	f.low, carry = bits.Add64(f.low, binary.BigEndian.Uint64(digest[8:]), 0)
	f.high += binary.BigEndian.Uint64(digest[:]) + carry
	f.rows++
}

func (f fingerprint) hex() string { return fmt.Sprintf("%016x%016x", f.high, f.low) }

func (c *checker) checkSum(op *Op, want fingerprint) {
	if op.Sum != nil && (op.Sum.Rows != want.rows || op.Sum.Hex != want.hex()) {
		c.violate(promiseOf(op, "P2"), "fingerprint", evidence(op), "got %d rows, %s; the record has %d rows, %s",
			op.Sum.Rows, op.Sum.Hex, want.rows, want.hex())
	}
}

// promiseOf returns the promise at stake in an Op if it is a job or reads a backup, or else usual.
func promiseOf(op *Op, usual string) string {
	switch {
	case op == nil:
		return usual
	case op.Kind == Archive || op.Kind == Restore:
		return "P7"
	case op.Kind == Import:
		return "P6"
	}
	return usual
}
