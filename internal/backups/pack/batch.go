package pack

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/spool"
	"github.com/tallowmere/waybill/internal/base/panics"
)

// Source is the part of a blob store that reading needs.
type Source interface {
	CopyRange(ctx context.Context, name string, off, n int64, to io.WriterAt) error
}

// maxGap is how many unwanted bytes, such as an index block, are cheaper to read than to skip.
const maxGap = 32 << 10

const readsAtOnce = 4

// batch is blocks that are fetched together, into memory or a spool. An index comes with the blocks that precede it.
type batch struct {
	blocks []block
	// reads has, for each request, its blocks in order of place.
	reads [][]*block
	size  int

	memory  []byte
	spooled *spool.Buffer
	// lender, if set, has allowed the memory for this batch alone.
	lender  *spool.Spool
	fetched chan error
}

// block is a reference, and where its bytes lie in a batch.
type block struct {
	ref *chainpb.Ref
	at  int
}

// extent returns how many bytes are fetched for a reference, and place where they start and end.
func extent(ref *chainpb.Ref) int { return int(ref.Preceded) + int(ref.Size) }

func place(ref *chainpb.Ref) (start, end uint64) {
	return ref.Offset - uint64(ref.Preceded), ref.Offset + uint64(ref.Size)
}

func checkPlace(ref *chainpb.Ref) error {
	if ref.Size == 0 || ref.Size > maxBlockBytes || ref.Offset >= 1<<62 || uint64(ref.Preceded) > ref.Offset || ref.Preceded > 0 && ref.Level != 1 {
		return damaged(ref, "has an impossible place")
	}
	return nil
}

// newBatch plans one request for each stretch of an object. Neighbouring keys were written by different nodes, so
// stretches show only once the blocks are sorted by place.
func newBatch(refs []*chainpb.Ref) (*batch, error) {
	b, byPlace := &batch{blocks: make([]block, len(refs))}, make([]*block, len(refs))
	for i, ref := range refs {
		if err := checkPlace(ref); err != nil {
			return nil, err
		}
		b.blocks[i].ref, byPlace[i] = ref, &b.blocks[i]
	}
	slices.SortFunc(byPlace, func(a, b *block) int {
		return cmp.Or(strings.Compare(a.ref.Object, b.ref.Object), cmp.Compare(a.ref.Offset, b.ref.Offset))
	})
	var reached uint64
	for i, one := range byPlace {
		start, end := place(one.ref)
		if i == 0 || one.ref.Object != byPlace[i-1].ref.Object || start < reached || start-reached > maxGap {
			b.reads, reached = append(b.reads, byPlace[i:i]), start
		}
		read := &b.reads[len(b.reads)-1]
		*read = (*read)[:len(*read)+1]
		one.at = b.size + int(one.ref.Offset-reached)
		b.size, reached = one.at+int(one.ref.Size), end
	}
	return b, nil
}

// fetch checks no block.
func (b *batch) fetch(ctx context.Context, src Source) error {
	if b.spooled == nil && cap(b.memory) < b.size {
		b.memory = make([]byte, b.size+b.size/16) // The next batch then fits too.
	}
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for _, read := range b.reads {
		first, last := read[0].ref, read[len(read)-1].ref
		start, _ := place(first)
		at := read[0].at - int(first.Preceded)
		var to io.WriterAt
		if b.spooled != nil {
			to = io.NewOffsetWriter(b.spooled, int64(at))
		} else {
			to = blob.Slice(b.memory[at:])
		}
		group.Go(func() error { return copyBlocks(ctx, src, start, first, last, to) })
	}
	return group.Wait()
}

func (b *batch) held(one block) []byte { return slices.Clip(b.memory[one.at:][:one.ref.Size]) }

// open puts an index's blocks first.
func (b *batch) open(index block, stored []byte) error {
	children, err := decodeIndex(index.ref, stored)
	if err != nil {
		return err
	}
	start, _ := place(index.ref)
	blocks := make([]block, len(children), len(children)+len(b.blocks))
	for i, ref := range children {
		if _, end := place(ref); checkPlace(ref) != nil || ref.Object != index.ref.Object || ref.Offset < start || end > index.ref.Offset {
			return damaged(index.ref, "indexes a block that does not precede it")
		}
		blocks[i] = block{ref, index.at - int(index.ref.Offset-ref.Offset)}
	}
	b.blocks = append(blocks, b.blocks...)
	return nil
}

func (b *batch) free() {
	if b.spooled != nil {
		b.spooled.Free()
	}
	if b.lender != nil {
		b.lender.AddMemory(int64(b.size))
		b.lender, b.memory = nil, nil
	}
}

// copyBlocks reads an object from start, which is at or before the first block, to the end of the last.
func copyBlocks(ctx context.Context, src Source, start uint64, first, last *chainpb.Ref, to io.WriterAt) error {
	_, end := place(last)
	switch err := src.CopyRange(ctx, first.Object, int64(start), int64(end-start), to); {
	case api.HasCode(err, api.Code_NOT_FOUND):
		return &Damage{first.Span(), api.Errorf(api.Code_DAMAGED, "the backup's object %s is missing from every server that the URL names", first.Object)}
	case api.HasCode(err, api.Code_DAMAGED):
		return &Damage{last.Span(), fmt.Errorf("reading %s: %w", first.Object, err)}
	case err != nil:
		return fmt.Errorf("reading %s: %w", first.Object, err)
	}
	return nil
}

// ReadBlock fetches and checks one block alone.
func ReadBlock(ctx context.Context, src Source, ref *chainpb.Ref) ([]byte, error) {
	if err := checkPlace(ref); err != nil {
		return nil, err
	}
	stored := make([]byte, ref.Size)
	if err := copyBlocks(ctx, src, ref.Offset, ref, ref, blob.Slice(stored)); err != nil {
		return nil, err
	}
	return stored, check(ref, stored)
}
