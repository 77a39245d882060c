// Package splitmerge makes the changes to ranges that take many requests: merges, and splits in bulk.
// The ranges check each step, so a caller that stops halfway, or works from old news, does no harm.
package splitmerge

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/retry"
)

const (
	// maxRefusals bounds the steps that may fail because a range changed meanwhile, and maxSteps all of them.
	maxRefusals = 20
	maxSteps    = 400
	// Each try at a merge holds up its ranges' requests, and the longer the busier they are. So once it has had
	// leastMergeTries, it is tried only for mergePatience from the first.
	leastMergeTries = 3
	mergePatience   = 1500 * time.Millisecond
)

var lookAgain = retry.Policy{First: 50 * time.Millisecond, Max: 80 * time.Millisecond}

// Router sends requests to ranges' holders.
type Router interface {
	Do(context.Context, *wire.Request) (*wire.Response, error)
	Cut(ctx context.Context, key []byte, pinned bool) error
}

// pursue sends the requests that next returns until it is done. A nil request means to look again later.
func pursue(ctx context.Context, router Router, next func() (req *wire.Request, done bool, err error)) error {
	var refused refusals
	for step := range maxSteps {
		req, done, err := next()
		if done || err != nil {
			return err
		}
		if req != nil {
			sent := time.Now()
			if _, err = router.Do(ctx, req); err == nil {
				continue
			}
			if !api.HasCode(err, api.Code_REFUSED) || refused.add(req, sent) {
				return err
			}
		}
		lookAgain.Wait(ctx, step)
	}
	return api.Errorf(api.Code_REFUSED, "the ranges keep changing their replicas; try again once they have settled")
}

// refusals counts the refused steps of one change.
type refusals struct {
	all, merges int
	firstMerge  time.Time
}

// add reports whether they are too many.
func (r *refusals) add(req *wire.Request, sent time.Time) (tooMany bool) {
	r.all++
	if req.MergeStep != nil {
		r.merges, r.firstMerge = r.merges+1, cmp.Or(r.firstMerge, sent)
	}
	return r.all == maxRefusals || r.merges >= leastMergeTries && time.Since(r.firstMerge) >= mergePatience
}

func describe(ctx context.Context, router Router, key []byte) (*wire.Route, error) {
	resp, err := router.Do(ctx, &wire.Request{Key: key, Describe: &wire.Describe{}})
	if err != nil {
		return nil, err
	}
	return resp.Routes[0], nil
}

// towards returns the next request that brings a range's replicas to the stores, or nil if it must wait.
func towards(places Places, r *wire.Route, stores []wire.StoreID) (req *wire.Request, arrived bool) {
	d := r.Range
	// A change that met a lease move may have left its learner, which would stay for seconds unless it is used.
	if slices.ContainsFunc(d.Replicas, func(r *wire.Replica) bool {
		return r.Role != wire.Replica_VOTER && (r.Role != wire.Replica_LEARNER || !slices.Contains(stores, r.Store))
	}) {
		return nil, false
	}
	var shared, learner wire.StoreID
	var absent []wire.StoreID
	for _, store := range stores {
		switch replica := d.ReplicaOn(store); {
		case replica == nil:
			absent = append(absent, store)
		case replica.Role == wire.Replica_LEARNER:
			learner = cmp.Or(learner, store)
		default:
			shared = cmp.Or(shared, store)
		}
	}
	if learner != 0 || len(absent) == 0 {
		absent = []wire.StoreID{learner}
	}
	change := &wire.ChangeReplicas{Add: absent[0], Generation: d.Generation}
	// The caller may stop after any step, so each leaves the range spread over the zones as well as it can.
	most := 0
	for _, add := range absent {
		for _, old := range slices.Backward(d.Replicas) {
			if spread := spreadAfter(places, d, add, old.Store); spread > most && !slices.Contains(stores, old.Store) && old.Store != r.Holder {
				change.Add, change.Remove, most = add, old.Store, spread
			}
		}
	}
	switch {
	case shared != 0 && !slices.Contains(stores, r.Holder):
		// A holder cannot be removed.
		return lend(d, shared), false
	case change.Add == 0 && change.Remove == 0:
		return nil, true
	case change.Add == 0 && len(d.Replicas) <= places.Wanted(d):
		return nil, false // There are too few stores, and the range must keep its replicas.
	case change.Remove != 0 && shared == 0 && spreadAfter(places, d, change.Add, r.Holder) > most:
		return lend(d, change.Remove), false
	}
	return &wire.Request{Key: d.Start, ChangeReplicas: change}, false
}

// spreadAfter rates a range's zones once one store has replaced another: by their number, and then by the replicas outside the fullest.
func spreadAfter(places Places, d *wire.Descriptor, add, remove wire.StoreID) int {
	zones := map[string]int{}
	if add != 0 {
		zones[places.Zone(add)]++
	}
	for _, replica := range d.Replicas {
		if replica.Store != remove {
			zones[places.Zone(replica.Store)]++
		}
	}
	fullest := 0
	for _, replicas := range zones {
		fullest = max(fullest, replicas)
	}
	return len(zones)*(len(d.Replicas)+2) - fullest
}

func lend(d *wire.Descriptor, to wire.StoreID) *wire.Request {
	return &wire.Request{Key: d.Start, TransferLease: &wire.TransferLease{Store: to, Automatic: true}}
}
