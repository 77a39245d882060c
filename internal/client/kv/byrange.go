package kv

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
)

// byRange cuts sorted keys into those of each range, by routes that may be stale.
func (db *DB) byRange(ctx context.Context, keys [][]byte) (groups [][][]byte, _ error) {
	for len(keys) > 0 {
		route, err := db.router.Locate(ctx, keys[0], false)
		if err != nil {
			return nil, err
		}
		n := countIn(route, keys)
		groups, keys = append(groups, keys[:n]), keys[n:]
	}
	return groups, nil
}

// countIn returns how many of the sorted keys lie in the range of the first.
func countIn(route *wire.Route, keys [][]byte) int {
	bounds := route.Range.Span()
	return 1 + sort.Search(len(keys)-1, func(i int) bool { return !bounds.Contains(keys[i+1]) })
}

// add takes a locked key, or one of a locked page.
func (r *renewal) add(owner uint64, key []byte) {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.owner, r.added = owner, append(r.added, key)
	}
}

func (r *renewal) end() {
	if r != nil {
		r.stop()
	}
}

// awaitRanges returns once the range of each write has answered.
func (db *DB) awaitRanges(ctx context.Context, writes []*wire.Write) error {
	keys := make([][]byte, len(writes))
	for i, w := range writes {
		keys[i] = w.Key
	}
	slices.SortFunc(keys, bytes.Compare)
	groups, err := db.byRange(ctx, keys)
	if err != nil {
		return err
	}
	return inParallel(ctx, len(groups), fanOut, func(ctx context.Context, i int) error {
		key := groups[i][0]
		_, err := db.router.Do(ctx, &wire.Request{Key: key, End: span.Next(key), Begun: true, Observe: &wire.Observe{}})
		return err
	})
}
