package mvcc

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// newestCache holds the newest version of keys that were read lately, if that version is live and
// committed. Collection never removes such a version, so only writes have to tell the cache, which
// they do after the tree shows them and before they return.
//
// It is one block of memory outside the Go heap. A hit touches one line of an index and the entry itself:
// on this path the processor's cache misses cost more than everything else together.
type newestCache struct {
	seed   maphash.Seed
	shards []newestShard
	// memory is as large as the cache may become. The shards lie at its start, with so many buckets each.
	memory  []byte
	buckets atomic.Uint64
	// sizing is held while pages of memory are fetched or given up.
	sizing sync.Mutex

	// The first touch of a huge page can take milliseconds, and a few hundred keys touch them all. So a large cache
	// is not used until it has been missed often, and its memory has then been fetched off the requests' path.
	ready      atomic.Bool
	misses     atomic.Int64
	populating sync.WaitGroup
}

// newestShard writes entries round and round a ring. One that is read shortly before it would be
// overwritten is written again.
type newestShard struct {
	mu     sync.Mutex
	writes atomic.Uint64
	// head counts the bytes ever written to the ring. A position on that count is valid for one lap.
	head uint64
	// index is buckets of slots. A slot is a position, shifted above a few bits of its key's hash.
	index, ring []byte
	// voids are the latest spans that were forgotten. Entries from before floor may lie in earlier ones.
	voids []void
	floor uint64
	// voided is the head of the last void.
	voided uint64
	hits   uint64
	_      [8]byte // keeps shards on cache lines of their own
}

// void spoils the entries of a span that were written before head.
type void struct {
	span *span.Span
	head uint64
}

// ticket counts a shard's writes. What was read from the tree may be cached only if none came since.
type ticket uint64

// noTicket matches no shard's count.
const noTicket = ^ticket(0)

const (
	slotBytes   = 8
	bucketBytes = 8 * slotBytes
	tagBits     = 12
	// An entry's header is its timestamp, its import, and the lengths of its key and value.
	entryHeader = 24
	// indexShare is the part of a shard, as a divisor, that goes to its index.
	indexShare = 16
	// bytesPerBucket includes its part of the ring.
	bytesPerBucket = bucketBytes * indexShare
	maxVoids       = 64
	// A cache above readyBytes gets its memory after missesUntilWanted reads.
	readyBytes, missesUntilWanted = 8 << 20, 1024
)

// newNewestCache returns a cache of some size, which can be resized up to most.
func newNewestCache(size, most int64) (*newestCache, error) {
	n := &newestCache{seed: maphash.MakeSeed(), shards: make([]newestShard, min(max(size>>16, 1), 1024))}
	var err error
	if n.memory, err = mapMemory(len(n.shards) * int(n.bucketsFor(most)) * bytesPerBucket); err != nil {
		return nil, err
	}
	n.buckets.Store(n.bucketsFor(size))
	for i := range n.shards {
		n.shards[i].moveTo(n.placeOf(i))
	}
	n.ready.Store(size <= readyBytes)
	return n, nil
}

func (n *newestCache) bucketsFor(size int64) uint64 {
	return uint64(max(int(size)/len(n.shards)/bytesPerBucket, 1))
}

// used returns the memory that the shards lie in.
func (n *newestCache) used() []byte {
	return n.memory[:len(n.shards)*int(n.buckets.Load())*bytesPerBucket]
}

func (n *newestCache) placeOf(shard int) []byte {
	size := int(n.buckets.Load()) * bytesPerBucket
	return n.memory[shard*size:][:size]
}

// moveTo empties the shard, and gives it memory whose index is clear.
func (s *newestShard) moveTo(memory []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.index, s.ring = memory[:len(memory)/indexShare], memory[len(memory)/indexShare:]
	s.head += uint64(len(s.ring)) + 1 // so that an empty slot is too old
}

// resize empties the cache. Each shard spends the meantime in a little memory of its own, so no read or write waits for this.
func (n *newestCache) resize(size int64) {
	n.sizing.Lock()
	defer n.sizing.Unlock()
	for i := range n.shards {
		n.shards[i].moveTo(make([]byte, bytesPerBucket))
	}
	giveUp(n.used())
	n.buckets.Store(n.bucketsFor(size))
	if n.ready.Load() {
		populate(n.used())
	}
	for i := range n.shards {
		place := n.placeOf(i)
		if n.ready.Load() { // Memory that was used and given up may still have its content.
			clear(place[:len(place)/indexShare])
		}
		n.shards[i].moveTo(place)
	}
}

func (n *newestCache) close() error {
	n.populating.Wait()
	return unmapMemory(n.memory)
}

