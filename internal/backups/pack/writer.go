package pack

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/spool"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Limits shape what a Writer writes, and never what a reader gets from it. Zero means the default.
type Limits struct {
	// BlockBytes is the uncompressed size at which a block ends. The default is 64 KiB.
	BlockBytes int
	// ObjectBytes is the most that an object takes, unless one block is larger. The default is 64 MiB.
	ObjectBytes int
	// IndexRefs is the most references in an index block, at least 2. The default is 256.
	IndexRefs int
	// Spool takes all but the last few MiB of an object until it is stored. Without, objects are no larger than those.
	Spool *spool.Spool
	// Layout must be one that the link's format has.
	Layout Layout
}

func (l Limits) withDefaults() Limits {
	return Limits{cmp.Or(l.BlockBytes, 64<<10), cmp.Or(l.ObjectBytes, 64<<20), max(cmp.Or(l.IndexRefs, 256), 2), l.Spool, l.Layout}
}

func (l Limits) heldBytes() int { return min(l.ObjectBytes, heldBytes) }

// maxEntryBytes bounds one version with its lengths, timestamp and tag.
const maxEntryBytes = api.MaxKeyBytes + api.MaxValueBytes + 64

// BufferBytes returns the most that a Writer holds: an object's end, and a block before and after compression.
func (l Limits) BufferBytes() int {
	l = l.withDefaults()
	return l.heldBytes() + 2*(l.BlockBytes+maxEntryBytes)
}

// Writer packs runs of versions into objects. Many runs share an object, and a run may fill many.
// Nothing that it returns is stored until Close succeeds. After an error it must be discarded.
type Writer struct {
	limits  Limits
	objects objects

	block       []byte
	sheets      sheetWriter
	first, last rows.Entry // of the block; last stays until the run ends, to check the order
	run         []*chainpb.Ref
	leaves      int // how many of the newest refs in run name blocks of versions

	compressed []byte
}

// NewWriter returns a writer whose objects' names start with prefix, which no other writer may have.
func NewWriter(store blob.Store, prefix string, limits Limits) *Writer {
	limits = limits.withDefaults()
	w := &Writer{limits: limits, objects: objects{store: store, prefix: prefix, limits: limits}}
	w.objects.begin(nil)
	return w
}

// Add appends a version to the run. It keeps nothing of e.
func (w *Writer) Add(ctx context.Context, e rows.Entry) error {
	if w.limits.Layout.Sheets {
		return w.addToSheet(ctx, &e, fingerprint.Sum{})
	}
	return w.grow(ctx, &e, rows.Append(w.block, e))
}

// AddPacked is Add for a version that comes with its bytes from a block of package rows, and perhaps with its hash.
func (w *Writer) AddPacked(ctx context.Context, e *rows.Entry, packed []byte, hash fingerprint.Sum) error {
	if w.limits.Layout.Sheets {
		return w.addToSheet(ctx, e, hash)
	}
	return w.grow(ctx, e, append(w.block, packed...))
}

// note takes e as the open block's last version, which may be its first too.
func (w *Writer) note(e *rows.Entry, first bool) error {
	if len(w.last.Key) > 0 && !follows(e, w.last.Key, w.last.Timestamp) {
		return api.Errorf(api.Code_INTERNAL, "the version of %q at %d was exported out of order", keys.Bare(e.Key), e.Timestamp)
	}
	if first {
		w.first.Key = slices.Clone(e.Key)
	}
	w.last.Key, w.last.Timestamp = append(w.last.Key[:0], e.Key...), e.Timestamp
	return nil
}

// grow takes the open block with e appended.
func (w *Writer) grow(ctx context.Context, e *rows.Entry, block []byte) error {
	if err := w.note(e, len(w.block) == 0); err != nil {
		return err
	}
	w.block = block
	if len(w.block) < w.limits.BlockBytes {
		return nil
	}
	return w.endBlock(ctx)
}

func (w *Writer) endBlock(ctx context.Context) error {
	w.endSheet()
	if len(w.block) == 0 {
		return nil
	}
	ref := &chainpb.Ref{Start: w.first.Key, End: span.Next(w.last.Key), Weight: uint64(len(w.block))}
	if w.limits.Layout.Sheets {
		ref.Codec, ref.Weight, w.sheets.finished = chainpb.Ref_SHEETS, uint64(w.sheets.finished), 0
	}
	if err := w.place(ctx, ref, w.block); err != nil {
		return err
	}
	w.block, w.run = w.block[:0], append(w.run, ref)
	w.leaves++
	if w.leaves < w.limits.IndexRefs {
		return nil
	}
	from := len(w.run) - w.leaves
	index, err := w.index(ctx, w.run[from:])
	w.run, w.leaves = append(w.run[:from], index), 0
	return err
}

