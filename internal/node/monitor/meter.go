// Package monitor measures a node for its metrics and its console.
//
// A [Meter] sits on the request path, and everything else is read only when somebody asks. A
// [Service] keeps the last hour of the meter, and collects the same from the other nodes.
package monitor

import (
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// samplesPerSecond is about how many requests of each kind are timed. Below it, all are.
const samplesPerSecond = 1000

type kind int

const (
	kindGet kind = iota
	kindScan
	kindCommit
	kinds
)

func (k kind) String() string { return [kinds]string{"get", "scan", "commit"}[k] }

// kindOf reports false for the steps inside a commit, and for the cluster's own work.
func kindOf(req *wire.Request) (kind, bool) {
	switch {
	case len(req.Key) == 0 || req.Key[0] < keys.Txns.Start[0]:
		return 0, false
	case req.Get != nil:
		return kindGet, true
	case req.Scan != nil || req.History != nil:
		return kindScan, true
	default:
		return kindCommit, req.Commit != nil && req.Commit.Attempt == nil
	}
}

// Meter counts and times a sample of requests. Each one in the sample stands for those passed over, so
// its figures are exact under light load and unbiased estimates under heavy load.
// The zero Meter is ready.
type Meter struct {
	// skip holds masks of low bits: one request in skip+1 is timed.
	skip [kinds]atomic.Uint32
	// Every request reads skip, so it shares no cache line with what samples write.
	_       [128]byte
	tallies [kinds]tally
	// heard is when a request was last counted, in Unix nanoseconds.
	heard    atomic.Int64
	busiest  busiest
	slowest  slowest
	lastSync atomic.Pointer[func() time.Duration]
}

type buckets [bucketCount]atomic.Uint64

func (b *buckets) read() Histogram {
	h := make(Histogram, bucketCount)
	for i := range h {
		h[i] = b[i].Load()
	}
	return h
}

type tally struct {
	// A request is in one of these, by whether it was answered with an error.
	served, refused buckets
	nanos           atomic.Uint64
	// failures is indexed by api.Code, with room for codes to come.
	failures [32]atomic.Uint64
}

// Watch returns done, wrapped if the request is in the sample. waited is its time in the node's queue.
func (m *Meter) Watch(req *wire.Request, waited time.Duration, done func(*wire.Response)) func(*wire.Response) {
	if req.Timed {
		done = m.timed(req, waited, done)
	}
	k, counts := kindOf(req)
	if !counts {
		return done
	}
	skip := m.skip[k].Load()
	if rand.Uint32()&skip != 0 {
		return done
	}
	t, began := &m.tallies[k], time.Now()
	return func(resp *wire.Response) {
		// A redirected request counts where it is served, and a commit that is sent again counts once.
		if !resp.Redirect && !resp.Repeated {
			held := time.Since(began)
			t.add(waited+held, resp.Error, uint64(skip)+1)
			m.busiest.countWait(req, resp, float64(skip)+1)
			m.slowest.note(k, req, resp, waited, held, uint64(skip)+1)
			if !req.LongRead() {
				m.heard.Store(time.Now().UnixNano())
			}
		}
		done(resp)
	}
}

// CountGets counts gets that were answered together.
func (m *Meter) CountGets(n int, took time.Duration) {
	m.tallies[kindGet].add(took, nil, uint64(n))
	m.heard.Store(time.Now().UnixNano())
}

func (t *tally) add(took time.Duration, failure *api.Error, weight uint64) {
	t.nanos.Add(weight * uint64(took))
	if failure == nil {
		t.served[bucketOf(took)].Add(weight)
		return
	}
	t.refused[bucketOf(took)].Add(weight)
	t.failures[int(failure.Code)%len(t.failures)].Add(weight)
}

// Idle returns how long ago a client's request was last counted, other than a long read.
func (m *Meter) Idle() time.Duration { return time.Since(time.Unix(0, m.heard.Load())).Abs() }

// histogram has all requests of a kind, whatever their answer.
func (m *Meter) histogram(k kind) Histogram {
	return m.tallies[k].served.read().Plus(m.tallies[k].refused.read())
}

// adapt sets the share of a kind that is timed, given its rate.
func (m *Meter) adapt(k kind, perSecond float64) {
	m.skip[k].Store(1<<bits.Len32(uint32(perSecond/samplesPerSecond)) - 1)
}
