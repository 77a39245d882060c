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
	"github.com/tallowmere/waybill/internal/client/kv"
)

// isChosen reports whether a time is a whole millisecond. Somebody chose such a one, and it may well lie in an outage.
func isChosen(at hlc.Timestamp) bool { return at%hlc.Timestamp(time.Millisecond) == 0 }

// CheckGiven refuses a timestamp that the cluster cannot have given, because none of its stores was running then (F5).
// If the cluster serves though too few stores answer to tell, as after a recovery, it leaves the time to the ranges.
// Unborn stores are known never to have run, and are not asked.
func CheckGiven(ctx context.Context, db *kv.DB, at hlc.Timestamp, unborn []wire.StoreID) error {
	if isChosen(at) {
		return nil
	}
	f := newReader(ctx, db, Options{Span: keys.Users, Since: at})
	if settled, err := f.askUptimes(ctx, 1, unborn).judge(at); settled {
		return err
	}
	if _, err := f.router.Now(ctx); err != nil {
		return err
	}
	if err := f.callRoll(ctx, unborn); ctx.Err() != nil || !api.HasCode(err, api.Code_UNAVAILABLE) {
		return err
	}
	return nil
}

// checkBareStart is CheckGiven for the feed's start, but waits for the stores that can tell.
func (f *reader) checkBareStart(ctx context.Context) error {
	if isChosen(f.Since) || !keys.Users.Covers(f.Span) {
		return nil
	}
	return f.persist(ctx, func(ctx context.Context) error { return f.callRoll(ctx, nil) })
}

// callRoll asks the stores about the feed's start until their answers settle it, or the silent ones have had their tries.
func (f *reader) callRoll(ctx context.Context, unborn []wire.StoreID) error {
	for try := 1; ctx.Err() == nil; try++ {
		if settled, err := f.askUptimes(ctx, try, unborn).judge(f.Since); settled || try >= silentTries {
			return err
		}
		f.pulse()
		backoff.Wait(ctx, try)
	}
	return api.AsError(ctx.Err())
}

// roll counts what the stores say of a time.
type roll struct {
	stores, down, silent int
	up                   bool
}

// askUptimes returns as soon as one store was running.
func (f *reader) askUptimes(ctx context.Context, try int, unborn []wire.StoreID) roll {
	defer f.Pool.awaitCheck(ctx)()
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stores := f.router.Stores()
	answers := make(chan *wire.IdleResponse, len(stores))
	// A few nearly always settle it.
	const first = 3
	r := roll{stores: len(stores)}
	stores = slices.DeleteFunc(slices.Clone(stores), func(id wire.StoreID) bool { return slices.Contains(unborn, id) })
	if try == 1 && len(stores) > first {
		from := int(f.Since % hlc.Timestamp(len(stores)-first+1))
		stores, r.silent = stores[from:from+first], len(stores)-first
	}
	for _, id := range stores {
		asking.Go(func() { answers <- f.askOnce(ctx, id, &wire.IdleRequest{RunningAt: f.Since}, try) })
	}
	for range stores {
		switch resp := <-answers; {
		case resp == nil:
			r.silent++
		case resp.Was == wire.Uptime_UP:
			return roll{up: true}
		case resp.Was == wire.Uptime_DOWN:
			r.down++
		}
	}
	return r
}

// judge returns the outcome if no more stores answer, and whether more could change it. Stores that were made since
// may have replaced some that were running, so they do not count as down.
func (r roll) judge(at hlc.Timestamp) (settled bool, _ error) {
	switch {
	case r.up || 2*(r.down+r.silent) <= r.stores:
		return true, nil
	case 2*r.down > r.stores:
		return r.silent == 0, api.Errorf(api.Code_NOT_COVERED, "no node was running at %s, as far as the disks know. If the cluster gave that timestamp, "+
			"they have been put back, and writes are lost: build the consumer again from a scan. If you chose it, round it to a millisecond", hlc.Format(at))
	case r.down > 0:
		return false, api.Errorf(api.Code_UNAVAILABLE, "only nodes that do not answer can tell whether %s is from a history that the cluster has lost: "+
			"start or replace them", hlc.Format(at))
	default:
		return false, nil
	}
}
