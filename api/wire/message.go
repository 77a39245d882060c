package wire

import "google.golang.org/protobuf/encoding/protowire"

const messagesTag = 6<<3 | byte(protowire.BytesType)

// AppendMessageHeader starts a message of the given size in an encoded PeerBatch.
func AppendMessageHeader(batch []byte, size int) []byte {
	return protowire.AppendVarint(append(batch, messagesTag), uint64(size))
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
