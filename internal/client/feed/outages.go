package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// A cluster whose disks were all put back cannot tell that by itself. But by its stores' own records they were all down
// during the lost history, so no timestamp from then can be this cluster's (F3).
const (
	// shortestOutage is less than a restarted cluster takes to serve again.
	shortestOutage = 3 * period
	outageTries    = 10
)

// isPosition tells a timestamp that a cluster gave from a time that somebody chose, which may well lie in an outage.
func isPosition(at hlc.Timestamp) bool { return at%hlc.Timestamp(time.Millisecond) != 0 }

// checkPosition fails if a timestamp is from a history that the cluster has lost.
func (f *reader) checkPosition(ctx context.Context, at hlc.Timestamp) error {
	if !isPosition(at) || !keys.Users.Covers(f.Span) {
		return nil
	}
	for try := 1; try <= outageTries; try++ {
		stores := f.router.Stores()
		if len(stores) > 0 && f.askOutage(ctx, stores[int(at%hlc.Timestamp(len(stores)))], at).GetState() == wire.Outage_UP {
			return nil
		}
		answers := make([]*wire.Outage, len(stores))
		var asking sync.WaitGroup
		for i, id := range stores {
			asking.Go(func() { answers[i] = f.askOutage(ctx, id, at) })
		}
		asking.Wait()
		if settled, err := judgeOutage(at, answers); settled {
			return err
		}
		if !backoff.Wait(ctx, try) {
			return api.AsError(ctx.Err())
		}
	}
	return nil
}

// judgeOutage takes each store's answer, or nil. It takes two stores to serve, so one may be silent or new, and more in a large cluster.
func judgeOutage(at hlc.Timestamp, answers []*wire.Outage) (settled bool, _ error) {
	var down int
	var end hlc.Timestamp
	for _, answer := range answers {
		switch answer.GetState() {
		case wire.Outage_UP:
			return true, nil
		case wire.Outage_DOWN:
			down, end = down+1, max(end, answer.End)
		default:
		}
	}
	if n := len(answers); 2*down <= n || n-down > max(1, n/10) {
		return !slices.Contains(answers, nil), nil
	}
	err := api.Errorf(api.Code_NOT_COVERED, "no node was running at %s, as far as the disks know. If the cluster gave that timestamp, they have been "+
		"put back, and writes are lost: build the consumer again from a scan. If you chose it, round it to a millisecond", hlc.Format(at))
	err.Windows = []*api.Window{{Start: end, End: end}}
	return true, err
}

func (f *reader) askOutage(ctx context.Context, id wire.StoreID, at hlc.Timestamp) *wire.Outage {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	resp := (&idleStream{ctx: ctx, close: cancel}).ask(f.router, id, &wire.IdleRequest{Position: at})
	if resp != nil && resp.Outage == nil {
		return &wire.Outage{State: wire.Outage_UP} // It is of a release that keeps no record.
	}
	return resp.GetOutage()
}
