package feed

import (
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// A cluster whose disks were all put back cannot tell that by itself. But by its stores' own records they were all down
// during the lost history, so no timestamp from then can be this cluster's (F3).
const (
	// shortestOutage is less than a restarted cluster takes to serve again.
	shortestOutage = 3 * period
	outageTries    = 10
)

// checkPosition fails if a timestamp is from a history that the cluster has lost. A time that somebody chose may well lie in an outage.
func (f *reader) checkPosition(ctx context.Context, at hlc.Timestamp) error {
	if !hlc.IsPosition(at) {
		return nil
	}
	for try := 1; ; try++ {
		stores := f.router.Stores()
		if len(stores) > 0 && f.askOutage(ctx, stores[int(at%hlc.Timestamp(len(stores)))], at, try).GetState() == wire.Outage_UP {
			return nil
		}
		answers := make([]*wire.Outage, len(stores))
		var asking sync.WaitGroup
		for i, id := range stores {
			asking.Go(func() { answers[i] = f.askOutage(ctx, id, at, try) })
		}
		asking.Wait()
		// A follower waits out a doubt, as it does any outage.
		if settled, err := f.judgeWithRecord(ctx, at, stores, answers); settled || try >= outageTries && (err == nil || !f.Follow) {
			return err
		}
		if !f.awaitStores(ctx, try) {
			return api.AsError(ctx.Err())
		}
	}
}

// judgeWithRecord is judgeOutage, with the cluster's record in place of the stores that are silent or gone.
func (f *reader) judgeWithRecord(ctx context.Context, at hlc.Timestamp, stores []wire.StoreID, answers []*wire.Outage) (settled bool, _ error) {
	settled, err := judgeOutage(at, stores, answers)
	if settled && err != nil || slices.ContainsFunc(answers, func(o *wire.Outage) bool { return o.GetState() == wire.Outage_UP }) {
		return true, err
	}
	recorded, err := f.askRecord(ctx, at)
	if err != nil {
		return false, api.Errorf(api.Code_UNAVAILABLE, "only the cluster's own tables can tell whether %s is from a history that it has lost: %v",
			hlc.Format(at), err)
	}
	stores = slices.Clone(stores)
	for _, outage := range recorded {
		if i := slices.IndexFunc(stores, func(id wire.StoreID) bool { return wire.NodeOf(id) == wire.NodeOf(outage.Store) }); i >= 0 {
			stores[i], answers[i] = outage.Store, outage
		} else {
			stores, answers = append(stores, outage.Store), append(answers, outage)
		}
	}
	return judgeOutage(at, stores, answers)
}

// judgeOutage takes each store's answer, or nil. Unless it is settled, the error is the one to give if no more stores answer.
func judgeOutage(at hlc.Timestamp, stores []wire.StoreID, answers []*wire.Outage) (settled bool, _ error) {
	var down, added int
	var silent []uint32
	var lastNode uint32
	for i, answer := range answers {
		lastNode = max(lastNode, wire.NodeOf(stores[i]))
		switch answer.GetState() {
		case wire.Outage_UP:
			return true, nil
		case wire.Outage_DOWN:
			down++
		case wire.Outage_NEW:
			if wire.LifeOf(stores[i]) == 0 { // A later life stands for a store that may have served.
				added++
			}
		default:
			silent = append(silent, wire.NodeOf(stores[i]))
		}
	}
	// Nodes that were added since did not serve, but they may have replaced some that did. Those have left gaps in the numbers.
	lost := func(down int) bool { return noneServed(down, len(stores)) || noneServed(down, int(lastNode)-added) }
	switch {
	case lost(down):
	case down > 1 && len(silent) == 0: // Stores that are gone may have served, but a range that was put back leaves no more witnesses than these.
	case down > 1 || down > 0 && lost(down+len(silent)):
		return false, api.Errorf(api.Code_UNAVAILABLE, "only the nodes %v can tell whether %s is from a history that the cluster has lost, and they do not "+
			"answer: start or replace them. To go on unchecked, round it down to a millisecond", silent, hlc.Format(at))
	default:
		return len(silent) == 0, nil
	}
	return true, api.Errorf(api.Code_NOT_COVERED, "no node was running at %s, as far as the disks know. If the cluster gave that timestamp, they have been "+
		"put back, and writes are lost: build the consumer again from a scan. If you chose it, round it to a millisecond", hlc.Format(at))
}

// noneServed takes how many of n stores were down. It takes two to serve, so one may be unknown, and more in a large cluster.
func noneServed(down, n int) bool { return 2*down > n && n-down <= max(1, n/10) }

func (f *reader) askOutage(ctx context.Context, id wire.StoreID, at hlc.Timestamp, try int) *wire.Outage {
	resp := f.askOnce(ctx, id, &wire.IdleRequest{Position: at}, try)
	if resp != nil && resp.Outage == nil {
		return &wire.Outage{State: wire.Outage_UP} // It is of a release that keeps no record.
	}
	return resp.GetOutage()
}
