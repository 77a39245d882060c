package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/index"
)

// describe adds what a link of format 4 says beside its versions: the cluster's setup and events, and the state's fingerprint where
// that takes no further reads.
func (a *attempt) describe(ctx context.Context, catalog chain.Part) (err error) {
	if a.link.Format == 0 {
		return nil
	}
	if a.link.Link == 0 {
		a.link.Fingerprint = fingerprintOf(a.progress.calls)
	} else if c := catalog.Find(a.link.Chain); c != nil && len(a.link.Ledger) == 0 && !slices.ContainsFunc(a.progress.calls, hasChanges) {
		a.link.Fingerprint = c.Last().Fingerprint
	}
	if a.link.Setup, err = a.setup(ctx); err != nil {
		return err
	}
	if looks, err := a.Has(ctx, protocol.Fences); err != nil {
		return err
	} else if looks {
		a.link.FenceUrl = a.location.String()
	}
	return a.addEvents(ctx, catalog)
}

// fingerprintOf returns nil unless all calls have one.
func fingerprintOf(calls []*wire.ExportSpansResponse) (whole *chainpb.Fingerprint) {
	for _, call := range calls {
		if call.Fingerprint == nil {
			return nil
		}
		whole = whole.Plus(call.Fingerprint)
	}
	return whole
}

func hasChanges(call *wire.ExportSpansResponse) bool {
	return slices.ContainsFunc(call.Tiles, func(r *wire.ExportTile) bool { return len(r.Refs)+len(r.Inline)+len(r.Introduced) > 0 })
}

func (a *attempt) setup(ctx context.Context) (*chainpb.Setup, error) {
	policy, err := a.ReadPolicy(ctx)
	if err != nil {
		return nil, err
	}
	setup := &chainpb.Setup{}
	for _, name := range slices.Sorted(maps.Keys(policy.Settings)) {
		if name != hlc.AgesConfirmed { // It speaks of this cluster's clocks.
			setup.Settings = append(setup.Settings, &chainpb.Setting{Name: name, Value: policy.Settings[name]})
		}
	}
	if len(chainpb.Set(a.link.Scope).Gaps(keys.Users)) == 0 {
		for _, r := range policy.Revocations {
			setup.Revocations = append(setup.Revocations, &chainpb.Revocation{Serial: r.Serial, Name: r.Name, Timestamp: r.Timestamp, Author: r.Author})
		}
		if setup.Indexes, err = index.InBackup(ctx, a.DB, a.link.End); err != nil {
			return nil, err
		}
	}
	for stored, err := range a.DB.Scan(ctx, keys.Table(scheduleTable), kv.ScanOptions{}) {
		row, err := systable.Decode[wire.ScheduleRow](stored, err, scheduleVersion)
		if err != nil {
			return nil, err
		}
		s := row.Schedule
		kept := &chainpb.Schedule{Url: s.Url, Every: s.Every, FullEvery: s.FullEvery, Keep: s.Keep, Lock: s.Lock}
		if s.Span != nil {
			kept.Span = &chainpb.Span{Start: s.Span.From, End: s.Span.To}
		}
		setup.Schedules = append(setup.Schedules, kept)
	}
	return setup, nil
}
