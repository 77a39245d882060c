package monitor

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

const (
	// topPeriods make the time that a top covers.
	topPeriods = 5
	// picksPerSecond is about how many callers' requests a node looks into.
	picksPerSecond = 500
	// A period keeps uses of so many bytes. A key that is busy enough to matter has come by then.
	periodBytes, useBytes = 1 << 20, 128
	// A key at which fewer transactions wait on average is not contended.
	leastWaiting = 0.005
	// A node reports so many of each list, and a caller may ask for maxTop.
	reportedTop, defaultTop, maxTop = 300, 10, 100
)

// use is who asked for a key. Without a key it stands for all the caller's requests, and without a caller for the waits at a key.
type use struct{ key, caller string }

type amounts struct{ reads, writes, waited, conflicts float64 }

func (a amounts) plus(b amounts) amounts {
	return amounts{a.reads + b.reads, a.writes + b.writes, a.waited + b.waited, a.conflicts + b.conflicts}
}

type usePeriod struct {
	uses   map[use]amounts
	bytes  int
	length time.Duration
}

// busiest keeps a sample of requests. Callers are counted at the node that they call, which alone knows them, and waits at the holder.
type busiest struct {
	// One request in skip+1 is picked.
	skip atomic.Int64
	_    [128]byte

	mu      sync.Mutex
	current usePeriod
	picked  int
	past    []usePeriod // newest first
}

// Pick chooses at most one of n requests that have come together. Its weight is how many it stands for, or zero if none was chosen.
func (m *Meter) Pick(n int) (index, weight int) {
	weight = max(n, int(m.busiest.skip.Load())+1)
	index = rand.IntN(weight)
	if index >= n {
		return 0, 0
	}
	return index, weight
}

// CountCall counts a request that was picked, with some of the tagged keys that it reads and writes.
func (m *Meter) CountCall(caller string, weight int, reads, writes [][]byte) {
	b, w := &m.busiest, float64(weight)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.picked += weight
	b.add(use{caller: caller}, amounts{reads: w})
	for i, key := range slices.Concat(reads, writes) {
		switch {
		case !keys.Users.Contains(key) || len(key) > 1+api.MaxKeyBytes:
		case i < len(reads):
			b.add(use{string(key), caller}, amounts{reads: w})
		default:
			b.add(use{string(key), caller}, amounts{writes: w})
		}
	}
}

// CountHeld counts a call's wait for its caller's rate or share.
func (m *Meter) CountHeld(caller string, wait time.Duration) {
	b := &m.busiest
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(use{caller: caller}, amounts{waited: wait.Seconds()})
}

