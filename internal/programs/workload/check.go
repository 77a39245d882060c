package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

// check compares the cluster with the record once traffic has stopped, and then the restores.
func (r *run) check(ctx context.Context) error {
	settled, err := r.settle(ctx)
	if err != nil {
		return err
	}
	if r.report.UnknownsSettled, err = team.Sum(ctx, r.team, settled); err != nil {
		return err
	}
	if !r.Quiet {
		err = r.chain.finish(ctx, r.report.Seed)
	}
	if err == nil {
		err = r.checkPresent(ctx)
	}
	// Not before the scan: a run that took the record up would write among the rows being compared.
	if err := errors.Join(err, r.save()); err != nil || r.Quiet || r.skips(StepRestores) {
		return err
	}
	for i, m := range r.chain.moments {
		if err := r.checkMoment(ctx, m, fmt.Sprintf("restored-%d/", i+1)); err != nil {
			return fmt.Errorf("check %v: %w", m, err)
		}
	}
	return nil
}

func (r *run) checkPresent(ctx context.Context) error {
	defer r.phases.begin("scan")()
	started := time.Now()
	rows, err := r.ledger.Audit(ctx)
	if err != nil {
		return fmt.Errorf("scan the ledger: %w", err)
	}
	if r.report.RowsCompared, err = team.Sum(ctx, r.team, rows); err != nil {
		return err
	}
	r.Logf("compared all %d rows in %.1f s", r.report.RowsCompared, time.Since(started).Seconds())
	return nil
}

// checkMoment restores a moment under a prefix, which keeps it out of the chain's span. It also reads
// the cluster as of that moment, so that a difference can be laid at the right door.
func (r *run) checkMoment(ctx context.Context, m moment, prefix string) error {
	if _, err := r.audit(ctx, "the scan as of "+m.String(), m.At, driver.Scanner(r.db.AsOf(m.At).Unproven(), "")); err != nil {
		return err
	}
	return r.checkRestore(ctx, m, prefix, nil)
}

func (r *run) checkRestore(ctx context.Context, m moment, prefix string, span *waybill.Span) error {
	started := time.Now()
	restored, err := team.Once(ctx, r.team, func() (waybill.Restored, error) {
		defer r.phases.begin("restore")()
		return driver.PatientlyGet(ctx, func(ctx context.Context) (waybill.Restored, error) {
			return r.db.Restore(ctx, r.chain.url, waybill.RestoreOptions{AsOf: m.At, Span: span, IntoPrefix: []byte(prefix)})
		})
	})
	if err != nil {
		return err
	}
	took := time.Since(started)
	r.Logf("restored %s in %.1f s", m.Name, took.Seconds())
	rows, err := r.audit(ctx, "the restore to "+m.String(), m.At, driver.Scanner(r.db, prefix))
	if err != nil {
		return err
	}
	if restored.Rows != uint64(rows) && r.team.Index == 0 {
		r.ledger.Violatef("the restore to %v reported %d rows, but %d are there", m, restored.Rows, rows)
	}
	r.report.RestoresChecked++
	r.report.Restores = append(r.report.Restores, Restore{Moment: m.Name, AsOf: m.At, Rows: rows, Seconds: rounded(took.Seconds())})
	r.Logf("compared its %d rows", rows)
	return nil
}

// audit has each client compare its share of a moment, and returns how many rows they read.
func (r *run) audit(ctx context.Context, name string, at waybill.Timestamp, scan ledger.Scanner) (int64, error) {
	rows, err := r.ledger.AuditAsOf(ctx, name, uint64(at), scan)
	if err != nil {
		return 0, err
	}
	rows, err = team.Sum(ctx, r.team, rows)
	r.report.RowsCompared += rows
	return rows, err
}

// RestoreCheck says what [CheckRestore] does.
type RestoreCheck struct {
	// Moment counts from 1. Zero is the last, the chain's end.
	Moment int
	// ImportsOnly takes only the keys around the imports.
	ImportsOnly bool
	// CompareOnly compares the rows that an earlier call has restored.
	CompareOnly bool
}

// CheckRestore restores a moment of the run in config.Record, and compares every row with the record.
// The cluster that the run used may be gone.
func CheckRestore(ctx context.Context, db *waybill.DB, config Config, check RestoreCheck) (Report, error) {
	r := &run{Config: config, db: db}
	return r.execute(ctx, func(ctx context.Context) error {
		s, err := readRecord(r.Record)
		if err != nil {
			return err
		}
		if err := r.adopt(ctx, s); err != nil {
			return err
		}
		nth := cmp.Or(check.Moment, len(s.Moments))
		if nth < 1 || nth > len(s.Moments) {
			return api.Errorf(api.Code_INVALID, "the record has %d moments: %v", len(s.Moments), s.Moments)
		}
		var span *waybill.Span
		if check.ImportsOnly {
			span = new(waybill.Between(r.ledger.NarrowToImports()))
		}
		m, prefix := s.Moments[nth-1], fmt.Sprintf("restored-%d/", nth)
		if check.CompareOnly {
			_, err := r.audit(ctx, "the restore to "+m.String(), m.At, driver.Scanner(db, prefix))
			return err
		}
		return r.checkRestore(ctx, m, prefix, span)
	})
}
