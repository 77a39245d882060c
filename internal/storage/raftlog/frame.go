package raftlog

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sort"
	"time"
)

const (
	headerBytes = 24
	// maxFrameBytes is the size at which a frame takes no more records.
	maxFrameBytes = 8 << 20
	// cacheAge is how long entries stay cached. Healthy followers need them far sooner, and the collector lets
	// the heap grow to several times what is kept.
	cacheAge = time.Second
)

// A frame is the records of one sync, behind a header. No frame is written until the one before it
// is synced, so a frame on disk proves that all earlier ones were durable.
type frame struct {
	// beginsSegment puts it in a new segment, even if the last has room.
	beginsSegment bool

	position uint64
	// address is the frame's offset in the concatenation of all frames since Open's first segment.
	address uint64
	// data only grows, so readers may keep slices of its records.
	data       []byte
	sideFiles  []*sideFile
	hasEntries bool
	syncedAt   time.Time
}

func (f *frame) end() uint64 { return f.address + uint64(len(f.data)) }

// large reports whether the frame has outgrown its slab. Nothing much smaller may then share its memory, and so keep that alive.
func (f *frame) large() bool { return cap(f.data) > slabBytes }

// weight is the memory that the frame keeps alive.
func (f *frame) weight() int64 {
	weight := len(f.data)
	for _, a := range f.sideFiles {
		weight += len(a.data)
	}
	return int64(weight)
}

// fillHeader fills in the header. The salt keeps stored values from ever passing for a header.
func (f *frame) fillHeader(salt uint32) {
	h, body := f.data[:headerBytes], f.data[headerBytes:]
	binary.LittleEndian.PutUint64(h, f.position)
	binary.LittleEndian.PutUint64(h[8:], uint64(len(body)))
	binary.LittleEndian.PutUint32(h[16:], checksum(body))
	binary.LittleEndian.PutUint32(h[20:], crc32.Update(salt, castagnoli, h[:20]))
}

// proof returns a next frame whose body fails its checksum. That shows that f was synced, and passes for a torn write itself.
// Later frames overwrite it.
func (f *frame) proof(salt uint32) *frame {
	next := &frame{position: f.position + 1, address: f.end(), data: make([]byte, headerBytes+1)}
	next.data[headerBytes] = 1
	next.fillHeader(salt)
	next.data[headerBytes] = 0
	return next
}

func validHeader(b []byte, salt uint32) bool {
	return len(b) >= headerBytes && binary.LittleEndian.Uint32(b[20:]) == crc32.Update(salt, castagnoli, b[:20])
}

// frameBody returns the records of the frame at the start of b, if it is whole and has that position.
func frameBody(b []byte, position uint64, salt uint32) ([]byte, bool) {
	if !validHeader(b, salt) || binary.LittleEndian.Uint64(b) != position {
		return nil, false
	}
	size := binary.LittleEndian.Uint64(b[8:])
	if size > uint64(len(b)-headerBytes) {
		return nil, false
	}
	body := b[headerBytes:][:size]
	return body, checksum(body) == binary.LittleEndian.Uint32(b[16:])
}

// laterFrame returns where in b the first header of a frame after position starts, or -1.
func laterFrame(b []byte, position uint64, salt uint32) int {
	furthest := position + uint64(len(b)/headerBytes)
	for at := 0; at+headerBytes <= len(b); at++ {
		if p := binary.LittleEndian.Uint64(b[at:]); p > position && p <= furthest && validHeader(b[at:], salt) {
			return at
		}
	}
	return -1
}

// tail is the end of the log in memory: the frames not yet synced, and a cache of recent ones.
type tail struct {
	cached      []*frame
	cachedBytes int64
	pending     []*frame
	// current takes new records. It is the last pending frame, unless the writer has taken that.
	current *frame
	// last is the newest frame. After Open it is an empty one that marks where the next begins.
	last *frame
	// forced is the position up to which the next sync must reach, and asked what that was when one was last asked for.
	forced, asked uint64
}

const slabBytes = 256 << 10

// open returns the frame for the next record.
func (t *tail) open(segmentBytes int64) *frame {
	if t.current != nil && int64(len(t.current.data)) < min(maxFrameBytes, segmentBytes) {
		return t.current
	}
	t.forced = t.last.position
	// Frames differ too much in size to guess it, so each goes on in the memory that the last one left.
	room := t.last.data[len(t.last.data):]
	if cap(room) < slabBytes/8 || t.last.large() {
		room = make([]byte, 0, slabBytes)
	}
	t.current = &frame{position: t.last.position + 1, address: t.last.end(), data: room[:headerBytes]}
	t.last = t.current
	t.pending = append(t.pending, t.current)
	return t.current
}

// take returns the next frame to write, which then accepts no more records, or nil.
func (t *tail) take() *frame {
	if len(t.pending) == 0 || t.pending[0].position > t.asked {
		return nil
	}
	if t.pending[0] == t.current {
		t.current = nil
	}
	return t.pending[0]
}

// retire moves the frame just synced to the cache, and trims that.
func (t *tail) retire(now time.Time, cacheBytes int64) {
	f := shift(&t.pending)
	for _, a := range f.sideFiles {
		a.written = nil
	}
	if f.hasEntries {
		f.syncedAt = now
		t.cached = append(t.cached, f)
		t.cachedBytes += f.weight()
	}
	for len(t.cached) > 0 && (t.cachedBytes > cacheBytes || now.Sub(t.cached[0].syncedAt) > cacheAge) {
		old := shift(&t.cached)
		t.cachedBytes -= old.weight()
		for _, a := range old.sideFiles {
			a.data = nil
		}
	}
}

func shift(frames *[]*frame) *frame {
	f := (*frames)[0]
	(*frames)[0] = nil
	*frames = (*frames)[1:]
	return f
}

// payload returns what r refers to, or nil if that is only on disk.
func (t *tail) payload(r ref) []byte {
	frames := t.cached
	if len(t.pending) > 0 && r.address >= t.pending[0].address {
		frames = t.pending
	}
	i := sort.Search(len(frames), func(i int) bool { return frames[i].address > r.address }) - 1
	if i < 0 || r.address >= frames[i].end() {
		return nil
	}
	payload := frames[i].data[r.address-frames[i].address:][:r.size:r.size]
	if frames[i].large() && len(payload) < len(frames[i].data)/2 {
		return slices.Clone(payload)
	}
	return payload
}
