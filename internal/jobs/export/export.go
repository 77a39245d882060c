// Package export writes a span's state, or its changes, as Parquet files. The rows come from a snapshot or the feed, so none is an
// aborted import's. An export is whole once its manifest exists.
//
// An export first stores a plan in its destination, which cuts the keys into units and claims the place. A unit's rows are
// read at fixed times, and its files are named and ended by those rows alone. So whoever writes a unit again, or late,
// replaces each file with one of the same rows, and a reader of *.parquet never meets a row twice. The same steps serve a job
// of all nodes, one program, and several that share a backup's export.
package export

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/rows"
)

const (
	// workPrefix starts the names that go once the export is whole. Readers of Parquet pass over those that start with "_".
	workPrefix = "_work-"
	planName   = workPrefix + "plan"
	saveEvery  = 10 * time.Second
)

// Export is one owner's, or one part's, work on an export.
type Export struct {
	To Store
	// ID is the same for all who may go on with this export, and for nobody else.
	ID   string
	Part rows.Part
	// BesideEarlierRelease gives the manifest the name by which a node of that release, which may adopt the job, would know it.
	BesideEarlierRelease bool
	// Plan is called unless the destination has this export's plan. It need not set the job's ID.
	Plan func(context.Context) (*wire.ParquetPlan, error)
	// Write has units written, and tells done of each. It may do so from several goroutines.
	Write func(ctx context.Context, job *wire.ParquetJob, units []*wire.ParquetUnit, done func(*wire.ParquetWritten)) error
	// Approve, unless nil, can still fail the export once all rows are stored.
	Approve func(context.Context, *wire.ParquetPlan) error
	// Report, unless nil, is told, one call at a time, how many of this part's units are done.
	Report func(done, total int)
}

// Run writes the units that are left of its part. If no other part has any left, it writes the manifest.
func (e *Export) Run(ctx context.Context) (*api.ExportResult, error) {
	plan, err := e.claim(ctx)
	if err != nil {
		return nil, err
	}
	result, err := e.write(ctx, plan)
	if err == nil && result.PartsLeft == 0 {
		e.tidy(ctx)
		return result, nil
	}
	// The manifest's reply may have been lost, or another part may have written it and removed what this one looked for.
	if whole, _ := e.Finished(ctx); whole != nil {
		return whole, nil
	}
	return result, err
}

func (e *Export) write(ctx context.Context, plan *wire.ParquetPlan) (*api.ExportResult, error) {
	own, err := e.writePart(ctx, plan)
	if err != nil {
		return nil, err
	}
	all, partsLeft, err := e.gather(ctx, plan, own)
	if err != nil {
		return nil, err
	}
	if partsLeft > 0 {
		result := total(plan, own)
		result.PartsLeft = partsLeft
		return result, nil
	}
	return e.publish(ctx, plan, all)
}

// claim returns the plan that the destination has for this export, after storing one if it is empty.
func (e *Export) claim(ctx context.Context) (*wire.ParquetPlan, error) {
	for object, err := range e.To.List(ctx, "") {
		if err != nil {
			return nil, err
		}
		if !strings.HasPrefix(object.Name, workPrefix) && !strings.HasPrefix(object.Name, filePrefix(e.ID)) {
			return nil, errTaken(object.Name)
		}
	}
	if plan, err := e.storedPlan(ctx); plan != nil || err != nil {
		return plan, err
	}
	plan, err := e.Plan(ctx)
	if err != nil {
		return nil, err
	}
	plan.Job.Id = e.ID
	data, err := plan.MarshalVT()
	if err != nil {
		return nil, err
	}
	if err := e.To.PutIfAbsent(ctx, planName, data); err != nil && !api.HasCode(err, api.Code_ALREADY_EXISTS) {
		return nil, err
	}
	// Another export may have come and gone since the listing. It removed its plan only after it had written its manifest.
	if name, manifest, err := e.anyManifest(ctx); err != nil {
		return nil, err
	} else if manifest != nil {
		_ = e.To.Delete(ctx, planName) // It is in nobody's way.
		return nil, errTaken(name)
	}
	if plan, err = e.storedPlan(ctx); plan == nil && err == nil {
		err = errTaken(planName)
	}
	return plan, err
}

