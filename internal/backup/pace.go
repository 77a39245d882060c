package backup

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/hlc"
	"github.com/tallowmere/waybill/internal/pack"
)

const (
	// calmAfter is how long a node must have served no client for its backups to go at full speed.
	calmAfter = 25 * time.Millisecond
	// A page costs about as much as pageCost bytes of rows, and each stored entry that it visits as entryCost.
	pageCost  = 2 << 10
	entryCost = 64
)

// pacer spaces out a node's work for backups while it serves clients. Waiting until their requests queue
// would be too late: most of what a backup adds to their latency is garbage collection and busy cores.
type pacer struct {
	served, rate func() uint64

	mu   sync.Mutex
	seen uint64
	// Clients were last noticed at heard. The work that was done so far is paid for at free.
	heard, free time.Time
}

// pay waits until work that was as dear as some bytes of rows is paid for.
func (p *pacer) pay(ctx context.Context, bytes int) {
	if wait := p.charge(bytes, time.Now()); wait >= time.Millisecond {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

func (p *pacer) charge(bytes int, now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if served := p.served(); served != p.seen {
		p.seen, p.heard = served, now
	}
	if now.Sub(p.heard) > calmAfter {
		return 0
	}
	if p.free.Before(now) {
		p.free = now
	}
	p.free = p.free.Add(time.Duration(bytes) * time.Second / time.Duration(p.rate()*uint64(runtime.GOMAXPROCS(0))))
	return p.free.Sub(now)
}

// pacedRanges pays for each page of an export. The price halves with every hour since the link's end, so
// that backups keep up with any rate of writes.
type pacedRanges struct {
	ranges
	pacer *pacer
}

func (r pacedRanges) Do(ctx context.Context, req *wire.Request) (*wire.Response, error) {
	resp, err := r.ranges.Do(ctx, req)
	hours := max(time.Since(hlc.Time(req.Export.End))/time.Hour, 0)
	r.pacer.pay(ctx, (pageCost+max(len(resp.GetBlock()), entryCost*int(resp.GetSkipped())))>>hours)
	return resp, err
}

// pacedSource pays for each read of a merge.
type pacedSource struct {
	pack.Source
	pacer *pacer
}

func (s pacedSource) GetRange(ctx context.Context, name string, off, n int64) ([]byte, error) {
	s.pacer.pay(ctx, pageCost+int(n))
	return s.Source.GetRange(ctx, name, off, n)
}
