package job

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// Forget deletes the record of a job that has finished and has left nothing behind. It leaves any other.
func Forget(tx *kv.Tx, id uint64) error {
	row, err := tx.Get(recordKey(id))
	record, err := systable.Decode[wire.JobRecord](row, err, formatVersion)
	if record == nil || !record.Job.State.Finished() || len(record.Checkpoint) > 0 {
		return err
	}
	return tx.Delete(recordKey(id))
}
