package mvcc

const (
	// A store's indexes and filters are left one part in indexedShare of its size, which is ample for large blocks.
	indexedShare = 64
	// With SharedMemory, newest versions get one part in hotShare of the store's size, or leastNewest if that is more.
	hotShare, leastNewest = 16, 128 << 20
)

// newestBytes returns the part of CacheBytes that goes to newest versions: half, or down to an eighth if the indexes need the rest.
// Unlike theirs, that memory is all taken once it is first used.
func (o Options) newestBytes(storeBytes int64) int64 {
	bytes := min(max(o.CacheBytes-storeBytes/indexedShare, o.CacheBytes/8), o.CacheBytes/2)
	if o.SharedMemory {
		return min(bytes, max(storeBytes/hotShare, leastNewest))
	}
	return bytes
}

// redivider returns what divides the cache again as the store's size changes. That empties the newest versions, so it waits
// until their part is off by a quarter.
func (e *Engine) redivider(newest int64) func(storeBytes int64) {
	return func(storeBytes int64) {
		if due := e.opts.newestBytes(storeBytes); max(due-newest, newest-due) > newest/4 {
			e.newest.resize(due)
			e.db.ShrinkCache(due - newest)
			newest = due
		}
	}
}
