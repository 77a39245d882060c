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
		const replicas, periods = 16_000, 2 // They end before the first look at the policy, for which the world copies its ranges.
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

func TestFirstUsagesArePickedInOrder(t *testing.T) {
	var m meter
	for i := range uint64(100) {
		m.list = append(m.list, &usage{bytes: i * 37 % 100})
	}
	var picked []uint64
	for _, u := range m.pickFirst(3, func(u *usage) int64 { return int64(u.bytes) }, func(u *usage) bool { return u.bytes%2 == 1 }) {
		picked = append(picked, u.bytes)
	}
	require.Equal(t, []uint64{1, 3, 5}, picked)
}
