package maintenance

import (
	"context"
	"iter"
	"maps"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/placement/balance"
	"github.com/tallowmere/waybill/internal/ranges/store"
)

const (
	// sizedPerPeriod bounds what measuring costs a node, however many replicas it has.
	sizedPerPeriod = 64
	// A size is taken again after resizeChanged if the range was written to, and in any case after
	// resizeIdle, since flushes and compactions change it too.
	resizeChanged = 2 * time.Second
	resizeIdle    = 5 * time.Minute
	// Unflushed rows have no size. They could hide a range smaller than flushedBelow, so the engine is
	// then flushed at every flushPeriod.
	flushedBelow = 64 << 20
	flushPeriod  = 3 * time.Second
	// A replica is growing fast if between two sizings it gains leastGrowth, and this part of its size, as a divisor.
	leastGrowth, growthShare = 1 << 20, 16
	// loadTime is about how far back a load is averaged.
	loadTime = 3 * time.Second
	// quietShare is the part of the load at which a range splits, as a divisor, below which it is quiet.
	quietShare = 8
)

// usage is what is known of one replica, as of the last period.
type usage struct {
	store.RangeInfo
	// round is the last of the meter's in which the replica was there.
	round uint64
	// load is the cost in reads of a second's requests, averaged over the latest readings. busy counts the
	// latest readings in a row that call for a split.
	load           float64
	readings, busy int
	// surcharge is the part of the load that is beyond one read a request.
	surcharge float64
	// overload is how many times the load at which it should split it has.
	overload float64
	// writes is the entries a second that the replica applies, averaged likewise.
	writes float64
	// served is the requests a second. Unlike load, it does not start afresh when the lease comes or goes.
	served float64
	// shaped is when the replica arrived or last split, and quiet when it last had any load to speak of.
	shaped, quiet time.Time
	// grown is when it was last found to be much larger than before.
	grown time.Time
	// mergeRest is the time before which no merge is tried again.
	mergeRest time.Time

	bytes        uint64
	sized        time.Time
	sizedApplied uint64
}

func (u *usage) desc() *wire.Descriptor { return u.Route.Range }

// meter holds the usage of every replica.
type meter struct {
	mu   sync.Mutex
	byID map[uint64]*usage
	// list has the same in key order. Its places seldom change, which spares most looks at the map and at descriptors.
	list  []*usage
	taken time.Time
	round uint64

	// Only measure touches these.
	flushed        time.Time
	flushedApplied uint64
}

// of returns a replica's usage, or none if it has changed too much since that was taken.
func (m *meter) of(now store.RangeInfo) usage {
	u := m.get(now.Route.Range.Id)
	if u.Route == nil || !u.desc().Span().Equal(now.Route.Range.Span()) {
		return usage{}
	}
	if !now.Held {
		u.load = 0
	}
	return u
}

// ofNth is of for the store's i-th replica.
func (m *meter) ofNth(i int, now store.RangeInfo) usage {
	m.mu.Lock()
	if u := m.unchanged(i, now); u != nil && u.Held == now.Held {
		defer m.mu.Unlock()
		return *u
	}
	m.mu.Unlock()
	return m.of(now)
}

// unchanged returns the usage of the i-th replica, if that has kept its place and its route. The caller holds the lock.
func (m *meter) unchanged(i int, now store.RangeInfo) *usage {
	if i < len(m.list) && m.list[i].Route == now.Route {
		return m.list[i]
	}
	return nil
}

func (m *meter) get(id uint64) (u usage) {
	m.edit(id, func(known *usage) { u = *known })
	return u
}

func (m *meter) edit(id uint64, edit func(*usage)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if u := m.byID[id]; u != nil {
		edit(u)
	}
}

// pick returns copies of the usages that want accepts.
func (m *meter) pick(want func(*usage) bool) (picked []usage) {
	for u := range m.all() {
		if want(u) {
			picked = append(picked, *u)
		}
	}
	return picked
}

// pickFirst is pick for the n of lowest rank, in order. It copies no others, since a large node has thousands that are due.
func (m *meter) pickFirst(n int, rank func(*usage) int64, want func(*usage) bool) (picked []usage) {
	for u := range m.all() {
		if !want(u) || len(picked) == n && rank(u) >= rank(&picked[n-1]) {
			continue
		}
		picked = picked[:min(len(picked), n-1)]
		picked = slices.Insert(picked, sort.Search(len(picked), func(i int) bool { return rank(u) < rank(&picked[i]) }), *u)
	}
	return picked
}

// all holds the lock while it yields.
func (m *meter) all() iter.Seq[*usage] {
	return func(yield func(*usage) bool) {
		m.mu.Lock()
		defer m.mu.Unlock()
		for _, u := range m.list {
			if !yield(u) {
				return
			}
		}
	}
}

