package mvcc

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// settleRow stores the cursor's version again with its import's commit timestamp in it, so that reading it needs
// the import's outcome no more. A dormant row is removed. It reports whether the version was one to settle.
func settleRow(c *cursor, b *bulk, settling Outcomes) bool {
	if settling == nil || c.Import == 0 || c.Committed != 0 {
		return false
	}
	committed := settling(c.Import)
	switch {
	case committed == 0:
		return false
	case c.Dormant():
		b.write(pebble.InternalKeyKindDelete, c.it.Key(), nil)
	default:
		value := binary.BigEndian.AppendUint64(append(make([]byte, 0, 17+len(c.Value)), markedFlag|committedFlag), c.Import)
		b.write(pebble.InternalKeyKindSet, c.it.Key(), append(binary.BigEndian.AppendUint64(value, committed), c.Value...))
	}
	return true
}
