package maintenance

import (
	"fmt"
	"iter"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/store"
	"github.com/tallowmere/waybill/test/bubble"
)

func (w *world) EachRange() iter.Seq[store.RangeInfo] {
	return func(yield func(store.RangeInfo) bool) {
		for i := range locked(w, func() int { return len(w.ranges) }) {
			if !yield(locked(w, func() store.RangeInfo { return w.ranges[i] })) {
				return
			}
		}
	}
}

func TestUpkeepMakesNoGarbageForEachReplica(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const replicas, periods = 16_000, 5
		w := newWorld(1, 1)
		w.ranges = nil
		for i := range replicas {
			w.add(span.Span{Start: keys.User(fmt.Appendf(nil, "%06d", i)), End: keys.User(fmt.Appendf(nil, "%06d", i+1))}, 1)
		}
		w.start(t)
		var before, after runtime.MemStats
		time.Sleep(2 * period)
		runtime.ReadMemStats(&before)
		time.Sleep(periods * period)
		runtime.ReadMemStats(&after)
		require.Less(t, (after.TotalAlloc-before.TotalAlloc)/periods/replicas, uint64(16))
	})
}

func TestOldestUsagesArePickedInOrder(t *testing.T) {
	m := meter{byID: map[uint64]*usage{}}
	for i := range uint64(100) {
		m.byID[i] = &usage{bytes: i, sized: time.Unix(int64(i), 0)}
	}
	var picked []uint64
	for _, u := range m.pickOldest(3, func(u *usage) time.Time { return u.sized }, func(u *usage) bool { return u.bytes%2 == 1 }) {
		picked = append(picked, u.bytes)
	}
	require.Equal(t, []uint64{1, 3, 5}, picked)
}
