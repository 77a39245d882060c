package job

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

const (
	// A transaction takes no further change once it has so many, or records of so many bytes.
	batchChanges = 64
	batchBytes   = 1 << 20
	batchWithin  = 10 * time.Second
)

// change is an edit of one job that waits for the roster.
type change struct {
	ctx  context.Context
	id   uint64
	edit func(*kv.Tx, *state) error

	// state and err are the outcome, once done is closed.
	state *state
	err   error
	done  chan struct{}
}

// change edits one job in a transaction, and returns what it wrote. All the changes that wait on one node share
// a transaction, so the roster's queue is no longer than the cluster is large.
func (t *table) change(ctx context.Context, id uint64, edit func(*kv.Tx, *state) error) (*state, error) {
	c := &change{ctx: ctx, id: id, edit: edit, done: make(chan struct{})}
	t.mu.Lock()
	if t.waiting = append(t.waiting, c); !t.writing {
		t.writing = true
		go t.writeChanges()
	}
	t.mu.Unlock()
	select {
	case <-c.done:
		return c.state, c.err
	case <-ctx.Done():
		return nil, api.Errorf(api.Code_UNAVAILABLE, "the change to job %d was not confirmed: %v", id, ctx.Err())
	}
}

func (t *table) writeChanges() {
	for taken := 0; ; {
		t.mu.Lock()
		t.waiting = slices.DeleteFunc(t.waiting[taken:], func(c *change) bool { return c.ctx.Err() != nil })
		batch := slices.Clone(t.waiting[:min(len(t.waiting), batchChanges)])
		t.writing = len(batch) > 0
		t.mu.Unlock()
		if len(batch) == 0 {
			return
		}
		taken = t.write(batch)
	}
}

// write ends the first changes of a batch, and returns how many.
func (t *table) write(batch []*change) (taken int) {
	ctx, cancel := context.WithTimeout(t.ctx, batchWithin)
	defer cancel()
	// The records are read at once, so a job's second change waits for the next transaction.
	var recordKeys [][]byte
	for i, c := range batch {
		if slices.ContainsFunc(batch[:i], func(earlier *change) bool { return earlier.id == c.id }) {
			break
		}
		recordKeys = append(recordKeys, recordKey(c.id))
	}
	_, err := t.db.Update(ctx, func(tx *kv.Tx) error {
		row, err := tx.GetForUpdate(rosterKey())
		roster, err := systable.Decode[wire.JobRoster](row, err, formatVersion)
		if err != nil {
			return err
		}
		if roster == nil {
			roster = &wire.JobRoster{Version: formatVersion}
		}
		records, err := tx.GetMany(append(recordKeys, retiredKey()))
		if err != nil {
			return err
		}
		var retired *wire.RetiredJobs
		if row := records[len(recordKeys)]; !row.Deleted {
			if retired, err = decodeRetired(row, nil); err != nil {
				return err
			}
		}
		bytes := 0
		for taken = 0; taken < len(recordKeys) && bytes < batchBytes; taken++ {
			c := batch[taken]
			if c.state, c.err = c.apply(tx, roster, retired, records[taken]); c.err == nil {
				bytes += c.state.record.SizeVT()
			}
		}
		return systable.Put(tx, rosterKey(), roster)
	})
	if err != nil {
		taken = len(batch)
		if ctx.Err() != nil && !api.HasCode(err, api.Code_OUTCOME_UNKNOWN) {
			// It has the code of the last try, such as a conflict, which would keep the caller from asking again.
			err = api.Errorf(api.Code_UNAVAILABLE, "the table of jobs could not be changed in time: %v", err)
		}
	}
	for _, c := range batch[:taken] {
		if err != nil {
			c.state, c.err = nil, err
		}
		close(c.done)
	}
	return taken
}

// apply leaves the roster as it was if it fails.
func (c *change) apply(tx *kv.Tx, roster *wire.JobRoster, retired *wire.RetiredJobs, row *wire.Row) (_ *state, err error) {
	var record *wire.JobRecord
	if !row.Deleted {
		if record, err = systable.Unmarshal[wire.JobRecord](row.Value, formatVersion); err != nil {
			return nil, err
		}
	}
	was := claimIndex(roster, c.id)
	s := &state{now: tx.ReadTimestamp(), record: record, claim: claimOf(roster, c.id).CloneVT()}
	if err := c.edit(tx, s); err != nil {
		return nil, err
	}
	if err := refuseRetired(retired, c.id); err != nil && record == nil {
		return nil, err
	}
	if was < 0 && s.claim != nil && len(roster.Claims) >= maxUnfinished {
		return nil, api.Errorf(api.Code_OVERLOADED, "%d jobs are unfinished, which is the limit; wait for some or cancel them", maxUnfinished)
	}
	s.record.Token = s.claim.GetToken()
	if err := systable.Put(tx, recordKey(c.id), s.record); err != nil {
		return nil, err
	}
	if was >= 0 {
		roster.Claims = slices.Delete(roster.Claims, was, was+1)
	}
	if s.claim != nil {
		roster.Claims = append(roster.Claims, s.claim)
	}
	return s, nil
}
