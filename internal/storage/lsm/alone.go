package lsm

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// Alone looks whether the entries of s start with all those of one table, and no others among them. If so it returns the
// table's description, and where that part of s ends. It reads only a few blocks.
func (v View) Alone(s span.Span) (info table.Info, end []byte, err error) {
	var first *slice
	var others []run
	for i, r := range v.state.runs {
		if at := r.from(s.Start); at < len(r.slices) && (first == nil || bytes.Compare(r.slices[at].End, first.End) < 0) {
			first, others = &r.slices[at], append(append(others[:0], v.state.runs[:i]...), v.state.runs[i+1:]...)
		}
	}
	if first == nil || !s.Covers(first.Span) {
		return info, nil, nil
	}
	if keys, err := keysOf(&first.file.Table); err != nil || !first.Covers(keys) {
		return info, nil, err
	}
	if mixed, err := newIterator(v.state.active, v.end, v.state.frozen, others, span.Span{Start: s.Start, End: first.End}, 0).any(); mixed || err != nil {
		return info, nil, err
	}
	return first.file.Info, bytes.Clone(first.End), nil
}
