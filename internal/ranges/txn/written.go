package txn

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// A part counts as written once it has committed and its resolution is proposed (X15). Its anchor's decision is durable,
// and so is the part, so any later holder would write the same versions. What is proposed afterwards follows the resolution
// through the log, and lies above it. So nobody need wait for that round of replication, if they take the part's writes
// for stored ones. Nor need anybody wait for the removal of an aborted part, which is written with nothing.

// Written reports whether the intent is such a part. Whatever it still blocks has read what it overwrites, and so has lost.
func (in *Intent) Written() bool { return in.writtenBy(anyTime) }

func (in *Intent) writtenBy(ts hlc.Timestamp) bool {
	return in.Resolving && max(in.Commit, 1) <= ts
}

// Passable returns a signal for when a call that passes written parts should look at the intent again.
func (in *Intent) Passable() *Signal {
	if in.Part == nil || in.Resolving {
		return in.Gone()
	}
	return in.Changed()
}

// Pending is a table's intents, less some written parts.
type Pending struct {
	table *Table
	past  hlc.Timestamp
}

// Past leaves out the parts that are written at or below ts.
func (t *Table) Past(ts hlc.Timestamp) Pending { return Pending{t, ts} }

// Writer returns the earliest intent that may write in [start, end) at or below ts, or nil (X3).
func (p Pending) Writer(start, end []byte, ts hlc.Timestamp) (earliest *Intent) {
	p.table.writers(start, end, p.table.sharers.of(start), func(in *Intent) {
		if in.Timestamp <= ts && !in.writtenBy(p.past) {
			earliest, ts = in, in.Timestamp
		}
	})
	return earliest
}

// PreparedWriter is Writer for parts alone. Unlike a commit in flight, a part may belong to a
// transaction that was already acknowledged. Of several it returns the last. A read that waited for the first of a
// counter's thousands would look at them all again after each, under the lock that they need to be written.
func (p Pending) PreparedWriter(start, end []byte, ts hlc.Timestamp) (part *Intent) {
	if p.table.parts == 0 {
		return nil
	}
	pending := func(in *Intent) bool { return in.Part != nil && in.Timestamp <= ts && !in.writtenBy(p.past) }
	if len(end) == 0 {
		part = p.table.sharers.last(start, pending)
	}
	p.table.writers(start, end, nil, func(in *Intent) {
		if pending(in) && (part == nil || in.position() > part.position()) {
			part = in
		}
	})
	return part
}

// Written returns a key's newest version at or below ts among the written parts, or nil.
func (t *Table) Written(key []byte, ts hlc.Timestamp) (newest *wire.Row) {
	if t.parts == 0 {
		return nil
	}
	// A key's parts are written in the order of their commits (X9).
	for _, in := range slices.Backward(t.written.findKey(key)) {
		if w := find(in.Writes, key, nil); w != nil && in.Commit <= ts {
			newest = rowOf(w, in.Commit)
			break
		}
	}
	for _, in := range t.wide {
		if w := find(in.Writes, key, nil); w != nil && in.writtenBy(ts) && in.Commit > newest.GetTimestamp() {
			newest = rowOf(w, in.Commit)
		}
	}
	return newest
}
