package chains

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A range has about 670 MB. Each incremental changes one of its rows in wideStride, so 169 of them hold one and a half times the full backup.
const (
	wideStride, rowsInBlock, blocksInIncrement = 114, 230, 90
	rowsInRange                                = wideStride * blocksInIncrement * rowsInBlock
	// These are as in a backup: the references in an index, those that a range and a manifest may have, and the ranges of one writer.
	indexRefs, rangeRefs, rootRefs, writerRanges = 256, 8, 128, 128
	wideAsked                                    = 30
)

// Wide times "backup serve" on chains of 40 GB to 40 TB, on storage that is as slow as S3. Those are hollow: all manifests and upper
// indexes are there, but of the lowest indexes and the blocks only those on the way to the rows that are asked for.
func Wide(ctx context.Context, o Options) error {
	for _, ranges := range []int{60, 600, 6000, 60_000} {
		if err := serveWide(ctx, o, ranges); err != nil {
			return err
		}
	}
	return nil
}

func serveWide(ctx context.Context, o Options, ranges int) error {
	dir, err := os.MkdirTemp("", "bench-chain-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	w, random := wideChain{ranges: ranges, links: o.Links}, rand.New(rand.NewPCG(o.Seed, 0))
	for range wideAsked {
		w.asked = append(w.asked, random.IntN(ranges*rowsInRange))
	}
	end, err := w.write(ctx, folder{dir: filepath.Join(dir, "backups", "chain")})
	if err != nil {
		return err
	}
	h := heavy{Options: o}
	if h.storage, err = startStorage(dir, o.Port); err != nil {
		return err
	}
	defer h.storage.close()
	fmt.Printf("%d ranges\n", ranges)
	for i := 0; i < o.Repeats && err == nil; i++ {
		err = h.withServer(ctx, waybill.Timestamp(end), func(db *waybill.DB) error {
			return h.timeReads("cold get", wideAsked, func(i int) error {
				want := wideRow(w.asked[i], w.lastLinkOf(w.asked[i]), 0)
				if value, err := db.Get(ctx, keys.Bare(want.Key)); err != nil || !bytes.Equal(value, want.Value) {
					return errors.Join(fmt.Errorf("the server is wrong at the key %q", keys.Bare(want.Key)), err)
				}
				return nil
			})
		})
	}
	return err
}

// wideChain is a hollow chain, and the numbers of the rows that can be read from it.
type wideChain struct {
	ranges, links int
	asked         []int
}

func wideKey(row int) []byte { return keys.User(fmt.Appendf(nil, "shipment/%012d", row)) }

// wideRow has 256 bytes, which are random ones twice over.
func wideRow(row, link int, at hlc.Timestamp) rows.Entry {
	random, half := rand.New(rand.NewPCG(uint64(row), uint64(link))), make([]byte, 128)
	for i := range half {
		half[i] = byte(random.Uint32())
	}
	return rows.Entry{Key: wideKey(row), Timestamp: at, Value: slices.Repeat(half, 2)}
}

func (w wideChain) lastLinkOf(row int) (link int) {
	for link = w.links - 1; link > 0 && link%wideStride != row%wideStride; {
		link--
	}
	return link
}

// write returns the chain's end.
func (w wideChain) write(ctx context.Context, to folder) (hlc.Timestamp, error) {
	all, manifests := chainpb.Spans(span.Set{keys.Users}), make([]*chainpb.Manifest, w.links)
	start := hlc.Timestamp(time.Now().Add(-time.Duration(w.links) * time.Hour).UnixNano())
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for link := range manifests {
		m := &chainpb.Manifest{
			Cluster: "0123456789abcdef", Format: chain.Version, Chain: 1, Link: uint32(link), Job: uint64(link + 1), Scope: all,
			Start: hlc.Add(start, time.Duration(link)*time.Hour), End: hlc.Add(start, time.Duration(link+1)*time.Hour),
		}
		manifests[link] = m
		writers.Go(func() error { return w.writeLink(ctx, to, m) })
	}
	manifests[0].Introduced = all
	var parent chain.Link
	err := writers.Wait()
	for i := 0; i < len(manifests) && err == nil; i++ {
		manifests[i].Parent = parent.Hash
		parent, err = archive.Publish(ctx, to, manifests[i])
	}
	return manifests[w.links-1].End, err
}

func (w wideChain) writeLink(ctx context.Context, to folder, m *chainpb.Manifest) (err error) {
	for i := range w.ranges/writerRanges + 1 {
		m.Writers = append(m.Writers, chain.Shelved(fmt.Sprintf("%s%016x-", chain.DataPrefix(m.Job), rand.Uint64()), i))
	}
	l := wideLink{wideChain: w, Manifest: m, step: wideStride}
	if m.Link == 0 {
		l.step = 1
	}
	l.Writer = pack.NewWriter(to, m.Writers[0], pack.Limits{BlockBytes: 1 << 20, Layout: pack.Layout{Sheets: true}})
	defer l.Discard()
	var tops []*chainpb.Ref
	for r := range w.ranges {
		refs, err := l.cover(ctx, r*rowsInRange, (r+1)*rowsInRange, 1)
		if err == nil {
			refs, err = l.Fold(ctx, refs, rangeRefs)
		}
		if err != nil {
			return err
		}
		tops = append(tops, refs...)
	}
	if m.Root, err = l.Fold(ctx, tops, rootRefs); err == nil {
		m.Bytes, err = l.Close(ctx)
	}
	return err
}

// wideLink writes a link that has one row in step.
type wideLink struct {
	wideChain
	*chainpb.Manifest
	*pack.Writer
	step int
}

// cover returns references to the blocks, or at level 1 to their indexes, for the rows from one number up to another.
func (l wideLink) cover(ctx context.Context, from, to int, level uint32) (refs []*chainpb.Ref, err error) {
	width := l.step * rowsInBlock
	if level == 1 {
		width *= indexRefs
	}
	for ; from < to && err == nil; from += width {
		var one []*chainpb.Ref
		switch end := min(from+width, to); {
		case !slices.ContainsFunc(l.asked, func(row int) bool { return from <= row && row < end }):
			one = append(one, l.absent(from, end, level))
		case level == 0:
			one, err = l.block(ctx, from, end)
		default:
			if one, err = l.cover(ctx, from, end, 0); err == nil {
				one, err = l.Fold(ctx, one, 1)
			}
		}
		refs = append(refs, one...)
	}
	return refs, err
}

func (l wideLink) block(ctx context.Context, from, to int) ([]*chainpb.Ref, error) {
	for row := from + int(l.Link)%l.step; row < to; row += l.step {
		if err := l.Add(ctx, wideRow(row, int(l.Link), l.End)); err != nil {
			return nil, err
		}
	}
	return l.Cut(ctx)
}

// absent refers to something that is not stored, with numbers as large as the real ones would be.
func (l wideLink) absent(from, to int, level uint32) *chainpb.Ref {
	const rowBytes, objectBytes, refBytes = 285, 64 << 20, 80
	ref := &chainpb.Ref{
		Start: wideKey(from), End: span.Next(wideKey(to - 1)), Level: level, Weight: uint64((to - from) / l.step * rowBytes),
		Object: fmt.Sprint(l.Writers[from/rowsInRange/writerRanges], 1_000_000+from/l.step*rowBytes/objectBytes), Offset: rand.Uint64N(objectBytes),
	}
	if ref.Size = uint32(ref.Weight / 2); level > 0 {
		ref.Size = uint32((to - from) / l.step / rowsInBlock * refBytes)
	}
	for range 4 {
		ref.Sha256 = binary.BigEndian.AppendUint64(ref.Sha256, rand.Uint64())
	}
	return ref
}
