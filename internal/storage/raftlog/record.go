package raftlog

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"github.com/tallowmere/waybill/api"
)

// The bits of a record's first byte.
const (
	flagReset byte = 1 << iota
	flagState
	flagEntries
	// flagKeep marks what Cut carries forward. It sets the base as flagReset does, but entries above
	// the base stay, and its own entries replace only themselves.
	flagKeep
	flagDrop
	flagNote
)

// A record is one atomic change: to a group, or to a note.
type record struct {
	flags       byte
	group       GroupID
	base        Position
	state       HardState
	first       uint64 // the index of refs[0]
	refs        []ref  // set by decode
	name, value []byte
}

// A ref locates an entry's payload, which is its type byte and its data. It holds no pointers,
// since there are millions. The zero ref stands for an entry that recovery has not met yet.
type ref struct {
	term    uint64
	address uint64
	size    uint32
	sum     uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendBytes(b, value []byte) []byte {
	return append(appendNumbers(b, uint64(len(value))), value...)
}

func appendRecord(b []byte, r *record, entries []Entry) []byte {
	if r.flags == flagNote {
		return appendBytes(appendBytes(append(b, flagNote), r.name), r.value)
	}
	flags := r.flags
	if len(entries) > 0 {
		flags |= flagEntries
	}
	b = appendNumbers(append(b, flags), r.group.Range, uint64(r.group.Serial))
	if flags&(flagReset|flagKeep) != 0 {
		b = appendNumbers(b, r.base.Index, r.base.Term)
	}
	if flags&flagState != 0 {
		b = appendNumbers(b, r.state.Term, r.state.Vote, r.state.Commit)
	}
	if len(entries) > 0 {
		b = appendNumbers(b, entries[0].Index, uint64(len(entries)))
	}
	for _, e := range entries {
		b = appendNumbers(b, e.Term, uint64(1+len(e.Data)))
		b = append(append(b, byte(e.Type)), e.Data...)
	}
	return b
}

// decode reads the record at the start of b, which lies at the given address, and returns its length.
func (r *record) decode(address uint64, b []byte) (int, error) {
	in := reader{rest: b}
	*r = record{flags: byte(in.number(uint64(flagNote))), refs: r.refs[:0]}
	if r.flags == flagNote {
		r.name, r.value = in.bytes(), in.bytes()
	} else {
		r.group = GroupID{in.number(math.MaxUint64), uint32(in.number(math.MaxUint32))}
	}
	if r.flags&(flagReset|flagKeep) != 0 {
		r.base = Position{in.number(math.MaxInt64), in.number(math.MaxUint64)}
	}
	if r.flags&flagState != 0 {
		r.state = HardState{in.number(math.MaxUint64), in.number(math.MaxUint64), in.number(math.MaxUint64)}
	}
	if r.flags&flagEntries != 0 {
		r.first = in.number(math.MaxInt64)
		for n := in.number(uint64(len(b))); n > 0 && !in.bad; n-- {
			term, payload := in.number(math.MaxUint64), in.bytes()
			at := address + uint64(len(b)-len(in.rest)-len(payload))
			r.refs = append(r.refs, ref{term, at, uint32(len(payload)), checksum(payload)})
		}
	}
	if in.bad || !r.wellFormed() {
		return 0, api.Errorf(api.Code_DAMAGED, "a record is malformed")
	}
	return len(b) - len(in.rest), nil
}

func (r *record) wellFormed() bool {
	if r.flags&flagEntries == 0 {
		return r.flags != 0
	}
	return r.first > r.base.Index && len(r.refs) > 0 && !slices.ContainsFunc(r.refs, ref.missing)
}

func (r ref) missing() bool { return r.size == 0 }

// A reader takes fields off a buffer. After a bad one it returns zeros.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) number(limit uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || v > limit {
		*r = reader{bad: true}
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) bytes() []byte {
	n := r.number(math.MaxUint32)
	if n > uint64(len(r.rest)) {
		*r = reader{bad: true}
		return nil
	}
	b := r.rest[:n]
	r.rest = r.rest[n:]
	return b
}
