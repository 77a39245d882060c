package txn

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

const anyTime = hlc.Max

// maxIndexedKeys is the most keys of one intent that are worth an entry each in the table's index.
const maxIndexedKeys = 64

// Table holds a range's intents. Searching for a key or a transaction takes the same time however many
// there are. Searching a span passes over them all.
type Table struct {
	all []*Intent
	// parts counts those among them. Without any, a search may stop early, since commits come in timestamp order.
	parts int
	// byKey has each intent under the keys that it writes and, if it is a part, those that it read. The
	// ones with many keys or with a span are in wide instead, and shared counters are in sharers.
	byKey   index[*Intent]
	wide    []*Intent
	sharers sharers
	// written has the written parts that are not wide once more, under the keys that they write.
	written index[*Intent]
	// byNonce has commits under their transaction's nonce, and parts under their attempt's.
	byNonce index[*Intent]
}

func (in *Intent) isWide() bool {
	reads := in.Part.GetReads()
	return len(in.Writes)+len(reads) > maxIndexedKeys || slices.ContainsFunc(reads, isSpan)
}

func (in *Intent) eachKey(do func(hash uint64, in *Intent)) {
	for _, w := range in.Writes {
		if !in.shares(w.Key) {
			do(hashOf(w.Key), in)
		}
	}
	for _, read := range in.Part.GetReads() {
		do(hashOf(read.Start), in)
	}
}

func (in *Intent) nonce() uint64 {
	if in.Part != nil {
		return in.Part.Attempt.Nonce
	}
	return idHash(in.Decides)
}

// OwnerOf returns the ID for a transaction's locks, which is made up if it has named none.
func OwnerOf(id *wire.TxnID, t *wire.Txn) uint64 { return cmp.Or(t.LockOwner, idHash(id)|1) }

// idHash tells callers' own IDs apart too, which have no nonce.
func idHash(id *wire.TxnID) uint64 {
	if id.GetNonce() != 0 {
		return id.Nonce
	}
	return hashOf(id.GetAnchor())
}

func sameID(a, b *wire.TxnID) bool {
	return a != nil && a.Nonce == b.Nonce && a.Born == b.Born && bytes.Equal(a.Anchor, b.Anchor)
}

// Add puts in a new intent, whose keys, Part and Decides must not change afterwards. A commit must lie above
// all earlier ones.
func (t *Table) Add(in *Intent) {
	t.all = append(t.all, in)
	if in.slot = len(t.all); in.Part != nil {
		t.parts++
		in.addsIn = addsIn(in.Part.Id.GetAnchor(), in.Part.Reads, in.Writes, in.Part.Adds)
	}
	t.byNonce.add(in.nonce(), in)
	if in.wide = in.isWide(); in.wide {
		t.wide = append(t.wide, in)
	} else {
		in.eachKey(t.byKey.add)
		t.sharers.add(in)
	}
}

// Delete takes out an intent, if it is there, and wakes whoever waits for it.
func (t *Table) Delete(in *Intent) {
	if in.slot == 0 {
		return
	}
	last := len(t.all) - 1
	t.all[in.slot-1], t.all[last].slot = t.all[last], in.slot
	t.all[last], in.slot = nil, 0
	if t.all = t.all[:last]; in.Part != nil {
		t.parts--
	}
	if !t.byNonce.drop(in) {
		t.byNonce.remove(in.nonce(), in)
	}
	if in.wide {
		t.wide = without(t.wide, in)
	} else {
		t.unindex(in)
	}
	in.gone.fire()
	in.changed.fire()
}

func (t *Table) unindex(in *Intent) {
	dropped := t.byKey.drop(in)
	if !dropped {
		in.eachKey(t.byKey.remove)
	}
	t.sharers.remove(in)
	if in.Resolving && in.Commit != 0 {
		dropped = t.written.drop(in)
		if !dropped {
			for _, w := range in.Writes {
				t.written.remove(hashOf(w.Key), in)
			}
		}
	}
}

// Decide notes the commit timestamp of one of the table's parts.
func (t *Table) Decide(part *Intent, ts hlc.Timestamp) {
	switch {
	case part.Commit == ts:
		return
	case part.wide:
		part.Commit = ts
	default:
		t.sharers.remove(part)
		part.Commit = ts
		t.sharers.add(part)
	}
	part.changed.fire()
}

// Resolve notes that the removal of one of the table's parts has been proposed.
func (t *Table) Resolve(part *Intent) {
	part.Resolving = true
	if part.Commit != 0 && !part.wide {
		for _, w := range part.Writes {
			t.written.add(hashOf(w.Key), part)
		}
	}
	part.changed.fire()
}

// Remove deletes the intents for which leave is true.
func (t *Table) Remove(leave func(*Intent) bool) {
	for _, in := range slices.Backward(t.all) {
		if leave(in) {
			t.Delete(in)
		}
	}
}

// Empty reports whether the table has no intent.
func (t *Table) Empty() bool { return len(t.all) == 0 }

// Find returns an intent that matches, or nil.
func (t *Table) Find(match func(*Intent) bool) *Intent { return first(t.all, match) }

func first(intents []*Intent, match func(*Intent) bool) *Intent {
	if i := slices.IndexFunc(intents, match); i >= 0 {
		return intents[i]
	}
	return nil
}

// writers visits the intents that write in [start, end). It may leave out commits later than one that it has visited.
// Of those that share a single key, it visits only the given ones.
func (t *Table) writers(start, end []byte, sharers []*Intent, visit func(*Intent)) {
	if t.Empty() {
		return
	}
	lists := [3][]*Intent{t.all}
	if len(end) == 0 {
		lists = [3][]*Intent{t.byKey.findKey(start), t.wide, sharers}
	}
	for _, list := range lists {
		for _, in := range list {
			if find(in.Writes, start, end) != nil {
				visit(in)
				if t.parts == 0 && len(end) == 0 {
					break
				}
			}
		}
	}
}

