package job

import (
	"context"
	"encoding/binary"
	"iter"
	"slices"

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
type table struct{ db *kv.DB }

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
func (t table) roster(ctx context.Context) (*wire.JobRoster, error) {
	row, err := t.db.Get(ctx, rosterKey(), 0)
	return systable.Decode[wire.JobRoster](row, err, formatVersion)
}

// get reads a job, and adds its owner and progress from roster.
func (t table) get(ctx context.Context, id uint64, roster *wire.JobRoster) (*api.Job, error) {
	record, err := Record(ctx, t.db, id)
	if err != nil {
		return nil, err
	}
	return join(record, roster), nil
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
	roster, err := table{db}.roster(ctx)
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

// join puts together two rows that were not read at the same time.
func join(record *wire.JobRecord, roster *wire.JobRoster) *api.Job {
	s := state{record: record}
	if record.Job.GetState() == api.Job_RUNNING {
		s.claim = claimOf(roster, record.Job.GetId())
	}
	return s.view()
}

// all yields every job in order of ID.
func (t table) all(ctx context.Context, roster *wire.JobRoster) iter.Seq2[*api.Job, error] {
	return func(yield func(*api.Job, error) bool) {
		for row, err := range t.db.Scan(ctx, keys.Table(recordTable), kv.ScanOptions{}) {
			record, err := systable.Decode[wire.JobRecord](row, err, formatVersion)
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(join(record, roster), nil) {
				return
			}
		}
	}
}

// changeRoster edits the roster in a transaction, and returns what it wrote.
func (t table) changeRoster(ctx context.Context, edit func(*kv.Tx, *wire.JobRoster) error) (*wire.JobRoster, error) {
	var roster *wire.JobRoster
	_, err := t.db.Update(ctx, func(tx *kv.Tx) error {
		row, err := tx.GetForUpdate(rosterKey())
		if roster, err = systable.Decode[wire.JobRoster](row, err, formatVersion); err != nil {
			return err
		}
		if roster == nil {
			roster = &wire.JobRoster{Version: formatVersion}
		}
		if err := edit(tx, roster); err != nil {
			return err
		}
		return systable.Put(tx, rosterKey(), roster)
	})
	return roster, err
}

// change edits one job in a transaction, and returns what it wrote.
func (t table) change(ctx context.Context, id uint64, edit func(*state) error) (*state, error) {
	var s *state
	_, err := t.changeRoster(ctx, func(tx *kv.Tx, roster *wire.JobRoster) error {
		row, err := tx.Get(recordKey(id))
		record, err := systable.Decode[wire.JobRecord](row, err, formatVersion)
		if err != nil {
			return err
		}
		s = &state{now: tx.ReadTimestamp(), record: record, claim: claimOf(roster, id)}
		if err := edit(s); err != nil {
			return err
		}
		if i := claimIndex(roster, id); i >= 0 {
			roster.Claims = slices.Delete(roster.Claims, i, i+1)
		}
		if s.claim != nil {
			roster.Claims = append(roster.Claims, s.claim)
		}
		if len(roster.Claims) > maxUnfinished {
			return api.Errorf(api.Code_OVERLOADED, "%d jobs are unfinished, which is the limit; wait for some or cancel them", maxUnfinished)
		}
		s.record.Token = s.claim.GetToken()
		return systable.Put(tx, recordKey(id), s.record)
	})
	return s, err
}

// save replaces a checkpoint if the job still has the owner's token. All jobs would queue for the roster.
func (t table) save(ctx context.Context, id, token uint64, checkpoint []byte) (record *wire.JobRecord, err error) {
	_, err = t.db.Update(ctx, func(tx *kv.Tx) error {
		row, err := tx.GetForUpdate(recordKey(id))
		if record, err = systable.Decode[wire.JobRecord](row, err, formatVersion); err != nil {
			return err
		}
		if record.GetToken() != token {
			return errDisowned
		}
		record.Checkpoint = checkpoint
		return systable.Put(tx, recordKey(id), record)
	})
	return record, err
}
