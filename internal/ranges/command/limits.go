package command

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api"
)

// A committed entry that no replica can store would stop them all, and again at each start. So a holder checks these limits
// before it proposes (R17).
const (
	// maxKeyBytes leaves room in the engine's keys for a record's, which can be twice as long.
	maxKeyBytes = 4 * api.MaxKeyBytes
	// maxCommandBytes is below the largest value of the engine, frame of a snapshot, block of the shelf and message.
	maxCommandBytes = 7 * api.MaxTxnBytes

	// MaxStateBytes is the size beyond which no import's beginning and no merge takes a state. Every change writes all of it.
	MaxStateBytes = 16 << 20
	// CrowdedStateBytes is the size from which a range had better be split.
	CrowdedStateBytes = 2 << 20
)

// CheckRow refuses a key or a value that a replica could not store.
func CheckRow(key, value []byte) error {
	if len(key) > maxKeyBytes || len(value) > maxCommandBytes {
		return api.Errorf(api.Code_INVALID, "a key of %d bytes with a value of %d is too large to store", len(key), len(value))
	}
	return nil
}

// CheckWrites is CheckRow for each version.
func CheckWrites(writes []*Version) error {
	for _, w := range writes {
		if err := CheckRow(w.Key, w.Value); err != nil {
			return err
		}
	}
	return nil
}

// CheckLimits refuses a transaction's command that a replica could not store or pass on.
func (c *Command) CheckLimits() error {
	for _, r := range c.Records {
		if err := CheckRow(r.Key, r.Value); err != nil {
			return err
		}
	}
	if size := c.SizeVT(); size > maxCommandBytes {
		return api.Errorf(api.Code_INVALID, "the transaction would take %d bytes in one range's log, over the limit of %d", size, maxCommandBytes)
	}
	return CheckWrites(c.Writes)
}

// ImportsMiddle returns a key at which a split leaves at least a quarter of the imports that cover keys wholly on each side, or nil.
func (s *State) ImportsMiddle() []byte {
	var starts, ends [][]byte
	for _, imp := range s.Imports {
		if covered := slices.Concat(imp.Spans, imp.Stamped); len(covered) > 0 {
			all := spansOf(setOf(covered))
			starts, ends = append(starts, all[0].Start), append(ends, all[len(all)-1].End)
		}
	}
	if len(starts) < 2 {
		return nil
	}
	slices.SortFunc(starts, bytes.Compare)
	slices.SortFunc(ends, bytes.Compare)
	middle := starts[len(starts)/2]
	middle = middle[:min(len(middle), 1+api.MaxKeyBytes)] // A span's bound may be longer than a key.
	if bytes.Compare(ends[len(ends)/4], middle) > 0 {
		return nil
	}
	return middle
}
