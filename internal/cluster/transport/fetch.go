package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// A node has so many fetches of entries under way, and as many of rows, whoever they are from. That leaves its
	// link to pings and small messages. No one peer has them all, since that peer may be the slow one.
	fetchesAtOnce  = 6
	fetchesPerPeer = 2
	// A fetch may take any time, but fails once it has waited this long for one piece.
	fetchPatience = 10 * time.Second
	// A connection is kept this long for the next fetch.
	fetchIdleTime = 5 * time.Second
)

// traffic is a kind of fetch. Each has its own slots, since rows wait for the entries of earlier ones.
type traffic int

const (
	entryTraffic traffic = iota
	slowEntryTraffic
	rowTraffic
	traffics
)

type fetchSlots [traffics]*semaphore.Weighted

func newFetchSlots(each int64) fetchSlots {
	return fetchSlots{entryTraffic: semaphore.NewWeighted(each), slowEntryTraffic: semaphore.NewWeighted(1), rowTraffic: semaphore.NewWeighted(each)}
}

// fetchConn is a connection for one fetch at a time.
type fetchConn struct {
	*session
	// expiry closes it, unless a piece or the next fetch comes first.
	expiry *time.Timer
	// waiting is since when it has waited for the peer, or nil.
	waiting atomic.Pointer[time.Time]
}

// fetchPool is the connections on which a store fetches from one peer.
type fetchPool struct {
	slots fetchSlots

	mu   sync.Mutex
	idle []*fetchConn
	busy map[*fetchConn]bool
}

// Fetch is a [wire.Fetcher]. Its caller has made room for the answer. It waits while too many others are under way.
func (t *Transport) Fetch(ctx context.Context, from wire.StoreID, req *wire.Fetch, take func(piece []byte) error) error {
	if from == t.cfg.Self {
		return t.answer(req, take)
	}
	release, err := t.awaitSlot(ctx, from, rowTraffic)
	if err != nil {
		return err
	}
	defer release()
	return t.fetch(ctx, from, req, take)
}

func (t *Transport) awaitSlot(ctx context.Context, from wire.StoreID, kind traffic) (release func(), err error) {
	peers, all := t.link(from).fetches.slots[kind], t.fetchSlots[kind]
	if err := peers.Acquire(ctx, 1); err != nil {
		return nil, api.AsError(err)
	}
	if err := all.Acquire(ctx, 1); err != nil {
		peers.Release(1)
		return nil, api.AsError(err)
	}
	return func() {
		all.Release(1)
		peers.Release(1)
	}, nil
}

func (t *Transport) fetch(ctx context.Context, from wire.StoreID, req *wire.Fetch, take func([]byte) error) error {
	pool := &t.link(from).fetches
	req.DiskFull = t.cfg.Disk.Full()
	if c := pool.reuse(); c != nil {
		// The peer may have restarted since the connection was last used.
		if began, err := pool.exchange(ctx, c, req, take); began || !api.HasCode(err, api.Code_UNAVAILABLE) || ctx.Err() != nil {
			return err
		}
	}
	s, err := t.attempt(t.ctx, ctx, from, rpc.PeerFetch)
	if err != nil {
		return err
	}
	c := &fetchConn{session: s, expiry: time.AfterFunc(fetchPatience, s.close)}
	_, err = pool.exchange(ctx, c, req, take)
	return err
}

// reuse returns the connection that was used last, or nil.
func (p *fetchPool) reuse() *fetchConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 0 {
		c := p.idle[len(p.idle)-1]
		if p.idle = p.idle[:len(p.idle)-1]; c.expiry.Stop() {
			return c
		}
	}
	return nil
}

// exchange makes one fetch, and reports whether any of the answer came.
func (p *fetchPool) exchange(ctx context.Context, c *fetchConn, req *wire.Fetch, take func([]byte) error) (began bool, err error) {
	p.mu.Lock()
	p.busy[c] = true
	p.mu.Unlock()
	stillOpen := context.AfterFunc(ctx, c.close)
	began, err = c.exchange(req, take)
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.busy, c)
	if stillOpen() && err == nil {
		c.expiry.Reset(fetchIdleTime)
		p.idle = append(p.idle, c)
	} else {
		c.expiry.Stop()
		c.close()
	}
	return began, err
}

func (c *fetchConn) exchange(req *wire.Fetch, take func([]byte) error) (began bool, err error) {
	c.expiry.Reset(fetchPatience)
	for err = c.Send(req); err == nil; began = true {
		c.waiting.Store(new(time.Now()))
		c.expiry.Reset(fetchPatience)
		piece, err := c.RecvFrame()
		c.expiry.Stop()
		c.waiting.Store(nil)
		if err == nil && len(piece) > 0 {
			err = take(piece)
		}
		if err != nil || len(piece) == 0 {
			return began || len(piece) > 0, err
		}
	}
	return false, err
}

// dropStalled is told that heartbeats go unanswered. It gives up the connections, except those that still bring bytes.
func (p *fetchPool) dropStalled() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.idle {
		c.close()
	}
	p.idle = nil
	for c := range p.busy {
		// One that began during the silence has not had its chance yet.
		if since := c.waiting.Load(); since != nil {
			time.AfterFunc(heartbeatPatience-time.Since(*since), func() {
				if c.waiting.Load() == since {
					c.close()
				}
			})
		}
	}
}