func (n *newestCache) missedUnready() {
	if n.misses.Add(1) == missesUntilWanted {
		n.populating.Go(func() {
			n.sizing.Lock()
			defer n.sizing.Unlock()
			populate(n.used())
			n.ready.Store(true)
		})
	}
}

func (n *newestCache) shardOf(hash uint64) uint64     { return (hash >> 48) * uint64(len(n.shards)) >> 16 }
func (n *newestCache) shard(hash uint64) *newestShard { return &n.shards[n.shardOf(hash)] }

func bucketOf(hash, buckets uint64) uint64 { return uint64(uint32(hash>>tagBits)) * buckets >> 32 }

// bucketAt returns where in memory a key's bucket is.
func (n *newestCache) bucketAt(hash, buckets uint64) uint64 {
	return (n.shardOf(hash)*buckets*indexShare + bucketOf(hash, buckets)) * bucketBytes
}

func (n *newestCache) hash(key []byte) uint64 { return maphash.Bytes(n.seed, key) }

// fetchedAtOnce is about how many cache misses a processor can wait for at once.
const fetchedAtOnce = 16

// fetch brings some keys' shards and buckets into the processor's cache together. Taking the shards' locks would
// wait for each in turn.
func (n *newestCache) fetch(hashes ...uint64) {
	for _, hash := range hashes {
		prefetch.Struct(n.shard(hash))
		prefetch.Shared(&n.memory[n.bucketAt(hash, n.buckets.Load())])
	}
}

// fetchEntries follows fetch. It looks at the buckets with no lock, which at worst fetches the wrong memory.
func (n *newestCache) fetchEntries(hashes []uint64) {
	const entryBytes = 320
	starts, buckets := make([]uint64, 0, fetchedAtOnce), n.buckets.Load()
	for _, hash := range hashes {
		bucket, indexBytes := n.bucketAt(hash, buckets), buckets*bucketBytes
		for at := bucket; at < bucket+bucketBytes; at += slotBytes {
			if packed := binary.LittleEndian.Uint64(n.memory[at:]); (packed^hash)<<(64-tagBits) == 0 {
				ring := n.shardOf(hash)*indexBytes*indexShare + indexBytes
				starts = append(starts, ring+packed>>tagBits%(indexBytes*(indexShare-1)))
				break
			}
		}
	}
	for _, start := range starts {
		prefetch.Slice(n.memory[start:min(start+entryBytes, uint64(len(n.memory)))])
	}
}

func (n *newestCache) lock(hash uint64) *newestShard {
	s := n.shard(hash)
	s.mu.Lock()
	return s
}

func (s *newestShard) bucket(hash uint64) []byte {
	return s.index[bucketOf(hash, uint64(len(s.index)/bucketBytes))*bucketBytes:][:bucketBytes]
}

// age returns how many bytes ago a slot's entry was written. It is gone once that exceeds the ring.
func (s *newestShard) age(slot []byte) uint64 {
	return s.head - binary.LittleEndian.Uint64(slot)>>tagBits
}

// find returns key's slot and its entry, which points into the ring, or a nil slot.
func (s *newestShard) find(hash uint64, key []byte) (slot []byte, v rows.Entry) {
	for slot = s.bucket(hash); len(slot) > 0; slot = slot[slotBytes:] {
		packed := binary.LittleEndian.Uint64(slot)
		if (packed^hash)<<(64-tagBits) != 0 || s.age(slot) > uint64(len(s.ring)) {
			continue
		}
		entry := s.ring[packed>>tagBits%uint64(len(s.ring)):]
		keyEnd := entryHeader + binary.LittleEndian.Uint32(entry[16:])
		if bytes.Equal(entry[entryHeader:keyEnd], key) && !s.spoilt(packed>>tagBits, key) {
			return slot, rows.Entry{
				Key: key, Value: entry[keyEnd:][:binary.LittleEndian.Uint32(entry[20:])],
				Timestamp: binary.LittleEndian.Uint64(entry), Import: binary.LittleEndian.Uint64(entry[8:]),
			}
		}
	}
	return nil, rows.Entry{}
}

func (s *newestShard) spoilt(position uint64, key []byte) bool {
	return position < s.voided && (position < s.floor ||
		slices.ContainsFunc(s.voids, func(v void) bool { return position < v.head && v.span.Contains(key) }))
}

// oldest returns the slot that a bucket's next new key takes.
func (s *newestShard) oldest(hash uint64) []byte {
	slot := s.bucket(hash)
	for other := slot; len(other) > 0; other = other[slotBytes:] {
		if s.age(other) > s.age(slot) {
			slot = other
		}
	}
	return slot
}

