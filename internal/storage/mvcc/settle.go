package mvcc

import (
	"encoding/binary"
)

// settleRow stores the cursor's version again with its import's commit timestamp in it, so that reading it needs
// the import's outcome no more. A dormant row is removed. It reports whether the version was one to settle.
func settleRow(c *cursor, b *Batch, settling Outcomes) bool {
	if settling == nil || c.Import == 0 || c.Committed != 0 {
		return false
	}
	committed := settling(c.Import)
	switch {
	case committed == 0:
		return false
	case c.Dormant():
		b.eraseVersion(c.Key, c.Timestamp)
	default:
		head := binary.BigEndian.AppendUint64(append(b.head[:0], taggedFlag|committedFlag), c.Import)
		if c.Deletes() {
			head[0] |= importsDeletion
		}
		b.addVersion(c.Key, c.Timestamp, appendAuthor(binary.BigEndian.AppendUint64(head, committed), 0, c.Author), c.Value)
	}
	return true
}
