package maintenance

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/placement/balance"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

var (
	probeBusySplit = probe.New("split_by_load")
	probeTailSplit = probe.New("split_off_busy_tail")
)

const (
	// busyReadings is how many periods in a row a range must be busy before it splits.
	busyReadings = 2
	// A split is chosen from about sampleKeys keys, taken over sampleTime.
	sampleKeys = 256
	sampleTime = 900 * time.Millisecond
	// tailRest is how long a range that follows sequential keys stays whole.
	tailRest      = 20 * time.Second
	sampledAtOnce = 16
)

func (u *usage) splittable() bool {
	return u.Held && (!keys.Vacant.Contains(u.desc().Start) || keys.IsEntry(u.desc().Start))
}

// splitLarge halves the ranges held here that are above the size limit.
func (k *Maintainer) splitLarge(ctx context.Context) {
	limit := k.settings().RangeSize
	for _, u := range k.meter.pick(func(u *usage) bool { return u.bytes > limit && u.splittable() }) {
		key, err := k.middle(u.desc(), limit)
		if key != nil && err == nil {
			err = k.split(ctx, key)
		} else {
			// A range of one key is left alone until it is measured again.
			k.meter.edit(u.desc().Id, func(u *usage) { u.bytes = min(u.bytes, limit) })
		}
		k.failed(ctx, "split", u.desc(), err)
	}
}

// splitCrowded halves the ranges held here that remember many imports. Each step of an import writes all those records.
func (k *Maintainer) splitCrowded(ctx context.Context) {
	for _, u := range k.meter.pick(func(u *usage) bool { return u.splittable() && u.History.State.SizeVT() > command.CrowdedStateBytes }) {
		if key := u.History.State.ImportsMiddle(); key != nil && k.stillHeld(u.desc()) {
			k.failed(ctx, "split", u.desc(), k.split(ctx, key))
		}
	}
}

// middle returns where to halve a range, if it is still here and too large.
func (k *Maintainer) middle(d *wire.Descriptor, limit uint64) ([]byte, error) {
	size, err := k.Engine.Size(d.Span())
	if err != nil || size <= limit || !k.stillHeld(d) {
		return nil, err
	}
	return k.Engine.SplitKey(d.Span())
}

func (k *Maintainer) split(ctx context.Context, key []byte) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return k.Router.Cut(ctx, key, false)
}

// splitBusy cuts up the ranges held here whose requests cost too much, so that the pieces can move apart.
func (k *Maintainer) splitBusy(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(sampledAtOnce)
	for _, u := range k.meter.pick(func(u *usage) bool { return u.busy >= busyReadings && u.overload > 1 && u.splittable() }) {
		group.Go(func() error {
			k.failed(ctx, "split", u.desc(), k.cutUp(ctx, u))
			return nil
		})
	}
	_ = group.Wait()
}

func (k *Maintainer) cutUp(ctx context.Context, u usage) error {
	d := u.desc()
	cuts, tail := balance.Cuts(k.sample(ctx, u), u.overload)
	// One long scan also runs one way, and would cut each range that it passes through.
	passing := u.load-u.surcharge < float64(k.settings().SplitLoad)
	if tail && (passing || time.Since(u.shaped) < tailRest) || !k.stillHeld(d) {
		return nil
	}
	for _, key := range cuts {
		if bytes.Equal(key, d.Start) || !d.Span().Contains(key) {
			continue
		}
		if err := k.split(ctx, key); err != nil {
			return err
		}
		probeBusySplit.Hit()
		if tail {
			probeTailSplit.Hit()
		}
	}
	return nil
}

// sample returns the keys of some of a range's next requests, in the order that they came.
func (k *Maintainer) sample(ctx context.Context, u usage) [][]byte {
	keys := make(chan []byte, 2*sampleKeys)
	stop := k.Store.Sample(u.desc().Start, uint64(u.load*sampleTime.Seconds()/sampleKeys), keys)
	pace.Sleep(ctx, sampleTime)
	stop()
	sample := make([][]byte, len(keys))
	for i := range sample {
		sample[i] = <-keys
	}
	return sample
}
