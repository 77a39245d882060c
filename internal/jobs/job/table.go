package job

import (
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

const (
	formatVersion = 2
	recordTable   = "job"
	// maxUnfinished bounds the roster.
	maxUnfinished = 256
)

func rosterKey() []byte { return keys.System("job-roster", nil) }

func recordKey(id uint64) []byte {
	return keys.System(recordTable, binary.BigEndian.AppendUint64(nil, id))
}

// table stores the records and the roster.
type table struct {
	db *kv.DB
	// ctx ends the changes that are being written.
	ctx context.Context

	mu      sync.Mutex
	waiting []*change
	writing bool
}

func errNoJob(id uint64) error {
	return api.Errorf(api.Code_NOT_FOUND, "there is no job %d; `waybill job list` shows them all", id)
}

func claimIndex(roster *wire.JobRoster, id uint64) int {
	return slices.IndexFunc(roster.GetClaims(), func(c *wire.JobRoster_Claim) bool { return c.Job == id })
}

func claimOf(roster *wire.JobRoster, id uint64) *wire.JobRoster_Claim {
	if i := claimIndex(roster, id); i >= 0 {
		return roster.Claims[i]
	}
	return nil
}

// roster reads the roster, which is nil until the first job.
func (t *table) roster(ctx context.Context) (*wire.JobRoster, error) {
	row, err := t.db.Get(ctx, rosterKey(), 0)
	return systable.Decode[wire.JobRoster](row, err, formatVersion)
}

// views returns a function that shows jobs as users see them, with the owners and progress of some claims.
func (t *table) views(ctx context.Context, claims ...*wire.JobRoster_Claim) (func(*wire.JobRecord) *api.Job, error) {
	owners, err := t.owners(ctx, claims...)
	return func(record *wire.JobRecord) *api.Job {
		// The rows were not read at the same time.
		s := state{record: record}
		if record.Job.GetState() == api.Job_RUNNING {
			s.claim = claimOf(&wire.JobRoster{Claims: claims}, record.Job.GetId())
		}
		job := s.view()
		if s.claim != nil {
			job.Progress = runningIn(owners[s.claim.Node], s.claim).GetProgress()
		}
		return job
	}, err
}

// list yields the jobs that a scan of the records finds.
func (t *table) list(ctx context.Context, options kv.ScanOptions) iter.Seq2[*api.Job, error] {
	return func(yield func(*api.Job, error) bool) {
		var view func(*wire.JobRecord) *api.Job
		roster, err := t.roster(ctx)
		if err == nil {
			view, err = t.views(ctx, roster.GetClaims()...)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		for row, err := range t.db.Scan(ctx, keys.Table(recordTable), options) {
			record, err := systable.Decode[wire.JobRecord](row, err, formatVersion)
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(view(record), nil) {
				return
			}
		}
	}
}

// Record returns a job with its spec and checkpoint, or NOT_FOUND.
func Record(ctx context.Context, db *kv.DB, id uint64) (*wire.JobRecord, error) {
	row, err := db.Get(ctx, recordKey(id), 0)
	record, err := systable.Decode[wire.JobRecord](row, err, formatVersion)
	if err == nil && record == nil {
		return nil, errNoJob(id)
	}
	return record, err
}

// Active returns the records of the unfinished jobs of one kind.
func Active(ctx context.Context, db *kv.DB, kind string) ([]*wire.JobRecord, error) {
	roster, err := (&table{db: db}).roster(ctx)
	if err != nil {
		return nil, err
	}
	var records []*wire.JobRecord
	for _, c := range roster.GetClaims() {
		if c.Kind != kind {
			continue
		}
		record, err := Record(ctx, db, c.Job)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// Undone returns the records of the jobs of one kind that have failed or were cancelled. It reads those of all jobs.
func Undone(ctx context.Context, db *kv.DB, kind string) (records []*wire.JobRecord, _ error) {
	for row, err := range db.Scan(ctx, keys.Table(recordTable), kv.ScanOptions{}) {
		record, err := systable.Decode[wire.JobRecord](row, err, formatVersion)
		if err != nil {
			return nil, err
		}
		if j := record.Job; j.Kind == kind && j.State.Finished() && j.State != api.Job_SUCCEEDED {
			records = append(records, record)
		}
	}
	return records, nil
}

// save replaces a checkpoint if the job still has the owner's token. All jobs would queue for the roster.
func (t *table) save(ctx context.Context, id, token uint64, checkpoint []byte, steady bool) (record *wire.JobRecord, err error) {
	_, err = t.db.Update(ctx, func(tx *kv.Tx) error {
		row, err := tx.GetForUpdate(recordKey(id))
		if record, err = systable.Decode[wire.JobRecord](row, err, formatVersion); err != nil {
			return err
		}
		if record.GetToken() != token {
			return errDisowned
		}
		if record.Checkpoint = checkpoint; steady {
			record.OwnersLost = 0
		}
		return systable.Put(tx, recordKey(id), record)
	})
	return record, err
}
