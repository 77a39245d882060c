package workload

import (
	"context"
	"fmt"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/workload/driver"
)

// check compares the cluster with the record once traffic has stopped, and then the restores.
func (r *run) check(ctx context.Context) (err error) {
	if r.report.UnknownsSettled, err = r.ledger.Settle(ctx); err != nil {
		return err
	}
	if r.report.RowsCompared, err = r.ledger.Audit(ctx); err != nil {
		return fmt.Errorf("scan the ledger: %w", err)
	}
	if r.Quiet {
		return nil
	}
	if err := r.chain.finish(ctx, r.Seed); err != nil {
		return err
	}
	r.report.Backups = len(r.chain.links)
	for i, m := range r.chain.moments {
		if err := r.checkMoment(ctx, m, fmt.Sprintf("restored-%d/", i+1)); err != nil {
			return fmt.Errorf("check %s (%v): %w", m.name, m.at, err)
		}
	}
	return nil
}

// checkMoment restores a moment under a prefix, which keeps it out of the chain's span. It also reads
// the cluster as of that moment, so that a difference can be laid at the right door.
func (r *run) checkMoment(ctx context.Context, m moment, prefix string) error {
	name := fmt.Sprintf("%s (%v)", m.name, m.at)
	live, err := r.ledger.AuditAsOf(ctx, "the scan as of "+name, uint64(m.at), driver.Scanner(r.db.AsOf(m.at), ""))
	if err != nil {
		return err
	}
	started := time.Now()
	restored, err := r.db.Restore(ctx, r.chain.url, waybill.RestoreOptions{AsOf: m.at, IntoPrefix: []byte(prefix)})
	if err != nil {
		return err
	}
	took := time.Since(started)
	rows, err := r.ledger.AuditAsOf(ctx, "the restore to "+name, uint64(m.at), driver.Scanner(r.db, prefix))
	if err != nil {
		return err
	}
	if restored.Rows != uint64(rows) {
		r.ledger.Violatef("the restore to %s reported %d rows, but %d are there", name, restored.Rows, rows)
	}
	r.report.RowsCompared += live + rows
	r.report.RestoresChecked++
	r.report.Restores = append(r.report.Restores, Restore{Moment: m.name, AsOf: m.at, Rows: rows, Seconds: rounded(took.Seconds())})
	r.Logf("restored %s and compared its %d rows", m.name, rows)
	return nil
}
