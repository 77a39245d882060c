package lsm

// Each replica that comes or goes forces a flush, so several a second may each leave a young run with next to nothing
// in it. Those are slivers. Their number says little of how far compaction is behind, and slower writers would make no fewer.

const (
	// A sliver holds under one part in sliverShare of BufferBytes.
	sliverShare = 8
	// sliversPerRun count as one run against writers. They count at all because scans pay for each.
	sliversPerRun = 8
)

func (db *DB) sliverBytes() int64 { return db.opts.BufferBytes / sliverShare }

// writersBacklog is the backlog for those who only add to the buffer.
func (db *DB) writersBacklog(t *tree) int64 {
	var slivers int64
	for _, r := range t.young() {
		if r.bytes < db.sliverBytes() {
			slivers++
		}
	}
	return max(int64(len(t.young()))-slivers+slivers/sliversPerRun, db.backlogBySize(t))
}

// sliversToGather returns how many of the newest runs should merge with each other before a merge into a level goes on, or
// zero. Such a merge takes many seconds. It gets at least every second turn.
func (db *DB) sliversToGather(t *tree) (n int) {
	if !db.gathered && len(t.young()) >= urgentBacklog {
		var size int64
		for i, r := range t.young() {
			size += r.bytes
			if i+1 >= youngRuns && size < int64(i+1)*db.sliverBytes() {
				n = i + 1
			}
		}
	}
	db.gathered = n > 0
	return n
}