// put writes an entry at the head. If slot is nil it takes the oldest one of its bucket.
func (s *newestShard) put(slot []byte, hash uint64, v rows.Entry) {
	size, capacity := uint64(entryHeader+len(v.Key)+len(v.Value)), uint64(len(s.ring))
	if v.Deleted || size > capacity/8 {
		return
	}
	if slot == nil {
		slot = s.oldest(hash)
	}
	if room := capacity - s.head%capacity; room < size {
		s.head += room
	}
	binary.LittleEndian.PutUint64(slot, s.head<<tagBits|hash&(1<<tagBits-1))
	s.write(slot, v)
	s.head += size
}

func (s *newestShard) write(slot []byte, v rows.Entry) {
	entry := s.ring[binary.LittleEndian.Uint64(slot)>>tagBits%uint64(len(s.ring)):]
	binary.LittleEndian.PutUint64(entry, v.Timestamp)
	binary.LittleEndian.PutUint64(entry[8:], v.Import)
	binary.LittleEndian.PutUint32(entry[16:], uint32(len(v.Key)))
	binary.LittleEndian.PutUint32(entry[20:], uint32(len(v.Value)))
	copy(entry[entryHeader+copy(entry[entryHeader:], v.Key):], v.Value)
}

func (s *newestShard) forget(keys *span.Span) {
	if len(s.voids) == maxVoids {
		s.floor, s.voids = s.voids[0].head, slices.Delete(s.voids, 0, 1)
	}
	s.writes.Add(1)
	s.voids, s.voided = append(s.voids, void{keys, s.head}), s.head
}

// get returns key's newest version, with its value appended to buffer, or if that is not cached, a ticket for fill.
func (n *newestCache) get(key, buffer []byte) (v rows.Entry, t ticket, ok bool) {
	if !n.ready.Load() {
		n.missedUnready()
		return rows.Entry{}, noTicket, false
	}
	hash := n.hash(key)
	n.fetch(hash)
	s := n.lock(hash)
	defer s.mu.Unlock()
	slot, v := s.find(hash, key)
	if slot == nil {
		return rows.Entry{}, ticket(s.writes.Load()), false
	}
	v.Value, s.hits = append(buffer, v.Value...), s.hits+1
	// Written again, an entry is neither about to be overwritten, nor older than any void, nor the next to lose its slot.
	if age := s.age(slot); age > uint64(len(s.ring))*3/4 || age > s.head-s.voided || age == s.age(s.oldest(hash)) {
		s.put(slot, hash, v)
	}
	return v, 0, true
}

func (n *newestCache) hits() (sum uint64) {
	for i := range n.shards {
		s := &n.shards[i]
		s.mu.Lock()
		sum += s.hits
		s.mu.Unlock()
	}
	return sum
}

// fill offers a key's newest version, which was read after t was taken.
func (n *newestCache) fill(v rows.Entry, t ticket) {
	if t == noTicket {
		return
	} else if v.Committed != 0 {
		v.Timestamp, v.Import = v.Committed, 0
	}
	hash := n.hash(v.Key)
	s := n.lock(hash)
	defer s.mu.Unlock()
	if slot, _ := s.find(hash, v.Key); slot == nil && ticket(s.writes.Load()) == t {
		s.put(nil, hash, v)
	}
}

// wrote brings the cache up to date with up to fetchedAtOnce new versions. It caches no key that was not cached.
func (n *newestCache) wrote(versions ...rows.Entry) {
	if !n.ready.Load() {
		return // Once it is, it is filled from reads that see these.
	}
	var hashes [fetchedAtOnce]uint64
	for i := range versions {
		hashes[i] = n.hash(versions[i].Key)
	}
	n.fetch(hashes[:len(versions)]...)
	for i := range versions {
		s := n.lock(hashes[i])
		s.wrote(versions[i], hashes[i])
		s.mu.Unlock()
	}
}

func (s *newestShard) wrote(v rows.Entry, hash uint64) {
	s.writes.Add(1)
	slot, cached := s.find(hash, v.Key)
	switch {
	case slot == nil || v.Timestamp < cached.Timestamp && v.Import == 0:
	case v.Import == 0 && !v.Deleted && len(v.Value) == len(cached.Value):
		s.write(slot, v)
	default:
		clear(slot[:slotBytes])
		if v.Import == 0 {
			s.put(slot, hash, v)
		}
	}
}

// forget takes a span's keys out of the cache, and spares the others.
func (n *newestCache) forget(keys span.Span) {
	keys = span.Span{Start: bytes.Clone(keys.Start), End: bytes.Clone(keys.End)}
	for i := range n.shards {
		s := &n.shards[i]
		s.mu.Lock()
		s.forget(&keys)
		s.mu.Unlock()
	}
}
