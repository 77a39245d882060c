package workload

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

// maxLoadImports stays well below the number of jobs that a cluster allows.
const maxLoadImports = 192

// load makes the ranges and fills them.
func (r *run) load(ctx context.Context) error {
	r.Logf("seed %d: loading %d shipments into %d ranges under %s", r.report.Seed, r.Shipments, r.Ranges, r.report.Prefix)
	started := time.Now()
	nodes, err := team.Once(ctx, r.team, func() (int, error) {
		defer r.phases.begin("split")()
		if err := driver.Split(ctx, r.db, r.ledger.SplitKeys()); err != nil {
			return 0, err
		}
		nodes, err := driver.PatientlyGet(ctx, r.db.Nodes)
		return len(nodes), err
	})
	if err != nil {
		return err
	}
	r.report.SplitSeconds, started = rounded(time.Since(started).Seconds()), time.Now()
	r.Logf("made the ranges in %.1f s", r.report.SplitSeconds)
	defer r.phases.begin("load")()
	if r.LoadByImport {
		err = r.importStretches(ctx, max(min(nodes*3/2, maxLoadImports)/r.team.Size, 1))
	} else {
		_, err = r.ledger.Load(ctx)
	}
	if err != nil {
		return fmt.Errorf("load the shipments: %w", err)
	}
	if err := r.team.Wait(ctx); err != nil {
		return err
	}
	r.report.LoadSeconds = rounded(time.Since(started).Seconds())
	r.Logf("loaded the rows in %.1f s", r.report.LoadSeconds)
	return nil
}

func (r *run) importStretches(ctx context.Context, atOnce int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, rows := range r.ledger.Stretches() {
		group.Go(func() error {
			return persist(ctx, func() error {
				// Replacing makes it safe to repeat one whose reply was lost.
				_, err := r.db.ImportRows(ctx, importRows(rows), waybill.ImportOptions{OnExisting: waybill.ReplaceExisting})
				return err
			})
		})
	}
	return group.Wait()
}
