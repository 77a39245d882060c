package outage

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/route"
)

const (
	// askedFirst is how many stores the first try asks. A few nearly always settle it.
	askedFirst = 3
	// patience is how long a store has for its answer. The last try waits far longer, for those behind a slow link.
	patience, lastPatience = 300 * time.Millisecond, 3 * time.Second
)

// roll counts what the stores say of a time. They say the same of all its period.
type roll struct {
	stores, down, silent int
	up                   bool
	period               *wire.Uptime
}

// callRoll returns as soon as one store was running.
func (b *Book) callRoll(ctx context.Context, router *route.Router, stores []wire.StoreID, at hlc.Timestamp, try int) roll {
	var asking sync.WaitGroup
	defer asking.Wait()
	wait := patience
	if try >= silentTries {
		wait = lastPatience
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	r := roll{stores: len(stores), period: &wire.Uptime{Until: hlc.Max}}
	stores = slices.DeleteFunc(slices.Clone(stores), b.unborn)
	if try == 1 && len(stores) > askedFirst {
		from := int(at % hlc.Timestamp(len(stores)-askedFirst+1))
		stores, r.silent = stores[from:from+askedFirst], len(stores)-askedFirst
	}
	answers := make(chan *wire.IdleResponse, len(stores))
	for _, id := range stores {
		asking.Go(func() { answers <- ask(ctx, router, id, at) })
	}
	for range stores {
		resp := <-answers
		during := resp.GetDuring()
		switch {
		case resp == nil:
			r.silent++
			continue
		case during == nil:
			continue // A release that keeps no record cannot tell.
		case resp.Was == wire.Uptime_UP:
			return roll{up: true, period: during}
		case resp.Was == wire.Uptime_DOWN:
			r.down++
		}
		r.period.From, r.period.Until = max(r.period.From, during.From), min(r.period.Until, during.Until)
	}
	return r
}

// unborn reports whether a store has never run, being the next life of a node that was given up.
func (b *Book) unborn(id wire.StoreID) bool {
	return wire.LifeOf(id) > 0 && len(b.members.Runs(id)) == 0 && !b.members.Live(id)
}

// ask returns nil if the store does not answer.
func ask(ctx context.Context, router *route.Router, id wire.StoreID, at hlc.Timestamp) *wire.IdleResponse {
	conn, err := router.Conn(ctx, id)
	if err != nil {
		return nil
	}
	stream, err := wire.NewFeedClient(conn).Idle(ctx)
	if err != nil || stream.Send(&wire.IdleRequest{RunningAt: at}) != nil {
		return nil
	}
	resp, _ := stream.Recv()
	return resp
}

// judge returns the outcome if no more stores answer, and whether more could change it. Stores that were made since
// may have replaced some that were running, so they do not count as down.
func (r roll) judge(at hlc.Timestamp) (f finding, settled bool) {
	f.period = r.period
	switch {
	case r.up || 2*(r.down+r.silent) <= r.stores:
		return f, true
	case 2*r.down > r.stores:
		f.down = true
	case r.down > 0:
		f.err = api.Errorf(api.Code_UNAVAILABLE, "only nodes that do not answer can tell whether %s is from a history that the cluster has lost: "+
			"start or replace them", hlc.Format(at))
	}
	return f, r.silent == 0
}
