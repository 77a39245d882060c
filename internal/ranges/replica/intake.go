package replica

import (
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	// A store stays rationed until no busy range has found it slow for rationMemory.
	rationMemory = 5 * time.Second
	// It has between fewestPortions and mostPortions on their way from each other store.
	fewestPortions, mostPortions = 2, 512
	// There are too many once one takes portionQueue longer than two of the quickest. A slow disk or link is no queue, and
	// a portion may just have missed a sync.
	portionQueue = 200 * time.Millisecond
	// The quickest is measured anew after quickestMemory, but only with few on their way, or it would follow a growing queue.
	quickestMemory = 10 * time.Second
)

// Intakes has what a store's leaders know of the stores that they ration. The zero value is ready, and safe for concurrent use.
type Intakes struct {
	mu     sync.Mutex
	stores map[wire.StoreID]*intake
}

// rationed returns a slow store's intake, or nil if it is not rationed. It is from when it has been late.
func (all *Intakes) rationed(store wire.StoreID, late bool, now time.Duration) *intake {
	all.mu.Lock()
	defer all.mu.Unlock()
	in := all.stores[store]
	if !late && (in == nil || now >= in.until) {
		return nil
	}
	if in == nil {
		in = &intake{allowed: fewestPortions}
		if all.stores == nil {
			all.stores = map[wire.StoreID]*intake{}
		}
		all.stores[store] = in
	}
	in.until = now + rationMemory
	return in
}

// intake gives out the turns for portions to one store, oldest claim first. Their number grows while they are answered soon,
// and halves when one has met a queue.
type intake struct {
	// until is guarded by the lock of the Intakes.
	until time.Duration

	mu      sync.Mutex
	allowed float64
	taken   int
	waiting []func(end func())
	// cut is when allowed last fell.
	cut time.Duration
	// quickest is the least time that a portion has taken since measured.
	quickest, measured time.Duration
}

// take is Turns.take. A turn lasts until it is ended.
func (in *intake) take(_ func() bool, later func(end func())) (end func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.taken < int(in.allowed) && len(in.waiting) == 0 {
		in.taken++
		return sync.OnceFunc(in.passOn)
	}
	in.waiting = append(in.waiting, later)
	return nil
}

func (in *intake) passOn() {
	in.mu.Lock()
	in.taken--
	n := min(max(int(in.allowed)-in.taken, 0), len(in.waiting))
	next := in.waiting[:n]
	in.taken, in.waiting = in.taken+n, in.waiting[n:]
	in.mu.Unlock()
	for _, begin := range next {
		begin(sync.OnceFunc(in.passOn))
	}
	clear(next)
}

// note is told how long a portion has taken, before its turn ends.
func (in *intake) note(took, now time.Duration) {
	// So many answers in time allow one more portion. That is a quarter more in each round trip.
	const answersPerPortion = 4
	in.mu.Lock()
	defer in.mu.Unlock()
	if took < in.quickest || in.measured == 0 || now >= in.measured+quickestMemory && in.allowed < 2*fewestPortions {
		in.quickest, in.measured = took, now
	}
	switch queued := took > 2*in.quickest+portionQueue; {
	case queued && now-took >= in.cut: // Those that left before the last cut say nothing of its effect.
		in.allowed, in.cut = max(in.allowed/2, fewestPortions), now
	case !queued && len(in.waiting) > 0:
		in.allowed = min(in.allowed+1.0/answersPerPortion, mostPortions)
	}
}
