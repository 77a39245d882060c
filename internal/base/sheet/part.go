package sheet

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/tallowmere/waybill/api"
)

// Codec says how a part is compressed.
type Codec uint8

// Snappy is what tables can read. Zstd is smaller and slower.
const (
	Plain Codec = iota
	Snappy
	Zstd
	codecBits = 2
)

// Part is a sheet's heads, its live values or its other values.
type Part struct {
	// Stored is under Codec, and has so many Bytes once it is decompressed.
	Stored []byte
	Codec  Codec
	Bytes  int

	content, spare []byte
}

// cut reads the part that data starts with.
func (p *Part) cut(data []byte) (rest []byte, err error) {
	head, at := uvarint(data, 0)
	if at > len(data) || head>>codecBits > uint64(len(data)-at) {
		return nil, errMalformed
	}
	end := at + int(head>>codecBits)
	p.Stored, p.Codec, p.content = data[at:end], Codec(head%(1<<codecBits)), nil
	switch p.Codec {
	case Plain:
		p.Bytes = len(p.Stored)
	case Snappy:
		p.Bytes, err = s2.DecodedLen(p.Stored)
	case Zstd:
		var frame zstd.Header
		err = frame.Decode(p.Stored)
		p.Bytes = int(min(frame.FrameContentSize, maxBytes+1))
	default:
		return nil, api.Errorf(api.Code_REFUSED, "a sheet of rows uses a codec that this program does not know: use a newer one")
	}
	if err != nil || p.Bytes > maxBytes {
		return nil, errMalformed
	}
	return data[end:], nil
}

func (p *Part) unpack() (err error) {
	if p.Codec == Plain {
		p.content = p.Stored
		return nil
	}
	// The zstd decoder is faster with room to overshoot.
	const slack = 64
	if p.spare = slices.Grow(p.spare[:0], p.Bytes+slack); p.Codec == Snappy {
		p.content, err = s2.Decode(p.spare[:p.Bytes], p.Stored)
	} else {
		decoder := decoders.Get().(*zstd.Decoder)
		p.content, err = decoder.DecodeAll(p.Stored, p.spare)
		decoders.Put(decoder)
	}
	if err != nil || len(p.content) != p.Bytes {
		return errMalformed
	}
	return nil
}

// Each coder serves one caller, so that a node has only as many as are in use. The blocks' hashes stand for their checksums.
var (
	decoders = sync.Pool{New: func() any {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(maxBytes)))
	}}
	encoders = sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithWindowSize(128<<10), zstd.WithLowerEncoderMem(true), zstd.WithSingleSegment(true), zstd.WithEncoderCRC(false)))
	}}
)

func must[T any](coder T, err error) T {
	if err != nil {
		panic(err) // the options are valid
	}
	return coder
}

// appendPart leaves content plain unless compression saves a sixteenth. It uses and returns spare.
func appendPart(dst, content []byte, codec Codec, spare []byte) (_, _ []byte) {
	const leastWorthTrying = 32
	packed := content
	switch {
	case len(content) < leastWorthTrying:
	case codec == Snappy:
		spare = s2.EncodeSnappy(spare[:cap(spare)], content)
		packed = spare
	case codec == Zstd:
		encoder := encoders.Get().(*zstd.Encoder)
		spare = encoder.EncodeAll(content, spare[:0])
		encoders.Put(encoder)
		packed = spare
	}
	if len(packed) >= len(content)-len(content)/16 {
		packed, codec = content, Plain
	}
	return append(binary.AppendUvarint(dst, uint64(len(packed))<<codecBits|uint64(codec)), packed...), spare
}
