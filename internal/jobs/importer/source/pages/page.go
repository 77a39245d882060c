package pages

import (
	"errors"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// header is a page's, without its statistics. Its count of nulls is left out too, since Arrow's omits null and empty lists.
type header struct {
	Type        format.PageType `thrift:"1,required"`
	PlainBytes  int32           `thrift:"2,required"`
	StoredBytes int32           `thrift:"3,required"`
	Checksum    int32           `thrift:"4,optional"`
	V1          struct {
		Values      int32           `thrift:"1,required"`
		Encoding    format.Encoding `thrift:"2,required"`
		Definitions format.Encoding `thrift:"3,required"`
		Repetitions format.Encoding `thrift:"4,required"`
	} `thrift:"5,optional"`
	Dictionary struct {
		Values   int32           `thrift:"1,required"`
		Encoding format.Encoding `thrift:"2,required"`
	} `thrift:"7,optional"`
	V2 struct {
		Values          int32             `thrift:"1,required"`
		Encoding        format.Encoding   `thrift:"4,required"`
		DefinitionBytes int32             `thrift:"5,required"`
		RepetitionBytes int32             `thrift:"6,required"`
		Compressed      thrift.Null[bool] `thrift:"7,optional"`
	} `thrift:"8,optional"`
}

// page says where one is stored, and what it holds.
type page struct {
	header
	// at is the offset of the bytes that follow the header.
	at int64
	// values counts nulls too. It is zero for a page that is not of data.
	values   int
	encoding format.Encoding
}

func (p *page) end() int64 { return p.at + int64(p.StoredBytes) }

// levelBytes start a page of version 2, and are never compressed.
func (p *page) levelBytes() int { return int(p.V2.RepetitionBytes) + int(p.V2.DefinitionBytes) }

// readHeader reads that of the page at an offset.
func (s *stream) readHeader(offset int64) (*page, error) {
	p := &page{}
	if err := s.moveTo(offset); err != nil {
		return nil, err
	}
	if err := s.decode(&p.header); errors.Is(err, io.EOF) {
		return nil, errors.New("a column's pages run into the footer")
	} else if err != nil {
		return nil, err
	}
	p.at = s.offset()
	switch p.Type {
	case format.DataPage:
		p.values, p.encoding = int(p.V1.Values), p.V1.Encoding
	case format.DataPageV2:
		p.values, p.encoding = int(p.V2.Values), p.V2.Encoding
	}
	if min(p.PlainBytes, p.StoredBytes, p.V1.Values, p.Dictionary.Values, p.V2.Values, p.V2.DefinitionBytes, p.V2.RepetitionBytes) < 0 ||
		p.levelBytes() > int(min(p.PlainBytes, p.StoredBytes)) || p.end() > s.file.Size() {
		return nil, errors.New("a page's header has impossible sizes")
	}
	return p, nil
}

// load reads and decompresses a page, into old if that is large enough.
func (r *Reader) load(p *page, old []byte) ([]byte, error) {
	plain := resized(old, int(p.PlainBytes))
	stored := plain
	compressed := r.chunk.Codec != format.Uncompressed && (p.V2.Compressed.V || !p.V2.Compressed.Valid)
	if compressed {
		r.shared.stored = resized(r.shared.stored, int(p.StoredBytes))
		stored = r.shared.stored
	} else if p.StoredBytes != p.PlainBytes {
		return nil, errPageSize
	}
	if err := r.stream.moveTo(p.at); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(r.stream.buffered, stored); err != nil {
		return nil, err
	}
	if p.Checksum != 0 && uint32(p.Checksum) != crc32.ChecksumIEEE(stored) {
		return nil, errors.New("a page does not match its checksum")
	}
	if !compressed {
		return plain, nil
	}
	levels := copy(plain, stored[:p.levelBytes()])
	return plain, r.shared.expand(r.chunk.Codec, plain[levels:], stored[levels:])
}

// levels returns a page's repetition and definition levels, and where its values are.
func (p *page) levels(column *Column, data []byte) (repetitions, definitions runs, values cursor) {
	values = cursor{end: len(data)}
	take := func(highest int, encoding format.Encoding, bytesInV2 int32) runs {
		r := runs{width: bits.Len(uint(highest))}
		switch {
		case p.Type == format.DataPageV2:
			r.cursor = values.split(data, int(bytesInV2))
		case highest == 0:
		case encoding == format.BitPacked:
			r.cursor = values.split(data, (p.values*r.width+7)/8)
			r.packed, r.highFirst, r.bit, r.left = true, true, 8*r.at, p.values
		default:
			r.cursor = values.split(data, values.fixed(data, 4))
		}
		if highest == 0 {
			return runs{left: p.values}
		}
		return r
	}
	repetitions = take(column.Repeats, p.V1.Repetitions, p.V2.RepetitionBytes)
	definitions = take(column.Defined, p.V1.Definitions, p.V2.DefinitionBytes)
	return repetitions, definitions, values
}