// runRefs is how many references a run may have before they go into an index. A small run, the usual
// case in an incremental, then costs a reader no round trip of its own.
const runRefs = 8

// EndRun returns a few references that hold the run, in key order, and starts the next run.
func (w *Writer) EndRun(ctx context.Context) ([]*chainpb.Ref, error) {
	run, err := w.Cut(ctx)
	if err != nil {
		return nil, err
	}
	return w.Fold(ctx, run, runRefs)
}

// Cut is EndRun for a caller that will Fold the references itself.
func (w *Writer) Cut(ctx context.Context) ([]*chainpb.Ref, error) {
	err := w.endBlock(ctx)
	run := w.run
	w.run, w.leaves, w.last.Key = nil, 0, w.last.Key[:0]
	return run, err
}

// Fold puts refs, which are in key order, beneath index blocks until no more than limit are on top.
func (w *Writer) Fold(ctx context.Context, refs []*chainpb.Ref, limit int) ([]*chainpb.Ref, error) {
	for len(refs) > min(limit, w.limits.IndexRefs) {
		var above []*chainpb.Ref
		for children := range slices.Chunk(refs, w.limits.IndexRefs) {
			index, err := w.index(ctx, children)
			if err != nil {
				return nil, err
			}
			above = append(above, index)
		}
		refs = above
	}
	return refs, nil
}

func (w *Writer) index(ctx context.Context, children []*chainpb.Ref) (*chainpb.Ref, error) {
	ref := &chainpb.Ref{Start: children[0].Start, End: children[len(children)-1].End, Weight: chainpb.Weight(children)}
	for _, child := range children {
		ref.Level = max(ref.Level, child.Level+1)
	}
	content, err := (&chainpb.Index{Refs: children}).MarshalVT()
	if err != nil {
		return nil, err
	}
	if err := w.place(ctx, ref, content); err != nil {
		return nil, err
	}
	ref.Preceded = preceding(ref, children)
	return ref, nil
}

// preceding returns the size of an index's blocks of versions if they lie end to end before it, or else zero.
func preceding(index *chainpb.Ref, children []*chainpb.Ref) uint32 {
	start := index.Offset
	for _, child := range slices.Backward(children) {
		if child.Level > 0 || child.Object != index.Object || child.Offset+uint64(child.Size) != start {
			return 0
		}
		start = child.Offset
	}
	return uint32(index.Offset - start)
}

// place appends a block to the object, and notes in ref where it is.
func (w *Writer) place(ctx context.Context, ref *chainpb.Ref, content []byte) error {
	if ref.Codec != chainpb.Ref_SHEETS {
		if w.compressed = s2.EncodeSnappy(w.compressed[:cap(w.compressed)], content); len(w.compressed) < len(content) {
			content, ref.Codec = w.compressed, chainpb.Ref_SNAPPY
		}
	}
	if _, secret := w.objects.store.(Confidential); secret {
		ref.Key, w.compressed = encrypt(w.compressed[:0], content)
		content = w.compressed
	}
	name, offset, err := w.objects.add(ctx, content)
	sum := sha256.Sum256(content)
	ref.Object, ref.Offset, ref.Size, ref.Sha256 = name, uint64(offset), uint32(len(content)), sum[:]
	return err
}

// Finish may come just before Close. It ends the last object and gives up the writer's memory, while spooled objects are still on their way.
func (w *Writer) Finish(ctx context.Context) error {
	err := w.objects.end(ctx)
	w.block, w.compressed, w.objects.open.held, w.sheets = nil, nil, nil, sheetWriter{}
	return err
}

// Close stores the last object, after the last EndRun or Fold, and returns the size of all of them.
func (w *Writer) Close(ctx context.Context) (uint64, error) {
	err := w.objects.close(ctx)
	return w.objects.stored, err
}

// Discard ends the uploads under way, and frees the writer's room in the spool. After Close it does nothing.
func (w *Writer) Discard() { w.objects.discard() }
