package maintenance

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/placement/splitmerge"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

var probeQuietMerge = probe.New("merge_of_quiet_ranges")

const (
	// mergedShare is the part of the size limit, as a divisor, that two ranges must fit in to merge. A
	// range that has just split is twice as large.
	mergedShare     = 4
	mergesPerPeriod = 8
	// mergeRetry is how soon a merge that failed is tried again.
	mergeRetry = 5 * time.Second
)

var errStayApart = errors.New("the ranges should stay apart")

func (u *usage) mergeable(after time.Duration) bool {
	return u.Held && u.readings > 0 && !u.sized.IsZero() && !u.History.Importing && time.Since(u.quiet) >= after &&
		u.History.State.SizeVT() < command.CrowdedStateBytes/mergedShare
}

// Gauge implements wire.Maintenance.
func (k *Maintainer) Gauge(_ context.Context, req *wire.GaugeRequest) (*wire.GaugeResponse, error) {
	u := k.meter.get(req.Range)
	if !u.mergeable(k.settings().MergeAfter) {
		return &wire.GaugeResponse{}, nil
	}
	// The range may have taken over another since it was measured.
	now := k.Store.Lookup(u.desc().Start, false)
	if now == nil {
		return &wire.GaugeResponse{}, nil
	}
	bytes, err := k.Engine.Size(now.Range.Span())
	return &wire.GaugeResponse{Quiet: true, Bytes: bytes}, err
}

// mergeQuiet has some small, quiet ranges held here taken over by their left neighbours.
func (k *Maintainer) mergeQuiet(ctx context.Context) {
	settings, now := k.settings(), time.Now()
	room := settings.RangeSize / mergedShare
	// In key order, all nodes would try for the same neighbours at once.
	seed := maphash.MakeSeed()
	shuffled := func(u *usage) int64 { return int64(maphash.Comparable(seed, u.desc().Id)) }
	small := k.meter.pickFirst(mergesPerPeriod, shuffled, func(u *usage) bool {
		if !u.Held || now.Sub(u.quiet) < settings.MergeAfter {
			return false // without a look at its descriptor
		}
		first := len(u.desc().Start) == 1
		return !u.desc().Pinned && !first && u.bytes < room && now.After(u.mergeRest) && u.mergeable(settings.MergeAfter)
	})
	for _, u := range small {
		err := k.mergeLeft(ctx, u.desc(), room)
		rest := max(mergeRetry, settings.MergeAfter/10)
		k.meter.edit(u.desc().Id, func(u *usage) { u.mergeRest = time.Now().Add(rest) })
		if err == nil {
			probeQuietMerge.Hit()
		} else {
			k.Logger.Debug("a range was not merged", "range", u.desc().Id, "reason", err)
		}
	}
}

func (k *Maintainer) mergeLeft(ctx context.Context, d *wire.Descriptor, room uint64) error {
	bytes, err := k.Engine.Size(d.Span())
	if err != nil || !k.stillHeld(d) {
		return errors.Join(err, errStayApart)
	}
	ctx, cancel := context.WithTimeout(ctx, replicaMoveTimeout)
	defer cancel()
	return splitmerge.Merge(ctx, k.Router, k.Places(), d.Start, func(left, right *wire.Route) error {
		if right.Range.Pinned || !right.Range.Span().Equal(d.Span()) || !k.steady(left.Range) || !k.steady(right.Range) {
			return errStayApart
		}
		gauge, err := k.gauge(ctx, left)
		if err == nil && (!gauge.Quiet || gauge.Bytes+bytes >= room) {
			return errStayApart
		}
		return err
	})
}

// steady reports whether all of a range's replicas are on stores that may keep them and take more.
func (k *Maintainer) steady(d *wire.Descriptor) bool {
	policy, everyone := k.Members.Policy(), k.Members.Everyone()
	steady := slices.DeleteFunc(everyone, func(m *wire.Member) bool {
		return d.ReplicaOn(m.Store) == nil || !k.Members.Live(m.Store) || member.Draining(policy, m) || m.DiskFull || m.Slow
	})
	return len(steady) == len(d.Replicas) && len(steady) <= k.Voters().Of(d)
}

func (k *Maintainer) gauge(ctx context.Context, r *wire.Route) (*wire.GaugeResponse, error) {
	req := &wire.GaugeRequest{Range: r.Range.Id}
	if r.Holder == k.Members.Self() {
		return k.Gauge(ctx, req)
	}
	ctx, cancel := context.WithTimeout(ctx, leaseMoveTimeout)
	defer cancel()
	conn, err := k.Router.Conn(ctx, r.Holder)
	if err != nil {
		return nil, err
	}
	return wire.NewMaintenanceClient(conn).Gauge(ctx, req)
}
