package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"io"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// A snapshot may carry a table's block as the value of an entry with no key. The sender then does not decompress it, and the receiver
// does so only to check it.

var probeBlockKept = probe.New("snapshot_block_stored_as_it_came")

// WriteSnapshotInBlocks is WriteSnapshot for a receiver that takes stored blocks.
func (v *View) WriteSnapshotInBlocks(w io.Writer, s span.Span) error {
	frames, err := newFrameWriter(w, s, v.frameBytes)
	if err != nil {
		return err
	}
	stored, err := storedSpans(v.view, s)
	for i := 0; i < len(stored) && err == nil; i++ {
		err = v.writeBlocks(frames, stored[i])
	}
	if err != nil {
		return err
	}
	return frames.end()
}

func (v *View) writeBlocks(frames *frameWriter, keys span.Span) (err error) {
	var carrier entry.Entry
	it := v.view.Scan(keys, 0)
	for found := it.SeekGE(keys.Start); found && err == nil; found = it.Next() {
		if block := it.TakeBlock(v.leastBlockBytes); block != nil {
			carrier = entry.Append(carrier[:0], nil, 0, block)
			err = frames.add(carrier)
		} else {
			err = visitKey(it, frames.add)
		}
	}
	return cmp.Or(err, diskError("reading the store", it.Close()))
}

// addBlock takes a stored block. One that comes while the snapshot may still be small is taken apart.
func (st *Staged) addBlock(stored []byte) error {
	whole, visit := st.size > st.e.opts.BulkBytes, st.addEntry
	if whole {
		visit = func(e entry.Entry) error {
			if bytes.Equal(e.Key(), st.last.Key()) {
				return errBadSnapshot("has a block within a key")
			}
			return st.note(e)
		}
	}
	err := st.block.Open(stored, visit)
	if errors.Is(err, table.ErrDamaged) {
		return errBadSnapshot("has a malformed block")
	} else if err != nil || !whole {
		return err
	}
	probeBlockKept.Hit()
	st.closed = true
	return st.tables.AddBlock(&st.block)
}
