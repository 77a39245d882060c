package archive

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A window of up to SmallWindow reads its blocks one by one, and keeps them. A larger one reads them in stretches, and keeps only its rows.
const (
	SmallWindow = 256 << 10
	LargeWindow = 32 << 20
)

// So many windows are read at once. Each holds a block of every link, and its rows.
const smallWindowsAtOnce, largeWindowsAtOnce = 8, 4

// rowBytes is what a window's row takes beyond its key and value.
const rowBytes = 128

// windowBytes bounds the memory of a window's rows, which for small ones is several times their weight.
const windowBytes = LargeWindow

// heldWeight bounds the blocks that a small window holds beside one of each link. Only a much-written key comes near it.
const heldWeight = 16 * SmallWindow

func memoryOf(row *rows.Entry) int { return rowBytes + len(row.Key) + len(row.Value) }

// Window is the live rows at one end of a span, in the order in which a scan meets them.
type Window struct {
	Rows []rows.Entry
	// Rest is the keys that come after the window. It is empty if there are none.
	Rest span.Span
}

// windowName has the hash of a plan's newest link, since another chain may come to cover the same time under the same URL.
type windowName struct {
	link       string
	asOf       hlc.Timestamp
	start, end string
	reverse    bool
}

func nameWindow(plan *chainpb.Plan, keys span.Span, reverse bool) windowName {
	return windowName{string(plan.Link), plan.AsOf, string(keys.Start), string(keys.End), reverse}
}

// heading is the direction of a scan.
type heading struct{ reverse bool }

// near returns the bound by which a scan enters a span.
func (h heading) near(s span.Span) []byte {
	if h.reverse {
		return s.End
	}
	return s.Start
}

// compare orders bounds as a scan meets them.
func (h heading) compare(a, b []byte) int {
	if h.reverse {
		a, b = b, a
	}
	return bytes.Compare(a, b)
}

// cut returns the parts of a span that a scan passes before and after a bound.
func (h heading) cut(s span.Span, bound []byte) (before, after span.Span) {
	low, high := span.Span{Start: s.Start, End: bound}, span.Span{Start: bound, End: s.End}
	if h.reverse {
		return high, low
	}
	return low, high
}

// Window returns the first rows of some of a plan's keys, or the last. It merges about so many bytes of versions, beside one block of each link.
// Links have their versions only in ascending order, so this is also how a scan goes backward.
func (c *Cache) Window(ctx context.Context, plan *chainpb.Plan, keys span.Span, reverse bool, weight uint64) (Window, error) {
	return c.windows.get(ctx, nameWindow(plan, keys, reverse), func() (w Window, size int, err error) {
		places := c.largeWindows
		if weight <= SmallWindow {
			places = c.smallWindows
		}
		if err := places.Acquire(ctx, 1); err != nil {
			return w, 0, err
		}
		defer places.Release(1)
		err = OrOriginals(chain.Clip(plan, keys), func(plan *chainpb.Plan) (err error) {
			w, err = c.readWindow(ctx, plan, heading{reverse}, weight)
			return err
		})
		for i := range w.Rows {
			size += memoryOf(&w.Rows[i])
		}
		return w, size + len(keys.Start) + len(keys.End), err
	})
}

// Keep makes what a scan has left of a window the answer for the keys that it has yet to pass.
func (c *Cache) Keep(plan *chainpb.Plan, keys span.Span, reverse bool, left Window) {
	// Its rows were counted with their window. They outlast that only while the scan keeps up with the reading of other windows.
	c.windows.put(nameWindow(plan, keys, reverse), left, len(keys.Start)+len(keys.End))
}

func (c *Cache) readWindow(ctx context.Context, plan *chainpb.Plan, h heading, weight uint64) (w Window, _ error) {
	part, rest, err := c.firstBlocks(ctx, plan, h, weight)
	if err != nil {
		return w, err
	}
	src := c.Source()
	if weight <= SmallWindow && weightAfterFirstBlocks(part) <= heldWeight {
		if src, err = c.hold(ctx, part); err != nil {
			return w, err
		}
	}
	all, size := plan.Spans[0].Span(), 0
	for e, err := range State(ctx, src, part) {
		if err != nil {
			return w, err
		}
		e.Author = nil
		w.Rows, size = append(w.Rows, e.Clone()), size+memoryOf(&e)
		if size > windowBytes && !h.reverse {
			rest = span.Span{Start: span.Next(w.Rows[len(w.Rows)-1].Key), End: all.End}
			break
		}
		// A backward scan wants the rows that come last, so the first ones give way.
		for size > windowBytes {
			rest = span.Span{Start: all.Start, End: span.Next(w.Rows[0].Key)}
			size -= memoryOf(&w.Rows[0])
			w.Rows[0] = rows.Entry{}
			w.Rows = w.Rows[1:]
		}
	}
	if w.Rest = rest; h.reverse {
		slices.Reverse(w.Rows)
	}
	return w, nil
}

