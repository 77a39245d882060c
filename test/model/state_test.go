package model

import (
	"bytes"
	"hash/maphash"
	"slices"
)

const (
	maxVoters  = 5
	maxOffices = 3
	// maxEntries is a write for each office, and a lease record for each but the first.
	maxEntries = 2*maxOffices - 1
)

// An office is one campaign, and the lease that may follow. They are numbered from 1, and the first is serving when a history begins.
type officeID uint8

// An entry is a lease record or a write. Each office has one of each at most.
type entry uint8

func leaseRecord(o officeID) entry { return entry(2 * o) }
func write(o officeID) entry       { return entry(2*o + 1) }
func (e entry) office() officeID   { return officeID(e / 2) }
func (e entry) isWrite() bool      { return e%2 == 1 }

type log struct {
	n       uint8
	entries [maxEntries]entry
}

func (l *log) add(e entry) { l.entries[l.n], l.n = e, l.n+1 }

func (l log) upTo(n uint8) (prefix log) {
	prefix.n = uint8(copy(prefix.entries[:], l.entries[:min(n, l.n)]))
	return prefix
}

func (l log) beginsWith(prefix log) bool { return l.upTo(prefix.n) == prefix }

func (l log) last() entry {
	if l.n == 0 {
		return 0
	}
	return l.entries[l.n-1]
}

// toLastWrite leaves out the lease records at the end, which change no row.
func (l log) toLastWrite() log {
	for l.n > 0 && !l.last().isWrite() {
		l = l.upTo(l.n - 1)
	}
	return l
}

// weight is what a vote or a report counts for.
type weight uint8

const (
	silent weight = iota
	doubtful
	sure
)

// tie is what the owner of one office knows of a voter. Keeping it with the voter lets voters be sorted, so that mirror images are one state.
type tie struct {
	vote weight
	// predates says that the campaign began before the voter last started.
	predates bool
	acked    uint8
	// supported is the long promise, and permitted the short one.
	supported, permitted bool
	// high says that the voter has granted the higher of two ceilings. reportedLow is its word that it has not granted that to the first office.
	high        bool
	reportedLow weight
}

type voter struct {
	// These are on its disk.
	term  uint8
	voted officeID
	log   log

	// zone is zero if no other voter shares it.
	zone uint8
	// fragile says that its disk may yet be put back.
	fragile bool
	inDoubt bool
	// since is where its holder's log ended when that vouched for it.
	since uint8
	// committed is how much of its log it knows to be committed.
	committed uint8
	// chose is the office that it has voted for since it started, and owns the one that it campaigns for or leads.
	chose, backs, owns officeID
	grantedHigh        bool
	ties               [maxOffices + 1]tie

	// These are for the hedged read: whether this voter took it, has said where its log ends, and the last entry that it then vouched for.
	reads, told bool
	agreed      entry
}

func (v *voter) weight() weight {
	if v.inDoubt {
		return doubtful
	}
	return sure
}

type phase uint8

const (
	vacant phase = iota
	campaigning
	leading
	serving
	over
)

type office struct {
	term  uint8
	phase phase
	// passes says that its write is so young that reads may pass it.
	passes bool
}

type state struct {
	voters   [maxVoters]voter
	offices  [maxOffices + 1]office
	restarts uint8
	// target is how far the hedged read must apply.
	target uint8

	// No voter sees the rest. It is the record by which a history is judged.

	// chosen is all that anybody has taken for committed.
	chosen log
	// shown is the index of the newest write that a client has heard of, and owed what that was when the hedged read began.
	shown, owed uint8
	// readHigh says that the first office has served a read or an early vote up to the higher ceiling, and wroteLow that a later one starts beneath that.
	readHigh, wroteLow bool
	broken             breach
}

type breach uint8

const (
	lostWrite breach = iota + 1
	staleRead
	writeBeneathRead
)

func (b breach) String() string {
	return [...]string{"nothing", "a lost write", "a stale read", "a write beneath a read"}[b]
}

var seed = maphash.MakeSeed()

func bit(b bool) byte {
	if b {
		return 1
	}
	return 0
}

func (l log) pack(dst []byte) []byte {
	var packed uint16
	for _, e := range l.entries[:l.n] {
		packed = packed<<3 | uint16(e)
	}
	return append(dst, byte(packed>>8), byte(packed))
}

func (v *voter) pack(dst []byte) []byte {
	chose := byte(v.chose) * bit(v.inDoubt) // It matters to no other voter.
	dst = append(v.log.pack(dst),
		v.term<<5|bit(v.voted != 0)<<3|v.committed, v.zone<<6|chose<<4|byte(v.backs)<<2|byte(v.owns),
		byte(v.agreed)<<5|bit(v.fragile)<<4|bit(v.inDoubt)<<3|bit(v.grantedHigh)<<2|bit(v.reads)<<1|bit(v.told))
	dst = append(dst, v.since)
	for _, t := range v.ties[1:] {
		dst = append(dst, byte(t.vote)<<6|t.acked<<3|bit(t.supported)<<2|bit(t.permitted)<<1|bit(t.high), byte(t.reportedLow)<<1|bit(t.predates))
	}
	return dst
}

// key is the same for states that differ only in the order of their voters. It is a hash, so that the largest scenes fit in memory.
// Among 100 million states, two share one in about one search of 3,700.
func (s *state) key(n int) uint64 {
	var room [maxVoters][16]byte
	voters := make([][]byte, n, maxVoters)
	for i := range voters {
		voters[i] = s.voters[i].pack(room[i][:0])
	}
	slices.SortFunc(voters, bytes.Compare)
	key := append(s.chosen.pack(make([]byte, 0, 80)), s.restarts<<3|s.target, s.shown<<5|s.owed<<2|bit(s.readHigh)<<1|bit(s.wroteLow))
	for _, o := range s.offices[1:] {
		key = append(key, o.term<<4|byte(o.phase)<<1|bit(o.passes))
	}
	for _, v := range voters {
		key = append(key, v...)
	}
	return maphash.Bytes(seed, key)
}