// take notes the replicas' present counts, and returns the requests a second since the last time, and their surcharge.
func (m *meter) take(infos iter.Seq[store.RangeInfo], cluster *balance.Cluster) (requests, surcharge float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byID == nil {
		m.byID = map[uint64]*usage{}
	}
	now, count := time.Now(), 0
	m.round++
	elapsed := now.Sub(m.taken)
	for info := range infos {
		u, before := m.unchanged(count, info), store.RangeInfo{}
		if u == nil {
			u = m.byID[info.Route.Range.Id]
		}
		if u != nil {
			before = u.RangeInfo
		}
		rate, extra := perSecond(before.Requests, info.Requests, elapsed), perSecond(before.Surcharge, info.Surcharge, elapsed)
		requests, surcharge = requests+rate, surcharge+extra
		switch route := info.Route; {
		case before.Route == route:
		case u == nil || !route.Range.Span().Covers(u.desc().Span()):
			u = &usage{shaped: now, quiet: now}
			m.byID[route.Range.Id] = u
		case !u.desc().Span().Covers(route.Range.Span()):
			u.sized = time.Time{}
		}
		u.served += (rate - u.served) * min(elapsed.Seconds()/loadTime.Seconds(), 1)
		if u.Route != nil && u.Applied <= info.Applied {
			u.writes += (float64(info.Applied-u.Applied)/elapsed.Seconds() - u.writes) * min(elapsed.Seconds()/loadTime.Seconds(), 1)
		}
		if u.Held && info.Held {
			u.read(now, elapsed, rate+extra, extra, cluster)
		} else {
			u.load, u.surcharge, u.overload, u.readings, u.busy = 0, 0, 0, 0, 0
		}
		if count == len(m.list) {
			m.list = append(m.list, nil)
		}
		m.list[count], u.RangeInfo, u.round, count = u, info, m.round, count+1
	}
	m.taken, m.list = now, slices.Delete(m.list, count, len(m.list))
	if count < len(m.byID) {
		maps.DeleteFunc(m.byID, func(_ uint64, u *usage) bool { return u.round != m.round })
	}
	return requests, surcharge
}

// perSecond returns how fast a counter has risen. One that has fallen was started afresh.
func perSecond(before, now uint64, elapsed time.Duration) float64 {
	if before <= now {
		now -= before
	}
	return float64(now) / elapsed.Seconds()
}

func (u *usage) read(now time.Time, elapsed time.Duration, load, surcharge float64, cluster *balance.Cluster) {
	u.readings++
	share := min(max(1/float64(u.readings), elapsed.Seconds()/loadTime.Seconds()), 1)
	u.load += (load - u.load) * share
	u.surcharge += (surcharge - u.surcharge) * share
	u.busy++
	if cluster.Overload(load, u.writes) <= 1 {
		u.busy = 0
	}
	if u.overload = cluster.Overload(u.load, u.writes); u.overload*quietShare > 1 {
		u.quiet = now
	}
}

// measure takes the replicas' loads and some of their sizes, and gives gossip the sums.
func (k *Maintainer) measure(ctx context.Context) {
	cluster, _ := k.cluster()
	latest, latestSurcharge := k.meter.take(k.Store.EachRange(), cluster)
	k.flushForSizes()
	k.takeSizes(ctx)
	var load, surcharge, writes, proposals float64
	var bytes uint64
	var replicas, leases uint32
	for u := range k.meter.all() {
		surcharge, writes = surcharge+u.surcharge, writes+u.writes
		if load, bytes, replicas = load+u.load, bytes+u.bytes, replicas+1; u.Held {
			leases, proposals = leases+1, proposals+u.writes
		}
	}
	k.Members.Update(func(m *wire.Member) {
		// A range that has just split or arrived has no load yet, and must not make the node look idle.
		m.Replicas, m.Leases, m.RequestsPerS, m.Bytes = replicas, leases, uint32(max(load-surcharge, latest)), bytes
		m.WritesPerS, m.ProposalsPerS = uint32(writes), uint32(proposals)
		m.SurchargePerS = uint32(max(surcharge, latestSurcharge))
		m.Cores = uint32(k.Cores())
	})
}

// processCores allows for a small machine, which runs more threads than it has cores.
func processCores() int { return min(cores.Available(), runtime.NumCPU()) }

func (k *Maintainer) flushForSizes() {
	m := &k.meter
	if k.settings().RangeSize >= flushedBelow || time.Since(m.flushed) < flushPeriod {
		return
	}
	var applied uint64
	for u := range m.all() {
		applied += u.Applied
	}
	if applied == m.flushedApplied || k.Engine.Flush() != nil {
		return
	}
	m.flushed, m.flushedApplied = time.Now(), applied
	for u := range m.all() {
		u.sizedApplied = 0
	}
}

func (k *Maintainer) takeSizes(ctx context.Context) {
	now := time.Now()
	due := k.meter.pickFirst(sizedPerPeriod, func(u *usage) int64 { return u.sized.UnixMilli() }, func(u *usage) bool {
		age := now.Sub(u.sized)
		return age >= resizeIdle || age >= resizeChanged && u.Applied != u.sizedApplied
	})
	for _, u := range due {
		bytes, err := k.Engine.Size(u.desc().Span())
		k.failed(ctx, "measured", u.desc(), err)
		k.meter.edit(u.desc().Id, func(known *usage) {
			if !known.sized.IsZero() && bytes > known.bytes+known.bytes/growthShare+leastGrowth {
				known.grown = now
			}
			known.bytes, known.sized, known.sizedApplied = bytes, now, u.Applied
		})
	}
}