// storedPlan returns nil if there is none, and fails for another export's.
func (e *Export) storedPlan(ctx context.Context) (*wire.ParquetPlan, error) {
	data, err := getIfThere(ctx, e.To, planName)
	if data == nil {
		return nil, err
	}
	plan := &wire.ParquetPlan{}
	if plan.UnmarshalVT(data) != nil || plan.Job.GetId() != e.ID {
		return nil, api.Errorf(api.Code_ALREADY_EXISTS, "another export has begun in the destination; give all parts of one the same flags, "+
			"or empty the destination if that export has died")
	}
	return plan, nil
}

func errTaken(name string) error {
	return api.Errorf(api.Code_ALREADY_EXISTS, "the destination holds %q, and an export needs an empty one", name)
}

// parts returns how many parts the export has, and which this is.
func (e *Export) parts() rows.Part {
	return rows.Part{Index: max(e.Part.Index, 1), Of: max(e.Part.Of, 1)}
}

// progressName has the plan's time, since parts that were started anew may have chosen another.
func progressName(job *wire.ParquetJob, part uint32) string {
	return fmt.Sprintf("%sdone-%s-%d-%d", workPrefix, job.Id, job.Until, part)
}

func (e *Export) loadProgress(ctx context.Context, plan *wire.ParquetPlan, part uint32) (*wire.ParquetProgress, error) {
	data, err := getIfThere(ctx, e.To, progressName(plan.Job, part))
	if err != nil {
		return nil, err
	}
	progress := &wire.ParquetProgress{}
	return progress, progress.UnmarshalVT(data)
}

// writePart returns all of this part's units once they, and a record of them, are stored.
func (e *Export) writePart(ctx context.Context, plan *wire.ParquetPlan) ([]*wire.ParquetWritten, error) {
	part := e.parts().Index
	progress, err := e.loadProgress(ctx, plan, part)
	if err != nil {
		return nil, err
	}
	done := map[uint32]bool{}
	for _, written := range progress.Units {
		done[written.Unit] = true
	}
	units := slices.DeleteFunc(slices.Clone(plan.Units), func(u *wire.ParquetUnit) bool { return u.Number%e.parts().Of != part-1 })
	count := len(units)
	report := func() {
		if e.Report != nil {
			e.Report(len(progress.Units), count)
		}
	}
	save := func() error {
		data, err := progress.MarshalVT()
		if err != nil {
			return err
		}
		return e.To.Put(ctx, progressName(plan.Job, part), data)
	}
	report()
	var mu sync.Mutex
	saved := time.Now()
	err = e.Write(ctx, plan.Job, slices.DeleteFunc(units, func(u *wire.ParquetUnit) bool { return done[u.Number] }), func(written *wire.ParquetWritten) {
		mu.Lock()
		defer mu.Unlock()
		progress.Units = append(progress.Units, written)
		report()
		if time.Since(saved) >= saveEvery {
			_ = save() // A lost record only costs work.
			saved = time.Now()
		}
	})
	if err != nil {
		return nil, err
	}
	progress.Finished = true
	return progress.Units, save()
}

// gather returns the units of all parts, and how many parts have not finished.
func (e *Export) gather(ctx context.Context, plan *wire.ParquetPlan, own []*wire.ParquetWritten) (all []*wire.ParquetWritten, partsLeft uint32, _ error) {
	all = slices.Clone(own)
	for part := uint32(1); part <= e.parts().Of; part++ {
		if part == e.parts().Index {
			continue
		}
		progress, err := e.loadProgress(ctx, plan, part)
		if err != nil {
			return nil, 0, err
		}
		if all = append(all, progress.Units...); !progress.Finished {
			partsLeft++
		}
	}
	return all, partsLeft, nil
}

// Remove deletes what an export that has no manifest has written, and leaves all else.
func (e *Export) Remove(ctx context.Context) error {
	if m, err := e.manifest(ctx); m != nil || err != nil {
		return err
	}
	if err := deleteAll(ctx, e.To, filePrefix(e.ID)); err != nil {
		return err
	}
	switch plan, err := e.storedPlan(ctx); {
	case plan != nil:
		return deleteAll(ctx, e.To, workPrefix)
	case api.HasCode(err, api.Code_ALREADY_EXISTS):
		return nil
	default:
		return err
	}
}
