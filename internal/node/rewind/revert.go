package rewind

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/restore"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

const (
	rangesAtOnce = 8
	// readsAtOnce bounds the old values in memory, each of which may have 1 MiB.
	readsAtOnce = 64
	// A batch is committed once it has this much.
	batchBytes = 1 << 20
	batchRows  = 1000
)

// anchorKey anchors a recovery's transactions in the cluster's own tables, so that the ranges of a fenced cluster take them (S13).
var anchorKey = keys.System("recovery_anchor", nil)

// reverter gives each key that has changed since its record's time the state that it had then. It reads only what has
// changed, and writes only what still differs, so after a crash it simply begins again.
type reverter struct {
	Node
	record record
	batch  []*wire.Row
	bytes  int
}

// run returns the time at which it has marked the record as done.
func (r *reverter) run(ctx context.Context) (hlc.Timestamp, error) {
	type steps = []func(context.Context) error
	var work steps
	if !restore.Following(r.Members.Policy()) { // A standby takes neither these writes nor repeats.
		work = steps{r.doubtKept, r.doubtLost}
	}
	// A revert removes the refusals after its time again. They are for a restore as of a time in between.
	if r.record.To != 0 {
		work = slices.Concat(steps{r.endImports, r.doubtJobs}, work, steps{r.revertRows, r.flush, r.failJobs})
	}
	if work != nil {
		work = append(work, r.awaitOutcomes, r.forfeit)
	}
	if r.record.To != 0 {
		work = append(work, r.notePeriod)
	}
	for _, step := range work {
		if err := step(ctx); err != nil {
			return 0, err
		}
	}
	done := r.record
	done.Done = true
	return r.commit(ctx, done.write)
}

// endImports fails until no import or restore is running or held. One that committed during the revert would be reverted
// in part, and a replacement would keep it out of its keys (I13).
func (r *reverter) endImports(ctx context.Context) error {
	jobs, err := r.Jobs.Unfinished(ctx)
	for _, j := range jobs {
		if !j.Parked && (j.Kind == api.KindImport || j.Kind == backup.RestoreKind) {
			if _, err := r.Jobs.Cancel(ctx, j.Id); err != nil {
				return err
			}
			err = fmt.Errorf("job %d, which was unfinished at the loss, has yet to end", j.Id)
		}
	}
	return err
}

// revertRows includes the outcomes under callers' own IDs, so that a repeat applies only if its writes are gone (X6).
func (r *reverter) revertRows(ctx context.Context) error {
	router := r.DB.Router()
	now, err := router.Now(ctx)
	if err != nil {
		return err
	}
	return router.Each(ctx, keys.BackedUp, rangesAtOnce, func(span.Span) *wire.Request {
		return &wire.Request{Export: &wire.Export{Start: r.record.To, End: now}}
	}, func(_ span.Span, page *wire.Response) error {
		var changed [][]byte
		for version, err := range rows.All(page.Block) {
			if err != nil {
				return err
			}
			changed = append(changed, bytes.Clone(version.Key))
		}
		for some := range slices.Chunk(slices.CompactFunc(changed, bytes.Equal), readsAtOnce) {
			if err := r.revertKeys(ctx, some, now); err != nil {
				return err
			}
		}
		return nil
	})
}

// revertKeys reads the present too, since a page may begin among one key's older versions.
func (r *reverter) revertKeys(ctx context.Context, changed [][]byte, now hlc.Timestamp) error {
	was, err := r.DB.GetReverted(ctx, changed, r.record.To)
	if err != nil {
		return err
	}
	is, err := r.DB.GetMany(ctx, changed, now)
	for i := 0; i < len(changed) && err == nil; i++ {
		if keys.Txns.Contains(changed[i]) && command.IsDoubted(is[i].Value, r.record.To) {
			continue // The commit is in doubt as of that time too (X7).
		}
		if was[i].Deleted != is[i].Deleted || !bytes.Equal(was[i].Value, is[i].Value) {
			err = r.putBack(ctx, was[i], now)
		}
	}
	return err
}

// putBack gives up an outcome that is too large for a put, and has its range admit that (X7).
func (r *reverter) putBack(ctx context.Context, row *wire.Row, now hlc.Timestamp) error {
	if len(row.Value) > api.MaxValueBytes {
		admit := &wire.Request{Key: row.Key, End: span.Next(row.Key), OwnIds: &wire.OwnIDs{UnknownUntil: now}}
		if _, err := r.DB.Router().Do(ctx, admit); err != nil {
			return err
		}
		row = &wire.Row{Key: row.Key, Deleted: true}
	}
	return r.add(ctx, row)
}

// awaitOutcomes returns once the outcomes' ranges have applied the writes. Those are parts of transactions that another range
// decides, and apply only after the commit has returned. A scan waits for such parts, but the look-up of an ID's outcome does not.
func (r *reverter) awaitOutcomes(ctx context.Context) error {
	for _, err := range r.DB.Scan(ctx, keys.Txns, kv.ScanOptions{}) {
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reverter) add(ctx context.Context, row *wire.Row) error {
	r.batch, r.bytes = append(r.batch, row), r.bytes+len(row.Key)+len(row.Value)
	if len(r.batch) < batchRows && r.bytes < batchBytes {
		return nil
	}
	return r.flush(ctx)
}

func (r *reverter) flush(ctx context.Context) error {
	_, err := r.commit(ctx, func(tx *kv.Tx) (err error) {
		// A write that is refused fails all later ones.
		for _, row := range r.batch {
			if row.Deleted {
				err = tx.Delete(row.Key)
			} else {
				err = tx.Put(row.Key, row.Value)
			}
		}
		return err
	})
	r.batch, r.bytes = nil, 0
	return err
}

// commit writes only while the record is unchanged. An owner that was taken for dead could otherwise undo what clients
// have written since its successor finished.
func (r *reverter) commit(ctx context.Context, write func(*kv.Tx) error) (hlc.Timestamp, error) {
	return r.DB.Update(ctx, func(tx *kv.Tx) error {
		current, err := readRecord(tx, r.record.key())
		if err != nil {
			return err
		}
		if current != r.record {
			return errNotOwner
		}
		if _, err := tx.GetForUpdate(anchorKey); err != nil && !api.HasCode(err, api.Code_NOT_FOUND) {
			return err
		}
		return errors.Join(tx.Put(anchorKey, nil), write(tx))
	})
}
