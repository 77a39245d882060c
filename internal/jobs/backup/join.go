package backup

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// join shortens a long chain, and leaves target as that then is.
func (m *merger) join(ctx context.Context, target *chain.Chain) error {
	for runs := target.Joins(m.Limits.maxLinks()); len(runs) > 0; runs = target.Joins(m.Limits.maxLinks()) {
		signer, err := m.signerFor(ctx, *target)
		if err != nil {
			return err
		}
		var done atomic.Uint64
		group, groupCtx := panics.WithContext(ctx)
		group.SetLimit(runsAtOnce)
		for _, run := range runs {
			group.Go(func() error {
				defer func() { m.handle.Report("joining links", done.Add(1), uint64(len(runs)), "runs") }()
				return m.joinRun(groupCtx, *target, run, signer)
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		catalog, err := archive.LoadFrom(ctx, m.store, target.Number)
		if err != nil {
			return err
		}
		joined := catalog.Find(target.Number)
		if joined == nil {
			return chain.NoBackup()
		} else if joined.Damage != nil {
			return joined.Damage
		}
		*target = *joined
	}
	return nil
}

// joinRun publishes a joined link once that has been read back, since the links that it replaces will go.
func (m *merger) joinRun(ctx context.Context, target chain.Chain, run chain.Run, signer chain.Signer) error {
	joined, plan := target.DraftJoined(run)
	written := &chainpb.Merged{}
	if err := m.write(ctx, written, plan, joinUnit, func(int) {}); err != nil {
		return err
	}
	joined.Job, joined.Root, joined.Bytes, joined.Writers = written.Job, written.Root, written.Bytes, written.Writers
	link := chain.Link{Manifest: joined}
	_, err := m.spread(ctx, written, target.Versions(link), wire.BackupWorkerClient.CheckUnit, func(int) {})
	if err != nil {
		return err
	}
	if joined.Made, err = systable.Now(ctx, m.DB); err != nil {
		return err
	}
	signer.Sign(joined)
	_, err = m.publish(ctx, link.Name(), joined)
	return err
}

func joinUnit(client wire.BackupWorkerClient, ctx context.Context, req *wire.CompactUnitRequest, options ...grpc.CallOption) (*wire.ExportSpansResponse, error) { //nolint:revive // It is a unitMethod.
	req.Join = true
	return client.CompactUnit(ctx, req, options...)
}

// prune deletes what earlier jobs' joined links have replaced.
func (m *merger) prune(ctx context.Context) error {
	now, err := systable.Now(ctx, m.DB)
	if err != nil {
		return err
	}
	const phase = "deleting joined links"
	m.handle.Report(phase, 0, 0, "")
	keep := m.Limits.keepJoined()
	return archive.Prune(ctx, m.store, hlc.Add(m.steady(now, keep), -keep), m.steady(now, archive.PinFor), m.held, m.readBack(ctx, phase))
}
