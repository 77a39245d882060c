package feed

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

const millisecond = hlc.Timestamp(time.Millisecond)

// A mark is a hash of a span. It decides the digits below the millisecond of those of the span's positions that have a receipt (F5).
// Stored positions depend on it, so it must never change.
type mark uint64

func markOf(s span.Span) mark {
	sum := sha256.Sum256(slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(s.Start))), s.Start, s.End))
	return mark(binary.BigEndian.Uint64(sum[:]))
}

// digits end in 7, which a coarse clock does not show, and a time that was raised by one seldom has.
func (m mark) digits() hlc.Timestamp { return hlc.Timestamp(m)%(millisecond/10)*10 + 7 }

func (m mark) isOn(at hlc.Timestamp) bool { return at%millisecond == m.digits() }

// next returns the first marked time at or after another.
func (m mark) next(at hlc.Timestamp) hlc.Timestamp {
	return at + (m.digits()+millisecond-at%millisecond)%millisecond
}

// avoid returns the first time at or after another that F3 checks, and that needs no receipt.
func (m mark) avoid(at hlc.Timestamp) hlc.Timestamp {
	if m.isOn(at) || !hlc.IsPosition(at) {
		return at + 1
	}
	return at
}
