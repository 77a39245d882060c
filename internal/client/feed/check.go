package feed

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/cursor"
)

const (
	// silentTries is how often a check asks stores that are silent, before it goes on without them or fails.
	silentTries = 10
	// tablePatience is how long a node may take at first to read the cluster's own tables, before another is asked.
	tablePatience = time.Second
)

// A verdict is what the stores say of a proof.
type verdict struct {
	// These do not confirm their positions. A healed store lacks one, but its ranges are known to have made up for that.
	lacking, healed, gone, silent []wire.StoreID
	// sole says that one which is lacking was some range's only voter.
	sole bool
	// answered has the present run of each store that named it.
	answered map[wire.StoreID]uint64
}

func (v *verdict) noteLacking(store wire.StoreID, sole bool) {
	v.gone, v.silent = without(v.gone, store), without(v.silent, store)
	v.lacking, v.sole = append(without(v.lacking, store), store), v.sole || sole
}

func (v verdict) lost() bool { return cursor.Lost(len(v.lacking), len(v.gone), v.sole) }

// String names the disks that make a loss.
func (v verdict) String() string {
	text := fmt.Sprintf("the disks of the nodes %v have been put back", nodesOf(v.lacking))
	if len(v.gone) > 0 {
		text += fmt.Sprintf(", those of the nodes %v are gone", nodesOf(v.gone))
	}
	return text
}

// check fails if the cluster has lost what the feed has given, before it last resumed too (F5). It asks only if that is due.
func (f *reader) check(ctx context.Context) error {
	if !f.logs.due() {
		return nil
	}
	v, err := f.judge(ctx)
	if err == nil {
		f.logs.passed(v)
	}
	return err
}

// judge asks the stores about the proof until their answers settle it.
func (f *reader) judge(ctx context.Context) (verdict, error) {
	for try := 1; ; try++ {
		v := f.askStores(ctx, try)
		if err := f.askLineages(ctx, &v); err != nil {
			return v, err
		}
		doubt := len(v.lacking) > 0 && len(v.silent) > 0
		switch {
		case ctx.Err() != nil: // All stores seem silent then.
			return v, api.AsError(ctx.Err())
		case v.lost():
			return v, api.Errorf(api.Code_NOT_COVERED, "%v, and writes that the feed gave may be lost: build the consumer again from a scan", v)
		case !doubt && (try >= silentTries || !f.awaits(v.silent)):
			return v, nil
		case try < silentTries:
			// These tries count as getting on, since another node would have to make them too. After them, a caller does better to try one.
			f.pulse()
		case !f.Follow:
			return v, api.Errorf(api.Code_UNAVAILABLE, "the disks of the nodes %v have been put back. Only the nodes %v can tell whether that lost "+
				"writes which the feed gave, and they do not answer: start or replace them", nodesOf(v.lacking), nodesOf(v.silent))
		}
		backoff.Wait(ctx, try)
	}
}

// awaits reports whether some silent stores could make a loss by themselves, and the last check has not waited for them already.
func (f *reader) awaits(silent []wire.StoreID) bool {
	isNew := func(id wire.StoreID) bool { return !slices.Contains(f.logs.silent, id) }
	return slices.ContainsFunc(silent, isNew) && f.couldLose(silent)
}

// couldLose reports whether some stores may have had a version that no other had.
func (f *reader) couldLose(stores []wire.StoreID) bool {
	return len(stores) > 1 || slices.ContainsFunc(f.logs.proof, func(r *wire.Reached) bool { return r.Sole && slices.Contains(stores, r.Store) })
}

func (f *reader) askStores(ctx context.Context, try int) verdict {
	defer f.Pool.awaitCheck(ctx)()
	v := verdict{answered: map[wire.StoreID]uint64{}}
	members := f.router.Stores()
	of := map[wire.StoreID][]*wire.Reached{}
	for _, r := range f.logs.proof {
		if slices.Contains(members, r.Store) {
			of[r.Store] = append(of[r.Store], r)
		} else if !slices.Contains(v.gone, r.Store) {
			v.gone = append(v.gone, r.Store)
		}
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for id, reached := range of {
		asking.Go(func() {
			resp := f.askOnce(ctx, id, &wire.IdleRequest{Reached: reached}, try)
			mu.Lock()
			defer mu.Unlock()
			// An old disk that no range has admitted has cost nothing yet, and may never.
			if resp == nil || resp.Lacks && resp.Unadmitted {
				v.silent = append(v.silent, id)
				return
			}
			v.answered[id] = resp.Incarnation
			if resp.Lacks {
				v.noteLacking(id, slices.ContainsFunc(reached, (*wire.Reached).GetSole))
			}
		})
	}
	asking.Wait()
	return v
}

// askLineages completes a verdict from the cluster's record of the stores that do not confirm. It asks only if those could make a loss.
func (f *reader) askLineages(ctx context.Context, v *verdict) error {
	stores := slices.Concat(v.lacking, v.gone, v.silent)
	if v.sole || !f.couldLose(stores) {
		return nil
	}
	req := &wire.IdleRequest{}
	for _, r := range f.logs.proof {
		if slices.Contains(stores, r.Store) && r.Incarnation != v.answered[r.Store] {
			req.Unconfirmed = append(req.Unconfirmed, r)
		}
	}
	var resp *wire.IdleResponse
	err := f.persist(ctx, func(ctx context.Context) (err error) {
		resp, err = f.askAny(ctx, req)
		return err
	})
	if err != nil {
		return api.AsError(err)
	}
	for _, r := range req.Unconfirmed {
		if slices.Contains(resp.Lacked, r.Store) {
			v.noteLacking(r.Store, r.Sole)
		}
	}
	v.healed = resp.Healed
	for _, id := range v.healed {
		v.lacking = without(v.lacking, id)
	}
	return nil
}

// askOnce returns a store's answer, or nil. Silence counts in a check, so it allows for the distance, and for more as the tries go on.
func (f *reader) askOnce(ctx context.Context, id wire.StoreID, req *wire.IdleRequest, try int) *wire.IdleResponse {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := idlePatience + 3*min(time.Duration(f.trip.Load()), time.Second)
	return (&idleStream{ctx: ctx, close: cancel}).ask(f.router, id, req, patience<<min(try/silentTries, 3))
}

// askAny has some node answer a request that needs the cluster's own tables. It keeps to one node until that fails, and
// gives the nodes more time as long as all do.
func (f *reader) askAny(ctx context.Context, req *wire.IdleRequest) (_ *wire.IdleResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, tablePatience<<min(f.failures/3, 4))
	defer func() {
		cancel()
		if err != nil {
			f.failures++
		} else {
			f.failures = 0
		}
	}()
	node := f.round.Same
	if f.failures > 0 {
		node = f.round.Next
	}
	conn, err := node(ctx)
	if err != nil {
		return nil, err
	}
	stream, err := wire.NewFeedClient(conn).Idle(ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(req) // Recv has the reason for a failure.
	return stream.Recv()
}

func nodesOf(stores []wire.StoreID) (nodes []uint32) {
	for _, id := range stores {
		nodes = append(nodes, wire.NodeOf(id))
	}
	slices.Sort(nodes)
	return nodes
}
