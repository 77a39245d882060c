package archive

import (
	"context"
	"hash/maphash"
	"io"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	// A Cache keeps up to twice these.
	cachedIndexBytes, cachedBlockBytes, cachedKeyBytes, cachedWindowBytes = 128 << 20, 32 << 20, 32 << 20, 64 << 20
	// cacheRequests lets a query ask all links of a week at once.
	cacheRequests = 256
	// refBytes is what a decoded reference takes beyond its encoding.
	refBytes = 256
)

// Cache answers many small queries of one backup. It asks all links at once, so a query waits once for each level of their trees
// that is not in memory. It keeps only what has been checked, under its hash. It is safe for concurrent use.
type Cache struct {
	src     pack.Source
	indexes memo[string, []*chainpb.Ref]
	blocks  memo[string, []byte]
	// keys has the sorted hashes of a block's keys, which take a twentieth of its room. Most links lack any one key.
	keys    memo[string, []uint32]
	seed    maphash.Seed
	windows memo[windowName, Window]

	smallWindows, largeWindows *semaphore.Weighted
}

// NewCache returns an empty one.
func NewCache(src pack.Source) *Cache {
	c := &Cache{src: limitedSource{src, semaphore.NewWeighted(cacheRequests)}, seed: maphash.MakeSeed()}
	c.smallWindows, c.largeWindows = semaphore.NewWeighted(smallWindowsAtOnce), semaphore.NewWeighted(largeWindowsAtOnce)
	c.indexes.bytes, c.blocks.bytes, c.keys.bytes, c.windows.bytes = cachedIndexBytes, cachedBlockBytes, cachedKeyBytes, cachedWindowBytes
	return c
}

// Source returns one for other reads, which asks all links at once too, and keeps nothing.
func (c *Cache) Source() pack.Source { return wideSource{c.src} }

// Warm reads a plan's indexes from the top down, for as long as a whole level takes a small part of the cache.
func (c *Cache) Warm(ctx context.Context, plan *chainpb.Plan) error {
	const indexBytes = 256 * (refBytes + 128) // at most
	var level []*chainpb.Ref
	for _, layer := range plan.Layers {
		level = append(level, layer.Root...)
	}
	for room := cachedIndexBytes / 2; ; {
		var top uint32
		for _, ref := range level {
			top = max(top, ref.Level)
		}
		highest := slices.DeleteFunc(slices.Clone(level), func(ref *chainpb.Ref) bool { return ref.Level < top })
		size := 0
		for _, ref := range highest {
			size += min(8*int(ref.Size), indexBytes)
		}
		if room -= size; top == 0 || room < 0 {
			return nil
		}
		children, err := c.open(ctx, highest, cacheRequests/4)
		if err != nil {
			return err
		}
		level = slices.DeleteFunc(level, func(ref *chainpb.Ref) bool { return ref.Level == top })
		level = append(level, slices.Concat(children...)...)
	}
}

// open returns the references in each of some indexes.
func (c *Cache) open(ctx context.Context, indexes []*chainpb.Ref, atOnce int) ([][]*chainpb.Ref, error) {
	children := make([][]*chainpb.Ref, len(indexes))
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(atOnce)
	for i, ref := range indexes {
		group.Go(func() (err error) {
			children[i], err = c.index(ctx, ref)
			return err
		})
	}
	return children, group.Wait()
}

func (c *Cache) index(ctx context.Context, ref *chainpb.Ref) ([]*chainpb.Ref, error) {
	return c.indexes.get(ctx, string(ref.Sha256), func() (children []*chainpb.Ref, size int, err error) {
		children, err = pack.ReadIndex(ctx, c.src, ref)
		for _, child := range children {
			size += refBytes + child.SizeVT()
		}
		return children, size, err
	})
}

func (c *Cache) block(ctx context.Context, ref *chainpb.Ref) (heldBlock, error) {
	stored, err := c.blocks.get(ctx, string(ref.Sha256), func() ([]byte, int, error) {
		stored, err := pack.ReadBlock(ctx, c.src, ref)
		return stored, len(stored), err
	})
	return heldBlock{ref, stored}, err
}

type heldBlock struct {
	ref    *chainpb.Ref
	stored []byte
}

// heldBlocks is a source for reading just those, by their objects' names.
type heldBlocks map[string][]heldBlock