func weightAfterFirstBlocks(plan *chainpb.Plan) (sum uint64) {
	for _, layer := range plan.Layers {
		sum += chainpb.Weight(layer.Root[min(1, len(layer.Root)):])
	}
	return sum
}

func (c *Cache) hold(ctx context.Context, plan *chainpb.Plan) (heldBlocks, error) {
	var mu sync.Mutex
	held := heldBlocks{}
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(cacheRequests)
	for _, layer := range plan.Layers {
		for _, ref := range layer.Root {
			group.Go(func() error {
				b, err := c.block(ctx, ref)
				mu.Lock()
				defer mu.Unlock()
				held[ref.Object] = append(held[ref.Object], b)
				return err
			})
		}
	}
	return held, group.Wait()
}

// firstBlocks returns the plan for a window, whose layers start at blocks of versions, and the keys after it. It opens one level of all
// links at a time, and only those indexes that the window reaches by what is known so far.
func (c *Cache) firstBlocks(ctx context.Context, plan *chainpb.Plan, h heading, weight uint64) (_ *chainpb.Plan, rest span.Span, _ error) {
	all := plan.Spans[0].Span()
	roots := make([][]*chainpb.Ref, len(plan.Layers))
	for i, layer := range plan.Layers {
		roots[i] = wantedOf(layer, layer.Root)
	}
	for {
		window, rest := h.cutAtWeight(all, roots, weight)
		opens := func(ref *chainpb.Ref) bool { return ref.Level > 0 && ref.Span().Overlaps(window) }
		indexes := slices.DeleteFunc(slices.Concat(roots...), func(ref *chainpb.Ref) bool { return !opens(ref) })
		if len(indexes) == 0 {
			return chain.Clip(withRoots(plan, plan.Layers, roots), window), rest, nil
		}
		children, err := c.open(ctx, indexes, cacheRequests)
		if err != nil {
			return nil, rest, err
		}
		for i, root := range roots {
			roots[i] = nil
			for _, ref := range root {
				if opens(ref) {
					roots[i], children = append(roots[i], wantedOf(plan.Layers[i], children[0])...), children[1:]
				} else {
					roots[i] = append(roots[i], ref)
				}
			}
		}
	}
}

func wantedOf(layer *chainpb.Layer, refs []*chainpb.Ref) (wanted []*chainpb.Ref) {
	keys := chainpb.Set(layer.Spans)
	for _, ref := range refs {
		if chain.Overlaps(keys, ref.Span()) {
			wanted = append(wanted, ref)
		}
	}
	return wanted
}

// cutAtWeight cuts a span where the references that begin inside it have come to a weight. The first part is never empty.
func (h heading) cutAtWeight(s span.Span, roots [][]*chainpb.Ref, weight uint64) (window, rest span.Span) {
	var inside []*chainpb.Ref
	for _, root := range roots {
		var sum uint64
		for i, ref := range root {
			if h.reverse {
				ref = root[len(root)-1-i]
			}
			if h.compare(h.near(ref.Span()), h.near(s)) <= 0 {
				continue
			}
			if inside = append(inside, ref); sum > weight {
				break // The cut is here at the latest.
			}
			sum += weightOf(ref)
		}
	}
	slices.SortFunc(inside, func(a, b *chainpb.Ref) int { return h.compare(h.near(a.Span()), h.near(b.Span())) })
	var sum uint64
	for _, ref := range inside {
		// An index that would exceed the weight is opened, since a part of it may fit.
		if sum > weight || ref.Level == 0 && sum+weightOf(ref) > weight {
			return h.cut(s, h.near(ref.Span()))
		}
		sum += weightOf(ref)
	}
	return s, span.Span{}
}

func weightOf(ref *chainpb.Ref) uint64 { return max(ref.Weight, uint64(ref.Size)) }
