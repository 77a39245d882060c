package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/sheet"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// SheetBytes returns the size of sheet that suits this store's tables.
func (e *Engine) SheetBytes() int { return e.db.BlockBytes() }

var errBadSheets = api.Errorf(api.Code_INVALID, "sheets to ingest must have live rows within their span and the limits, in key order, and values that a table can read")

// TableOfSheets is Table for the live rows of some sheets, which must lie in s. Each sheet becomes a block, with its values as they are stored.
// It appends the table to dst.
func (e *Engine) TableOfSheets(dst, sheets []byte, s span.Span, ts hlc.Timestamp, importID uint64) ([]byte, error) {
	if ts == 0 || importID == 0 || len(sheets) == 0 {
		return nil, api.Errorf(api.Code_INVALID, "an ingest needs a timestamp, an import and rows")
	}
	file := bytes.NewBuffer(append(make([]byte, 0, len(dst)+len(sheets)+len(sheets)/6), dst...))
	w, tag := table.NewWriter(file, e.db.BlockBytes()), binary.BigEndian.AppendUint64([]byte{0}, importID)
	var one sheet.Sheet
	var key []byte
	for len(sheets) > 0 {
		var err error
		if sheets, err = one.Cut(sheets); err != nil {
			return nil, err
		}
		follows := key == nil || bytes.Compare(key[1:], one.Key(0)) < 0
		if !follows || one.Sum.Rows == 0 || one.Live.Codec == sheet.Zstd || !s.Contains(one.Key(0)) || !s.Contains(one.LastKey()) {
			return nil, errBadSheets
		}
		longest := api.MaxValueBytes
		if tag[0] = taggedFlag; one.Authors {
			tag[0], longest = taggedFlag|authorFlag, longest+1+rows.MaxAuthorBytes
		}
		for i := range one.Len() {
			size, live := one.LiveBytes(i)
			if !live {
				continue
			}
			if n := len(keys.Bare(one.Key(i))); n == 0 || n > api.MaxKeyBytes || size > longest {
				return nil, errBadSheets
			}
			key = appendVersionKey(key[:0], one.Key(i))
			w.AddPackedKey(key, ts, size)
		}
		w.EndPacked(tag, one.Live.Stored, one.Live.Codec == sheet.Snappy)
	}
	_, err := w.Finish()
	return file.Bytes(), diskError("making a table", err)
}
