package workload

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// silenceLimit is how long the cluster may answer nothing. The client itself would wait for ever.
const silenceLimit = time.Minute

// watched runs work, and ends it with an error if the cluster falls silent or one of its processes
// crashes. The other nodes would carry on after a crash, and so hide it.
func (r *run) watched(ctx context.Context, work func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	group.Go(func() error {
		defer stopWatching()
		return work(ctx)
	})
	group.Go(func() error { return everySecond(watching, func() error { return r.checkAnswers(watching) }) })
	if r.cluster == nil {
		return group.Wait()
	}
	group.Go(func() error { return everySecond(watching, r.cluster.Crashed) })
	err := group.Wait()
	if crash := r.cluster.Crashed(); crash != nil {
		return crash
	}
	return err
}

// everySecond repeats a check until it fails or ctx ends.
func everySecond(ctx context.Context, check func() error) error {
	for pace.Wait(ctx, time.Second) == nil {
		if err := check(); ctx.Err() == nil && err != nil {
			return err
		}
	}
	return nil
}

func (r *run) checkAnswers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	_, err := r.db.Get(ctx, []byte("ledger-"))
	if err != nil && ctx.Err() != nil {
		return api.Errorf(api.Code_UNAVAILABLE, "the cluster has not answered for %v: %v", silenceLimit, err)
	}
	return nil
}
