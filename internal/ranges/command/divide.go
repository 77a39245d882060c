package command

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Divide cuts a part that has keys on both sides of key. The first half keeps the part's name and results, and lists the second.
func (p *Part) Divide(key []byte, now hlc.Timestamp) [2]*Part {
	near, far := span.Span{Start: keys.All.Start, End: key}, span.Span{Start: key, End: keys.All.End}
	if bytes.Compare(p.Key, key) >= 0 {
		near, far = far, near
	}
	kept, piece := p.Clip(near), p.Clip(far)
	piece.Results, piece.Pieces = nil, nil
	if len(piece.Writes) > 0 {
		piece.Key = piece.Writes[0].Key
	} else {
		piece.Key = piece.Reads[0].Start
	}
	kept.Pieces, kept.Divided = append(kept.Pieces, piece.Key), now
	return [2]*Part{kept, piece}
}

// Clip returns a copy with only the reads and writes in a span.
func (p *Part) Clip(to span.Span) *Part {
	clipped := p.CloneVT()
	outside := func(v *Version) bool { return !to.Contains(v.Key) }
	clipped.Reads, clipped.Writes, clipped.Adds = nil, slices.DeleteFunc(clipped.Writes, outside), slices.DeleteFunc(clipped.Adds, outside)
	for _, read := range p.Reads {
		if to.Covers(read.Span()) {
			clipped.Reads = append(clipped.Reads, read)
		} else if to.Overlaps(read.Span()) {
			clipped.Reads = append(clipped.Reads, wire.NewSpan(to.Intersect(read.Span())))
		}
	}
	return clipped
}
