package job

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// RecordKey returns where a job's record lies.
func RecordKey(id uint64) []byte { return recordKey(id) }

// RanAt reports whether a job was running or held at a time, which may be still to come.
func RanAt(ctx context.Context, db *kv.DB, id uint64, at hlc.Timestamp) (bool, error) {
	row, err := db.Get(ctx, recordKey(id), 0)
	record, err := systable.Decode[wire.JobRecord](row, err, formatVersion)
	if record != nil && row.Timestamp > at {
		if row, err = db.Get(ctx, recordKey(id), at); api.HasCode(err, api.Code_NOT_COVERED) {
			return record.Job.Created <= at && (!record.Job.State.Finished() || record.Job.Finished > at), nil
		}
		record, err = systable.Decode[wire.JobRecord](row, err, formatVersion)
	}
	return record != nil && !record.Job.State.Finished(), err
}

// BeganIn reports whether a job began in a run of the cluster. A record that names none is judged by its time, which
// is that of the tables' holder, like the run's.
func BeganIn(record *wire.JobRecord, r run.Run) bool {
	if began := run.ID(record.GetRun()); began != 0 {
		return began == r.ID
	}
	return record.GetJob().GetCreated() > r.Began
}

// UnfinishedIDs returns the jobs of all kinds that are running or held.
func UnfinishedIDs(ctx context.Context, db *kv.DB) (ids []uint64, err error) {
	roster, err := (&table{db: db}).roster(ctx)
	for _, c := range roster.GetClaims() {
		ids = append(ids, c.Job)
	}
	return ids, err
}

// Created returns when the job began.
func (h *Handle) Created() hlc.Timestamp { return h.record.Load().Job.Created }
