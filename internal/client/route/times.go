package route

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/waybill/api/wire"
)

// everTimed spares a process that never traces the search of each request's context.
var everTimed atomic.Bool

type timesKey struct{}

// Times adds up what nodes say of the requests that are made under one context.
type Times struct {
	mu sync.Mutex
	// millis is by the name of a span's attribute.
	millis map[string]float64
}

// WithTimes returns a context whose requests ask for their nodes' times.
func WithTimes(ctx context.Context) context.Context {
	if !everTimed.Load() {
		everTimed.Store(true)
	}
	return context.WithValue(ctx, timesKey{}, &Times{})
}

// TimesOf returns nil unless ctx comes from WithTimes.
func TimesOf(ctx context.Context) *Times {
	if !everTimed.Load() {
		return nil
	}
	t, _ := ctx.Value(timesKey{}).(*Times)
	return t
}

// Take returns the sums since it was last called, in milliseconds, by the names of a span's attributes. It is nil if no node has told any, or t is nil.
func (t *Times) Take() (millis map[string]float64) {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	millis, t.millis = t.millis, nil
	return millis
}

func (t *Times) add(told *wire.Times) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.millis == nil {
		t.millis = map[string]float64{}
	}
	t.millis["waybill.queue_ms"] += float64(told.QueueUs) / 1000
	t.millis["waybill.locks_ms"] += float64(told.LocksUs) / 1000
	t.millis["waybill.disk_ms"] += float64(told.DiskUs) / 1000
	t.millis["waybill.replication_ms"] += float64(told.ReplicationUs) / 1000
	t.millis["waybill.read_ms"] += float64(told.ReadUs) / 1000
}

func (c *call) runTimed(ctx context.Context, times *Times) (*wire.Response, error) {
	c.req = c.req.CloneVT()
	c.req.Timed = true
	resp, err := c.run(ctx)
	if told := resp.GetTimes(); told != nil {
		times.add(told)
	}
	return resp, err
}
