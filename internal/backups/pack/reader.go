package pack

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// knownFlags are those of [rows.FlagBits] that this release's readers heed.
const knownFlags = 0

// Reader steps through one link's versions of some keys, fetching ahead of its caller.
type Reader struct {
	// Entry is the current version. Its slices are valid until the next call of Next.
	Entry rows.Entry

	want    span.Set
	batches chan []*block
	failure error // set before batches closes
	stop    context.CancelFunc

	batch []*block
	ref   *chainpb.Ref
	rest  []byte
	// wanted says that all of the block's keys are.
	wanted bool
	// spare takes each block that is decompressed, and lastKey the key before it.
	spare, lastKey []byte
	err            error
}

// NewReader starts reading the keys in want. It holds two batches of about batchBytes each, or three
// at first, and one block uncompressed. It must be closed.
func NewReader(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set, batchBytes int) *Reader {
	ctx, stop := context.WithCancel(ctx)
	r := &Reader{want: want, batches: make(chan []*block), stop: stop}
	go func() {
		defer close(r.batches)
		r.failure = readAhead(ctx, src, root, want, batchBytes, r.batches)
	}()
	return r
}

// Next moves to the next version. When it returns false, Err tells a failure from the end.
func (r *Reader) Next() bool {
	for len(r.want) > 0 && r.err == nil {
		if len(r.rest) == 0 {
			if !r.nextBlock() {
				return false
			}
			continue
		}
		e, rest, err := rows.Cut(r.rest)
		if err != nil || r.Entry.Key != nil && Compare(r.Entry, e) >= 0 {
			r.err = damaged(r.ref, "holds malformed or unordered versions")
			return false
		}
		if e.Attributes&rows.FlagBits&^knownFlags != 0 {
			r.err = api.Errorf(api.Code_REFUSED, "%s holds a version with flags that this program does not know: use a newer one", r.ref.Object)
			return false
		}
		if first, last := r.Entry.Key == nil, len(rest) == 0; (first || last) && !r.ref.Span().Contains(e.Key) {
			r.err = damaged(r.ref, "holds keys outside its bounds")
			return false
		}
		if r.Entry, r.rest = e, rest; r.wanted {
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

func (r *Reader) nextBlock() bool {
	if len(r.batch) == 0 {
		if r.batch = <-r.batches; r.batch == nil {
			r.err = r.failure
			return false
		}
	}
	r.ref = r.batch[0].ref
	r.wanted = r.want[0].Covers(r.ref.Span())
	if r.Entry.Key != nil {
		r.lastKey = append(r.lastKey[:0], r.Entry.Key...)
		r.Entry.Key = r.lastKey
	}
	if r.rest, r.err = expand(r.ref, r.batch[0].stored, r.spare); r.ref.Codec != chainpb.Ref_NONE {
		r.spare = r.rest
	}
	r.batch = r.batch[1:]
	return r.err == nil
}

// Err returns the failure that ended the reading, if any.
func (r *Reader) Err() error { return r.err }

// Close ends the reading ahead, and waits for that.
func (r *Reader) Close() {
	r.stop()
	for range r.batches {
		continue
	}
}

func readAhead(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set, batchBytes int, out chan<- []*block) error {
	var batch []*block
	// The first batch may be twice the size, so that a part that fits in two takes one request.
	size := -batchBytes
	send := func() error {
		if err := fetchAll(ctx, src, batch); err != nil || len(batch) == 0 {
			return err
		}
		select {
		case out <- batch:
			batch, size = nil, 0
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for ref, err := range Walk(ctx, src, root, want, 0) {
		if err != nil {
			return err
		}
		batch = append(batch, &block{ref: ref})
		if size += int(ref.Size) + ref.SizeVT(); size >= batchBytes {
			if err := send(); err != nil {
				return err
			}
		}
	}
	return send()
}

// maxGap is how many unwanted bytes, such as an index block, are cheaper to read than to skip.
const maxGap = 16 << 10

// fetchAll reads a batch with one request for each stretch of an object. Neighbouring keys were
// written by different nodes, so stretches show only once the blocks are sorted by place.
func fetchAll(ctx context.Context, src Source, batch []*block) error {
	byPlace := slices.SortedFunc(slices.Values(batch), func(a, b *block) int {
		return cmp.Or(strings.Compare(a.ref.Object, b.ref.Object), cmp.Compare(a.ref.Offset, b.ref.Offset))
	})
	for len(byPlace) > 0 {
		n := 1
		for n < len(byPlace) && follows(byPlace[n-1], byPlace[n]) {
			n++
		}
		if err := fetch(ctx, src, byPlace[:n]); err != nil {
			return err
		}
		byPlace = byPlace[n:]
	}
	return nil
}

func follows(a, b *block) bool {
	return a.ref.Object == b.ref.Object && a.end() <= b.ref.Offset && b.ref.Offset-a.end() <= maxGap
}
