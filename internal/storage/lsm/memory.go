package lsm

// A page of an index or a filter that is not cached costs a get one more read. So a tree's shape follows what its cache can hold.

// outgrown reports whether the system's cache holds little of a tree. The DB's own is a quarter of the memory by default.
func (db *DB) outgrown(t *tree) bool {
	const cachesPerTree = 32
	return t.fileBytes > cachesPerTree*db.opts.CacheBytes
}

// smallBlockBytes is the size of blocks in a small tree, and in the small runs of any.
func (db *DB) smallBlockBytes() int { return int(min(db.opts.BufferBytes*db.opts.Scale/256, 4<<10)) }

// BlockBytes returns the size of blocks for the bulk of the tree. They grow with it, so that its indexes take no more than
// about a quarter of the cache: a larger block costs a read some microseconds, and a page of index that is not cached a second read.
func (db *DB) BlockBytes() int {
	// The index of small blocks takes one part in indexShare of their size. A tree of under leastBuffers is likely to be in memory.
	const indexShare, cacheShare, mostGrowth, leastBuffers = 76, 4, 8, 8
	t, small := db.state.Load().tree, int64(db.smallBlockBytes())
	if t.fileBytes < leastBuffers*db.opts.BufferBytes && !db.outgrown(t) {
		return int(small)
	}
	return int(min(max(t.fileBytes/indexShare*cacheShare/max(db.opts.CacheBytes/small, 1), small), mostGrowth*small))
}

// blockBytesFor returns the size of blocks for a new run of about so many bytes.
func (db *DB) blockBytesFor(t *tree, runBytes int64, young bool) int {
	// A run of one part in bulkShare of the tree gets the blocks of its bulk.
	const bulkShare = 256
	if runBytes < t.dataBytes/bulkShare || young && !db.outgrown(t) {
		return db.smallBlockBytes()
	}
	return db.BlockBytes()
}

// crowdsCache reports whether young runs of so many bytes should go to the lowest level for their filters' sake. Every get asks
// those, and they take about a 25th of their runs. Only a tree without tiers lets these runs grow so large beside it.
func (db *DB) crowdsCache(t *tree, youngBytes int64) bool {
	const cachesPerYoung, mostRewritten = 8, 16
	return db.outgrown(t) && !db.usesTiers(t) && youngBytes >= max(cachesPerYoung*db.opts.CacheBytes, t.baseBytes()/mostRewritten)
}
