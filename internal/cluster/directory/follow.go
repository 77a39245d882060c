package directory

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// A call to Follow is held for idleHold while nothing changes, and for moveHold while only leases move.
	// An old holder redirects anyway, so those are worth no packet of their own.
	idleHold = 10 * time.Second
	moveHold = 250 * time.Millisecond
	// followRest lets a burst of splits gather between two calls. If it goes on, there are only followRate a second,
	// since a call costs more than many routes.
	followRest              = 20 * time.Millisecond
	followRate, followBurst = 5, 10
	followTimeout           = idleHold + 5*time.Second
	followBytes             = 256 << 10
	// partnersEvery is how often a node looks at who is live.
	partnersEvery = 5 * time.Second
)

var followAgain = retry.Policy{First: 20 * time.Millisecond, Max: time.Second}

// Follow answers another node.
func (d *Directory) Follow(ctx context.Context, req *wire.FollowRequest) *wire.FollowResponse {
	if req.Session != d.session {
		req = &wire.FollowRequest{}
	} else if len(req.Resume) == 0 {
		d.table.Await(ctx, req.Sequence, false, idleHold)
		d.table.Await(ctx, req.Sequence, true, moveHold)
	}
	resp := &wire.FollowResponse{Session: d.session, Sequence: d.table.Sequence()}
	resp.Routes, resp.Resume = d.table.Encode(req.Resume, nil, req.Sequence, followBytes)
	return resp
}

// partner is a node that this one follows, or once did. Its place is kept, so that a node whose liveness
// comes and goes does not have its whole table copied each time.
type partner struct {
	store   wire.StoreID
	failing atomic.Bool
	stop    func() // nil unless it is being followed

	next *wire.FollowRequest
	// passed is the place at which the present pass over its keys began.
	passed uint64
}

func (d *Directory) followPartners(ctx context.Context) {
	known, flipped := map[wire.StoreID]*partner{}, make(chan struct{}, 1)
	for members := d.node.Members; ; {
		changed := members.Changed()
		others := slices.DeleteFunc(members.Stores(), func(s wire.StoreID) bool { return s == d.node.Self || !members.Live(s) })
		d.router.SetPeers(others)
		wanted := partners(d.node.Self, others, func(s wire.StoreID) bool { return known[s] != nil && known[s].failing.Load() })
		for store, p := range known {
			if p.stop != nil && !slices.Contains(wanted, store) {
				p.stop()
				p.stop = nil
			}
		}
		for _, store := range wanted {
			if known[store] == nil {
				known[store] = &partner{store: store, next: &wire.FollowRequest{}}
			}
			if p := known[store]; p.stop == nil {
				p.stop = d.startFollowing(p, flipped)
			}
		}
		select {
		case <-changed:
		case <-flipped:
		case <-time.After(pace.Coarse(partnersEvery)): // Nothing announces that a member has fallen silent.
		case <-ctx.Done():
			return
		}
		pace.Sleep(ctx, followRest)
	}
}

// startFollowing signals flipped whenever the partner starts or stops failing.
func (d *Directory) startFollowing(p *partner, flipped chan struct{}) (stop func()) {
	ctx, cancel := context.WithCancel(d.tasks.Context())
	done := make(chan struct{})
	started := d.tasks.Go(func(context.Context) {
		defer close(done)
		failures := 0
		note := func(err error) {
			failures++
			if err == nil {
				failures = 0
			}
			if p.failing.Swap(err != nil) != (err != nil) {
				pace.Signal(flipped)
			}
		}
		for err := d.follow(ctx, p, note); ctx.Err() == nil; err = d.follow(ctx, p, note) {
			d.logger.Debug("cannot follow another node's routes", "peer", wire.NodeOf(p.store), "error", err)
			note(err)
			followAgain.Wait(ctx, failures)
		}
	})
	return func() {
		cancel()
		if started {
			<-done
		}
	}
}

// follow takes in a partner's changes until a call fails.
func (d *Directory) follow(ctx context.Context, p *partner, note func(error)) error {
	address, ok := d.node.Members.Address(p.store)
	if !ok {
		return api.Errorf(api.Code_UNAVAILABLE, "it is no member any more")
	}
	options := d.node.RPC
	options.Cluster = d.node.Cluster
	conn, err := rpc.Dial(address, options)
	if err != nil {
		return err
	}
	defer conn.Close()
	passes := rate.NewLimiter(followRate, followBurst)
	for client := wire.NewRoutingClient(conn); ; {
		call, cancel := context.WithTimeout(ctx, followTimeout)
		resp, err := client.Follow(call, p.next)
		cancel()
		if err == nil {
			err = d.table.Merge(resp.Routes)
		}
		if err != nil {
			return err
		}
		note(nil)
		if p.advance(resp) {
			pace.Sleep(ctx, max(followRest, passes.Reserve().Delay()))
		}
	}
}

// advance works out the next request, and reports whether a pass has ended. What changed during one comes again in the next.
func (p *partner) advance(resp *wire.FollowResponse) (caughtUp bool) {
	if resp.Session != p.next.Session {
		p.next = &wire.FollowRequest{Session: resp.Session}
	}
	if len(p.next.Resume) == 0 {
		p.passed = resp.Sequence
	}
	if p.next.Resume = resp.Resume; len(resp.Resume) > 0 {
		return false
	}
	p.next.Sequence = p.passed
	return true
}