func (h heldBlocks) CopyRange(_ context.Context, name string, off, n int64, to io.WriterAt) error {
	for _, b := range h[name] {
		if at := int64(b.ref.Offset) - off; at >= 0 && at+int64(len(b.stored)) <= n {
			if _, err := to.WriteAt(b.stored, at); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b heldBlock) alone() heldBlocks { return heldBlocks{b.ref.Object: {b}} }

// Get is the function [Get]. Like that, it does not fail for a link that is older than the one which decides.
func (c *Cache) Get(ctx context.Context, plan *chainpb.Plan) (row *rows.Entry, err error) {
	err = OrOriginals(plan, func(plan *chainpb.Plan) error {
		type found struct {
			version *rows.Entry
			err     error
		}
		for layers := range slices.Chunk(plan.Layers, cacheRequests) {
			// The reads that turn out needless run to their end, since cutting one short costs its connection.
			all := make([]found, len(layers))
			var group panics.Group
			for i, layer := range layers {
				group.Go(func() error {
					all[i].version, all[i].err = c.newest(ctx, plan, layer, layer.Root)
					return nil
				})
			}
			if err := group.Wait(); err != nil {
				return err
			}
			if i := slices.IndexFunc(all, func(f found) bool { return f != found{} }); i >= 0 {
				if version := all[i].version; version != nil && !version.Deleted {
					row = version
				}
				return all[i].err
			}
		}
		return nil
	})
	return row, err
}

// newest returns the first version that has appeared of a plan's one key, beneath some references of a layer, or nil.
func (c *Cache) newest(ctx context.Context, plan *chainpb.Plan, layer *chainpb.Layer, refs []*chainpb.Ref) (version *rows.Entry, err error) {
	key := plan.Spans[0].Start
	for _, ref := range refs {
		if !ref.Span().Contains(key) {
			continue
		}
		if ref.Level == 0 {
			version, err = c.newestInBlock(ctx, plan, layer, ref)
		} else if children, unread := c.index(ctx, ref); unread != nil {
			err = unread
		} else {
			version, err = c.newest(ctx, plan, layer, children)
		}
		if version != nil || err != nil {
			break
		}
	}
	return version, err
}

func (c *Cache) newestInBlock(ctx context.Context, plan *chainpb.Plan, layer *chainpb.Layer, ref *chainpb.Ref) (*rows.Entry, error) {
	wanted := c.hash(plan.Spans[0].Start)
	hashes, err := c.keysIn(ctx, ref, wanted)
	if _, mayHave := slices.BinarySearch(hashes, wanted); err != nil || !mayHave {
		return nil, err
	}
	b, err := c.block(ctx, ref)
	if err != nil {
		return nil, err
	}
	for e, err := range visible(ctx, b.alone(), withRoots(plan, []*chainpb.Layer{layer}, [][]*chainpb.Ref{{ref}})) {
		return new(e.Clone()), err
	}
	return nil, nil
}

// withRoots returns a plan that reads other references in place of some layers' own.
func withRoots(plan *chainpb.Plan, layers []*chainpb.Layer, roots [][]*chainpb.Ref) *chainpb.Plan {
	narrowed := &chainpb.Plan{AsOf: plan.AsOf, Spans: plan.Spans, Ledger: plan.Ledger}
	for i, layer := range layers {
		narrowed.Layers = append(narrowed.Layers, &chainpb.Layer{Start: layer.Start, Spans: layer.Spans, Root: roots[i]})
	}
	return chain.Clip(narrowed, chain.Hull(chainpb.Set(plan.Spans)))
}

func (c *Cache) hash(key []byte) uint32 { return uint32(maphash.Bytes(c.seed, key)) }

// keysIn keeps the block itself only if it has a key with the wanted hash. One get would otherwise push out a block for every link.
func (c *Cache) keysIn(ctx context.Context, ref *chainpb.Ref, wanted uint32) ([]uint32, error) {
	return c.keys.get(ctx, string(ref.Sha256), func() (hashes []uint32, _ int, _ error) {
		stored, err := pack.ReadBlock(ctx, c.src, ref)
		if err != nil {
			return nil, 0, err
		}
		r := pack.NewReader(ctx, heldBlock{ref, stored}.alone(), []*chainpb.Ref{ref}, span.Set{ref.Span()}, pack.Ahead{})
		defer r.Close()
		for r.Next() {
			hashes = append(hashes, c.hash(r.Entry.Key))
		}
		if slices.Contains(hashes, wanted) {
			c.blocks.put(string(ref.Sha256), stored, len(stored))
		}
		slices.Sort(hashes)
		hashes = slices.Clone(slices.Compact(hashes))
		return hashes, 4 * len(hashes), r.Err()
	})
}
