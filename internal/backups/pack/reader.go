package pack

import (
	"bytes"
	"context"
	"math"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/sheet"
	"github.com/tallowmere/waybill/internal/base/span"
)

// knownFlags are those of [rows.FlagBits] that this release's readers heed.
const knownFlags = 0

// prefetchBytes is how much of a block is kept ready. A merge reads more blocks in turn than the processor can follow by itself.
const prefetchBytes = 320

// Reader steps through one link's versions of some keys, fetching ahead of its caller.
type Reader struct {
	// Entry is the current version. Its slices are valid until the next call of Next.
	Entry rows.Entry
	// Shared is how much its key has in common with that of the version before.
	Shared int

	want   span.Set
	blocks *feed

	ref  *chainpb.Ref
	rest []byte
	// sheet comes before rest, if the block has any. So many of its versions have been read.
	sheet sheet.Sheet
	read  int
	// wanted says that all of the block's keys are. inSheets saves a look at ref, which has seldom stayed in the cache.
	wanted, inSheets bool
	// spare takes each block that is decompressed, and lastKey the key before it.
	spare, lastKey []byte
	err            error
}

// NewReader starts reading the keys in want. Beside what it has fetched ahead, it holds one block. It must be closed.
func NewReader(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set, ahead Ahead) *Reader {
	return &Reader{want: want, blocks: startFeed(ctx, src, root, want, ahead)}
}

// Next moves to the next version. When it returns false, Err tells a failure from the end.
func (r *Reader) Next() bool {
	r.Shared = math.MaxInt
	for len(r.want) > 0 && r.err == nil {
		switch {
		case len(r.rest) == 0 && r.read == r.sheet.Len():
			if !r.nextBlock() {
				return false
			}
			continue
		case r.inSheets:
			if !r.nextInSheet() {
				return false
			}
		case !r.nextInRows():
			return false
		}
		e := &r.Entry
		if r.wanted {
			return true
		}
		for len(r.want) > 0 && bytes.Compare(r.want[0].End, e.Key) <= 0 {
			r.want = r.want[1:]
		}
		if len(r.want) > 0 && bytes.Compare(r.want[0].Start, e.Key) <= 0 {
			return true
		}
	}
	return false
}

// nextInRows moves to the next version of a block of the formats up to 4.
func (r *Reader) nextInRows() bool {
	e, lastKey, lastTime := &r.Entry, r.Entry.Key, r.Entry.Timestamp
	rest, err := e.Cut(r.rest)
	if err != nil || lastKey != nil && !follows(e, lastKey, lastTime) {
		r.err = damaged(r.ref, "holds malformed or unordered versions")
		return false
	}
	if e.Attributes&rows.FlagBits&^knownFlags != 0 {
		r.err = api.Errorf(api.Code_REFUSED, "%s holds a version with flags that this program does not know: use a newer one", r.ref.Object)
		return false
	}
	if first, last := lastKey == nil, len(rest) == 0; (first || last) && !r.ref.Span().Contains(e.Key) {
		r.err = damaged(r.ref, "holds keys outside its bounds")
		return false
	}
	r.rest, r.Shared = rest, min(r.Shared, keys.Shared(lastKey, e.Key))
	prefetch.Slice(rest[:min(len(rest), prefetchBytes)])
	return true
}

// keepKey lets the current key outlast its block or sheet.
func (r *Reader) keepKey() {
	if r.Entry.Key != nil {
		r.lastKey = append(r.lastKey[:0], r.Entry.Key...)
		r.Entry.Key = r.lastKey
	}
}

func (r *Reader) nextBlock() bool {
	r.keepKey()
	r.sheet.Forget()
	r.read = 0
	var stored []byte
	r.ref, stored, r.err = r.blocks.next()
	if r.ref == nil || r.err != nil {
		return false
	}
	r.wanted, r.inSheets = r.want[0].Covers(r.ref.Span()), r.ref.Codec == chainpb.Ref_SHEETS
	r.rest, r.err = expand(r.ref, stored, r.spare)
	if r.ref.Codec == chainpb.Ref_SNAPPY {
		r.spare = r.rest
	}
	return r.err == nil
}

// Err returns the failure that ended the reading, if any.
func (r *Reader) Err() error { return r.err }

// Close ends the reading ahead, and waits for that.
func (r *Reader) Close() { r.blocks.close() }
