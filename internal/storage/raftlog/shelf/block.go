package shelf

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// Block is some consecutive entries of one replica's log, as they are stored and sent: a length, a checksum of the rest, the
// last entry's place, and a compressed append.
type Block []byte

const (
	checkedFrom = 8
	blockHead   = checkedFrom + placeBytes
	// maxBlockBytes is well above the largest entry.
	maxBlockBytes = 8 * api.MaxTxnBytes
)

// Place names an entry of one replica's log.
type Place struct {
	Range  uint64
	Serial uint32
	Index  uint64
}

// An encoded place starts with replicaBytes that name its replica. Places sort as their encodings do.
const placeBytes, replicaBytes = 20, 12

func (p Place) append(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(dst, p.Range), p.Serial), p.Index)
}

func checksum(b []byte) uint32 { return crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)) }

var errBadBlock = api.Errorf(api.Code_NOT_FOUND, "a block of shelved entries is damaged")

// pack makes a block of an append, whose From is the replica that it is kept for.
func pack(m *wire.RangeMessage) (Block, error) {
	encoded, err := m.MarshalVT()
	if err != nil {
		return nil, err
	}
	b := make([]byte, checkedFrom, blockHead+s2.MaxEncodedLen(len(encoded)))
	b = Place{m.Range, m.From, m.Index + uint64(len(m.Entries))}.append(b)
	b = b[:blockHead+len(s2.Encode(b[blockHead:cap(b)], encoded))]
	binary.BigEndian.PutUint32(b, uint32(len(b)))
	binary.BigEndian.PutUint32(b[4:], checksum(b[checkedFrom:]))
	return b, nil
}

// ReadBlock reads and checks the next block. It returns io.EOF if there is none.
func ReadBlock(r io.Reader) (Block, error) {
	var head [checkedFrom]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(head[:])
	if size < blockHead || size > maxBlockBytes {
		return nil, errBadBlock
	}
	b := make(Block, size)
	if _, err := io.ReadFull(r, b[copy(b, head[:]):]); err != nil {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "a block of shelved entries was cut short: %v", err)
	}
	if checksum(b[checkedFrom:]) != binary.BigEndian.Uint32(b[4:]) {
		return nil, errBadBlock
	}
	return b, nil
}

func (b Block) place() []byte { return b[checkedFrom:][:placeBytes] }

// Last returns the index of the last entry.
func (b Block) Last() uint64 { return binary.BigEndian.Uint64(b.place()[replicaBytes:]) }

// Unpack returns the entries, with the index and the term of the one before them.
func (b Block) Unpack() (*wire.RangeMessage, error) {
	if size, err := s2.DecodedLen(b[blockHead:]); err != nil || size > maxBlockBytes {
		return nil, errBadBlock
	}
	encoded, err := s2.Decode(nil, b[blockHead:])
	if err != nil {
		return nil, errBadBlock
	}
	m := &wire.RangeMessage{}
	if err := m.UnmarshalVTUnsafe(encoded); err != nil || len(m.Entries) == 0 {
		return nil, errBadBlock
	}
	return m, nil
}