// Writer is [Pending.Writer] for all intents.
func (t *Table) Writer(start, end []byte, ts hlc.Timestamp) *Intent {
	return t.Past(0).Writer(start, end, ts)
}

// PreparedWriter is [Pending.PreparedWriter] for all parts.
func (t *Table) PreparedWriter(start, end []byte, ts hlc.Timestamp) *Intent {
	return t.Past(0).PreparedWriter(start, end, ts)
}

// Part returns the part that an attempt prepared under key, or nil.
func (t *Table) Part(key []byte, attempt uint64) *Intent {
	return first(t.byNonce.find(attempt), func(in *Intent) bool { return in.Part != nil && bytes.Equal(in.Part.Key, key) })
}

// Deciding returns the intent that is about to decide or bar a transaction, or nil (X4).
func (t *Table) Deciding(id *wire.TxnID) *Intent {
	return first(t.byNonce.find(idHash(id)), func(in *Intent) bool { return sameID(in.Decides, id) })
}

// Blocker returns an intent that must be gone before p can be evaluated, or nil. A part locks all
// that it read and wrote (X1). A commit in flight only holds up the validation of reads: writes and
// lookups may follow it through the log (X5). A written part blocks only reads from before it (X15).
func (t *Table) Blocker(p *Plan) (blocker *Intent) {
	if t.parts == 0 && len(p.Txn.Reads) == 0 {
		return nil
	}
	t.near(p, func(in *Intent) bool {
		if in.blocks(p) {
			in.inWay, blocker = true, cmp.Or(blocker, in)
		}
		// A large plan would meet a large intent again for each of their keys.
		return blocker != nil && (t.parts == 0 || p.large())
	})
	if blocker == nil && len(p.Adds) > 0 && t.parts >= wire.MaxSharers {
		return t.lastSharer(p.Adds)
	}
	return blocker
}

// lastSharer returns the part for which an add waits while the range is full, or nil. Those who wait then try again once
// the line is through, and not after each of its parts. A written part does not count: its sum is known, so it cannot overflow.
func (t *Table) lastSharer(adds []*command.Version) (last *Intent) {
	for _, add := range adds {
		if in := t.Past(anyTime).PreparedWriter(add.Key, nil, anyTime); in != nil && (last == nil || in.position() > last.position()) {
			last = in
		}
	}
	return last
}

// Before returns a part that must be decided or resolved before a committed one is written, or nil. It writes
// one of the same keys, and may commit lower. So each key's versions are stored in timestamp order (X9).
// Of several it picks the last, so that one's end does not wake all the others.
func (t *Table) Before(part *Intent) (last *Intent) {
	p, from := &Plan{Writes: part.Writes}, hlc.Timestamp(0)
	consider := func(in *Intent) bool {
		at := in.position()
		if from <= at && at <= part.Commit && in != part && in.Part != nil && !in.Resolving && shareKey(in.Writes, part.Writes) {
			last, from = in, at+1
		}
		return last != nil && p.large()
	}
	for _, w := range part.Writes {
		if in := t.sharers.before(part, w.Key); in != nil && consider(in) || first(t.byKey.findKey(w.Key), consider) != nil {
			return last
		}
	}
	first(t.wide, consider)
	return last
}

// near is Find for a match that only an intent can meet which has a key of p, and may not share that as a counter.
func (t *Table) near(p *Plan, match func(*Intent) bool) *Intent {
	if t.Empty() {
		return nil
	}
	if slices.ContainsFunc(p.Reads, isSpan) {
		return t.Find(match)
	}
	under := func(key []byte, sharers []*Intent) *Intent {
		if in := first(t.byKey.findKey(key), match); in != nil {
			return in
		}
		return first(sharers, match)
	}
	for _, read := range p.Guarded() {
		if in := under(read.Start, t.sharers.of(read.Start)); in != nil {
			return in
		}
	}
	for _, w := range p.Writes {
		if in := under(w.Key, t.sharers.against(p, w.Key)); in != nil {
			return in
		}
	}
	return first(t.wide, match)
}

// Newest returns a key's newest version among the commits in flight, or nil.
func (t *Table) Newest(key []byte) *wire.Row {
	newest := t.lastCommit(key)
	if newest == nil {
		return nil
	}
	return rowOf(find(newest.Writes, key, nil), newest.Timestamp)
}

func (t *Table) lastCommit(key []byte) (newest *Intent) {
	for _, list := range [2][]*Intent{t.byKey.findKey(key), t.wide} {
		for _, in := range slices.Backward(list) {
			if in.Part == nil && find(in.Writes, key, nil) != nil {
				if newest == nil || in.Timestamp > newest.Timestamp {
					newest = in
				}
				break
			}
		}
	}
	return newest
}

// Unapplied returns, by key, the newest versions in flight among those that p looks up. A commit is in flight beside a part
// only if it came after that was written.
func (t *Table) Unapplied(p *Plan) map[string]*wire.Row {
	return lookUpAll(p, func(key []byte) *wire.Row { return cmp.Or(t.Newest(key), t.Written(key, anyTime)) })
}

func lookUpAll(p *Plan, newest func(key []byte) *wire.Row) (rows map[string]*wire.Row) {
	for _, lookup := range p.Lookups() {
		if row := newest(lookup.Start); row != nil {
			if rows == nil {
				rows = map[string]*wire.Row{}
			}
			rows[string(row.Key)] = row
		}
	}
	return rows
}
