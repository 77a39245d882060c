package job

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

const (
	retireEvery  = time.Hour
	retireAtOnce = 64
)

// Limits says when jobs are retired or passed on. A zero field takes its default.
type Limits struct {
	Keep Retention
	// RetireEvery is how often the whole cluster, whatever its size, looks for jobs to retire.
	RetireEvery time.Duration
	// Silence is how long a job may show neither progress nor a failure before it is first passed on.
	Silence time.Duration
}

// Retention says which finished jobs the cluster keeps: the Newest, and all that ended within Time.
type Retention struct {
	Newest int
	Time   time.Duration
}

// DefaultRetention is the cluster's own.
var DefaultRetention = Retention{Newest: 10_000, Time: api.JobsKeptFor}

// Retirer is a Runner whose finished jobs need not be kept for ever.
type Retirer interface {
	// Retire deletes whatever else the system tables have of a job, or reports false if that is still needed.
	Retire(tx *kv.Tx, id uint64) (bool, error)
}

func retiredKey() []byte { return keys.System("job-retired", nil) }

func decodeRetired(row *wire.Row, readErr error) (*wire.RetiredJobs, error) {
	return systable.Decode[wire.RetiredJobs](row, readErr, formatVersion)
}

func refuseRetired(retired *wire.RetiredJobs, id uint64) error {
	if retired == nil || id < retired.First || id > retired.Last {
		return nil
	}
	return api.Errorf(api.Code_ID_REUSED, "job %d is so old that the cluster may have run and forgotten it; pick a new ID", id)
}

// CheckKnown fails for a job that may have been retired. Whoever would take a missing row for a job that has not
// begun must call it, since ranges and backups may still know the job by its ID (I7).
func CheckKnown(tx *kv.Tx, id uint64) error {
	retired, err := decodeRetired(tx.Get(retiredKey()))
	refusal := refuseRetired(retired, id)
	if err != nil || refusal == nil {
		return err
	}
	if _, err := tx.Get(recordKey(id)); !api.HasCode(err, api.Code_NOT_FOUND) {
		return err
	}
	return refusal
}

func (m *Manager) keepRetiring() {
	for {
		mean := cmp.Or(m.limits.RetireEvery, retireEvery) * time.Duration(max(len(m.table.db.Router().Stores()), 1))
		if !pace.Sleep(m.ctx, rand.N(2*mean)) {
			return
		}
		if err := m.Retire(m.ctx, cmp.Or(m.limits.Keep, DefaultRetention)); err != nil && m.ctx.Err() == nil {
			m.log.Warn("old jobs could not be retired", "error", err)
		}
	}
}

// Retire deletes the jobs that need not be kept.
func (m *Manager) Retire(ctx context.Context, keep Retention) error {
	now, err := systable.Now(ctx, m.table.db)
	if err != nil {
		return err
	}
	now = min(now, m.table.db.Router().Steady(keep.Time))
	var old []*api.Job
	for row, err := range m.table.db.Scan(ctx, keys.Table(recordTable), kv.ScanOptions{Reverse: true}) {
		record, err := systable.Decode[wire.JobRecord](row, err, formatVersion)
		if err != nil {
			return err
		}
		job := record.Job
		if _, ok := m.runners[job.Kind].(Retirer); !ok {
			continue
		}
		keep.Newest--
		if keep.Newest < 0 && job.State.Finished() && hlc.Add(job.Finished, keep.Time) < now && hasTimelyID(job) {
			old = append(old, &api.Job{Id: job.Id, Kind: job.Kind})
		}
	}
	for jobs := range slices.Chunk(old, retireAtOnce) {
		if _, err := m.table.db.Update(ctx, func(tx *kv.Tx) error { return m.retire(tx, jobs) }); err != nil {
			return err
		}
	}
	return nil
}

// hasTimelyID reports whether a job's ID tells when it began. One that its caller made up would bar all the IDs
// between it and the others.
func hasTimelyID(job *api.Job) bool {
	return api.JobIDTime(job.Id).Sub(time.Unix(0, int64(job.Created))).Abs() < 24*time.Hour
}

func (m *Manager) retire(tx *kv.Tx, jobs []*api.Job) error {
	retired, err := decodeRetired(tx.GetForUpdate(retiredKey()))
	if err != nil {
		return err
	}
	for _, job := range jobs {
		gone, err := m.runners[job.Kind].(Retirer).Retire(tx, job.Id)
		if gone && err == nil {
			retired = &wire.RetiredJobs{Version: formatVersion, First: min(cmp.Or(retired.GetFirst(), job.Id), job.Id), Last: max(retired.GetLast(), job.Id)}
			err = cmp.Or(tx.Delete(recordKey(job.Id)), systable.Put(tx, retiredKey(), retired))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
