package readtrack

import (
	"hash/crc32"

	"github.com/tallowmere/waybill/internal/hlc"
)

// Detail divides a range's reads into those of one key, by class, and all others.
type Detail struct {
	Spans Mark
	Keys  [64]hlc.Timestamp
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (d *Detail) class(key []byte) *hlc.Timestamp {
	return &d.Keys[crc32.Checksum(key, castagnoli)%uint32(len(d.Keys))]
}

// Record notes a read at ts of the span from start to end or, if end is empty, of the key at start.
func (d *Detail) Record(start, end []byte, ts hlc.Timestamp) {
	if len(end) > 0 {
		d.Spans.Record(ts)
	} else if class := d.class(start); *class < ts {
		*class = ts
	}
}

// Next returns a timestamp, at least from, at which a write of key changes no answer already given.
func (d *Detail) Next(key []byte, from hlc.Timestamp) hlc.Timestamp {
	return max(d.Spans.Next(from), *d.class(key)+1)
}
