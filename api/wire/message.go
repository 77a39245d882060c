package wire

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

const messagesTag = 6<<3 | byte(protowire.BytesType)

// AppendMessageHeader starts a message of the given size in an encoded PeerBatch.
func AppendMessageHeader(batch []byte, size int) []byte {
	return protowire.AppendVarint(append(batch, messagesTag), uint64(size))
}

// spareMessages is used in place of the generated pool, which clears each message and entry with an atomic write. That waits for all earlier writes' cache misses.
var spareMessages = sync.Pool{New: func() any { return &RangeMessage{} }}

// NewRangeMessage returns an empty message. One that was recycled is likely to be in the processor's cache, as fresh memory never is.
func NewRangeMessage() *RangeMessage { return spareMessages.Get().(*RangeMessage) }

// Split is UnmarshalVTUnsafe, except that the messages come from their pool.
func (b *PeerBatch) Split(frame []byte) error {
	for len(frame) > 0 && frame[0] == messagesTag {
		encoded, n := protowire.ConsumeBytes(frame[1:])
		if n < 0 {
			return ErrGarbled
		}
		m := NewRangeMessage()
		if err := m.UnmarshalVTUnsafe(encoded); err != nil {
			return err
		}
		b.Messages, frame = append(b.Messages, m), frame[1+n:]
	}
	return b.UnmarshalVTUnsafe(frame)
}

// AddEntry adds a normal entry, in the memory of one that the message had before it was recycled.
func (m *RangeMessage) AddEntry(index, term uint64, data []byte) {
	n := len(m.Entries)
	if m.Entries = slices.Grow(m.Entries, 1)[:n+1]; m.Entries[n] == nil {
		m.Entries[n] = &Entry{}
	}
	e := m.Entries[n]
	e.Index, e.Term, e.Data = index, term, data
}

// Recycle gives a message and its entries to the pool. Nothing else may refer to them, but only to their bytes.
func (m *RangeMessage) Recycle() {
	const mostEntries = 16
	if cap(m.Entries) > mostEntries {
		m.Entries = nil
	}
	for _, e := range m.Entries {
		*e = Entry{}
	}
	*m = RangeMessage{Entries: m.Entries[:0]}
	spareMessages.Put(m)
}

// Weight estimates the memory that a message takes, more cheaply than its encoded size.
func (m *RangeMessage) Weight() int {
	const perMessage, perEntry = 192, 96
	n := perMessage + len(m.Context)
	for _, e := range m.Entries {
		n += perEntry + len(e.Data)
	}
	return n
}