// countWait notes what a holder's answer says of contention.
func (b *busiest) countWait(req *wire.Request, resp *wire.Response, weight float64) {
	var a amounts
	key := resp.HotKey
	if req.Get != nil && (resp.Met || resp.Contended) {
		key = req.Key
	}
	if !keys.Users.Contains(key) {
		return
	}
	a.waited = weight * float64(resp.QueuedUs) / 1e6
	if resp.Error.GetCode() == api.Code_CONFLICT {
		a.conflicts = weight
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(use{key: string(key)}, a)
}

func (b *busiest) add(u use, a amounts) {
	p := &b.current
	known, found := p.uses[u]
	if !found {
		if p.bytes >= periodBytes {
			return
		}
		p.bytes += useBytes + len(u.key)
	}
	if p.uses == nil {
		p.uses = map[use]amounts{}
	}
	p.uses[u] = known.plus(a)
}

// endPeriod returns the requests that each caller made in it.
func (b *busiest) endPeriod(length time.Duration) map[string]float64 {
	calls := map[string]float64{}
	for u, a := range b.turnOver(length).uses {
		if u.key == "" && a.reads > 0 {
			calls[u.caller] = a.reads
		}
	}
	return calls
}

// turnOver returns the period that has ended, which no longer changes.
func (b *busiest) turnOver(length time.Duration) usePeriod {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.skip.Store(int64(float64(b.picked) / length.Seconds() / picksPerSecond))
	b.current.length = length
	b.past = slices.Insert(b.past[:min(len(b.past), topPeriods-1)], 0, b.current)
	b.current, b.picked = usePeriod{}, 0
	return b.past[0]
}

// Busiest implements wire.Monitor. Its keys have an entry for each caller.
func (s *Service) Busiest(context.Context, *api.TopRequest) (*api.TopResponse, error) {
	b := &s.cfg.Meter.busiest
	b.mu.Lock()
	past := slices.Clone(b.past)
	b.mu.Unlock()
	var seconds float64
	sums, top := map[use]amounts{}, &api.TopResponse{}
	for _, p := range past {
		seconds += p.length.Seconds()
		for u, a := range p.uses {
			sums[u] = sums[u].plus(a)
		}
	}
	for u, a := range sums {
		switch {
		case u.key == "":
			top.Callers = append(top.Callers, &api.TopResponse_Caller{Name: u.caller, RequestsPerS: a.reads / seconds, Waiting: a.waited / seconds})
		case a.reads+a.writes > 0:
			top.Keys = append(top.Keys, &api.TopResponse_Key{Key: keys.Bare([]byte(u.key)), Caller: u.caller, ReadsPerS: a.reads / seconds, WritesPerS: a.writes / seconds})
		case a.waited/seconds >= leastWaiting || a.conflicts > 0:
			top.Contended = append(top.Contended, &api.TopResponse_Contended{Key: keys.Bare([]byte(u.key)), Waiting: a.waited / seconds, ConflictsPerS: a.conflicts / seconds})
		}
	}
	return cutTop(top, reportedTop), nil
}

// ClusterTop asks every node.
func (s *Service) ClusterTop(ctx context.Context, limit int) (*api.TopResponse, error) {
	if limit > maxTop {
		return nil, api.Errorf(api.Code_INVALID, "a limit of %d is over the most, which is %d", limit, maxTop)
	}
	var ranges []*wire.RangeLoad
	var asking sync.WaitGroup
	asking.Go(func() { ranges, _ = s.ClusterLeases(ctx, keys.Users) })
	answers, silent := gather(ctx, s, &api.TopRequest{}, s.Busiest, wire.MonitorClient.Busiest)
	asking.Wait()
	top := addTops(answers)
	top.Silent = silent
	for _, r := range ranges {
		if r.RequestsPerS >= leastLoad {
			top.Ranges = append(top.Ranges, &api.TopResponse_Range{
				Id: r.Id, From: keys.Bare(r.Start), To: keys.Bare(r.End), Leaseholder: r.Holder, RequestsPerS: float64(r.RequestsPerS),
			})
		}
	}
	return cutTop(top, cmp.Or(limit, defaultTop)), nil
}

func addTops(answers []*api.TopResponse) *api.TopResponse {
	byKey, callers, contended := map[string]*api.TopResponse_Key{}, map[string]*api.TopResponse_Caller{}, map[string]*api.TopResponse_Contended{}
	shares := map[use]float64{}
	for _, answer := range answers {
		for _, k := range answer.Keys {
			key, sum := string(k.Key), entryOf(byKey, string(k.Key))
			sum.Key, sum.ReadsPerS, sum.WritesPerS = k.Key, sum.ReadsPerS+k.ReadsPerS, sum.WritesPerS+k.WritesPerS
			shares[use{key, k.Caller}] += k.ReadsPerS + k.WritesPerS
			if shares[use{key, k.Caller}] > shares[use{key, sum.Caller}] {
				sum.Caller = k.Caller
			}
		}
		for _, c := range answer.Callers {
			sum := entryOf(callers, c.Name)
			sum.Name, sum.RequestsPerS, sum.Waiting = c.Name, sum.RequestsPerS+c.RequestsPerS, sum.Waiting+c.Waiting
		}
		for _, c := range answer.Contended {
			sum := entryOf(contended, string(c.Key))
			sum.Key, sum.Waiting, sum.ConflictsPerS = c.Key, sum.Waiting+c.Waiting, sum.ConflictsPerS+c.ConflictsPerS
		}
	}
	return &api.TopResponse{Keys: slices.Collect(maps.Values(byKey)), Callers: slices.Collect(maps.Values(callers)), Contended: slices.Collect(maps.Values(contended))}
}

func entryOf[T any](m map[string]*T, key string) *T {
	if m[key] == nil {
		m[key] = new(T)
	}
	return m[key]
}

// cutTop leaves the busiest of each list, in order.
func cutTop(top *api.TopResponse, limit int) *api.TopResponse {
	top.Keys = first(top.Keys, limit, func(a, b *api.TopResponse_Key) int {
		return cmp.Or(cmp.Compare(b.ReadsPerS+b.WritesPerS, a.ReadsPerS+a.WritesPerS), bytes.Compare(a.Key, b.Key))
	})
	top.Callers = first(top.Callers, limit, func(a, b *api.TopResponse_Caller) int { return cmp.Compare(b.RequestsPerS, a.RequestsPerS) })
	top.Ranges = first(top.Ranges, limit, func(a, b *api.TopResponse_Range) int { return cmp.Compare(b.RequestsPerS, a.RequestsPerS) })
	top.Contended = first(top.Contended, limit, func(a, b *api.TopResponse_Contended) int {
		// A conflict costs its transaction about one more commit.
		const conflictSeconds = 0.005
		return cmp.Compare(b.Waiting+conflictSeconds*b.ConflictsPerS, a.Waiting+conflictSeconds*a.ConflictsPerS)
	})
	return top
}

func first[T any](list []T, limit int, order func(a, b T) int) []T {
	slices.SortFunc(list, order)
	return list[:min(len(list), limit)]
}
