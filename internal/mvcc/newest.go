package mvcc

import (
	"bytes"
	"hash/maphash"
	"sync"

	"github.com/tallowmere/waybill/internal/rows"
)

// newestCache holds the newest version of keys that were read lately, if that version is live and
// committed. Collection never removes such a version, so only writes have to tell the cache, which
// they do after Pebble shows them and before they return.
//
// Entries are packed into byte slices, which the garbage collector does not have to walk.
type newestCache struct {
	seed   maphash.Seed
	shards []newestShard
	// generationBytes bounds each of a shard's two generations.
	generationBytes int
}

// newestShard adds entries to young. When that is full, old is dropped and young takes its place.
// An entry that is read while old becomes young again.
type newestShard struct {
	mu         sync.Mutex
	young, old generation
	writes     ticket
	_          [48]byte // keeps shards on cache lines of their own
}

// ticket counts a shard's writes. What was read from Pebble may be cached only if none came since.
type ticket uint64

type generation struct {
	offsets map[uint64]uint32
	block   []byte
}

func newNewestCache(size int64) *newestCache {
	shards := min(max(size>>16, 1), 1024)
	return &newestCache{
		seed:   maphash.MakeSeed(),
		shards: make([]newestShard, shards),
		// About a fifth of the memory goes to the maps.
		generationBytes: int(min(size/shards*2/5, 1<<30)),
	}
}

func (n *newestCache) lock(key []byte) (*newestShard, uint64) {
	hash := maphash.Bytes(n.seed, key)
	s := &n.shards[(hash>>32)*uint64(len(n.shards))>>32]
	s.mu.Lock()
	return s, hash
}

func (g *generation) find(hash uint64, key []byte) (rows.Entry, bool) {
	offset, ok := g.offsets[hash]
	if !ok {
		return rows.Entry{}, false
	}
	v, _, err := rows.Cut(g.block[offset:])
	return v, err == nil && bytes.Equal(v.Key, key)
}

// get returns a copy of key's newest version or, if that is not cached, a ticket for fill.
func (n *newestCache) get(key []byte) (v rows.Entry, t ticket, ok bool) {
	s, hash := n.lock(key)
	defer s.mu.Unlock()
	v, young := s.young.find(hash, key)
	if !young {
		if v, ok = s.old.find(hash, key); !ok {
			return rows.Entry{}, s.writes, false
		}
	}
	v.Key, v.Value = key, cloneValue(v.Value)
	if !young {
		n.put(s, hash, v)
	}
	return v, 0, true
}

// fill offers a key's newest version, which was read after t was taken.
func (n *newestCache) fill(v rows.Entry, t ticket) {
	s, hash := n.lock(v.Key)
	defer s.mu.Unlock()
	if s.writes == t {
		n.put(s, hash, v)
	}
}

// wrote brings the cache up to date with a new version. It caches no key that was not cached.
func (n *newestCache) wrote(v rows.Entry) {
	s, hash := n.lock(v.Key)
	defer s.mu.Unlock()
	s.writes++
	cached, ok := s.young.find(hash, v.Key)
	if !ok {
		cached, ok = s.old.find(hash, v.Key)
	}
	if !ok || v.Timestamp < cached.Timestamp {
		return
	}
	delete(s.young.offsets, hash)
	delete(s.old.offsets, hash)
	if v.Import == 0 {
		n.put(s, hash, v)
	}
}

func (n *newestCache) put(s *newestShard, hash uint64, v rows.Entry) {
	const maxHeader = 32
	size := len(v.Key) + len(v.Value) + maxHeader
	if v.Deleted || size > n.generationBytes/4 {
		return
	}
	if len(s.young.block)+size > n.generationBytes {
		s.young, s.old = s.old, s.young
		s.young.empty()
	}
	if s.young.offsets == nil {
		s.young = generation{offsets: map[uint64]uint32{}, block: make([]byte, 0, n.generationBytes)}
	}
	s.young.offsets[hash] = uint32(len(s.young.block))
	s.young.block = rows.Append(s.young.block, v)
}

func (g *generation) empty() {
	clear(g.offsets)
	g.block = g.block[:0]
}

// forgetAll empties the cache.
func (n *newestCache) forgetAll() {
	for i := range n.shards {
		s := &n.shards[i]
		s.mu.Lock()
		s.writes++
		s.young.empty()
		s.old.empty()
		s.mu.Unlock()
	}
}
