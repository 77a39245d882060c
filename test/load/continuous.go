package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// scheduleEvery is how often the cluster adds a link of its own to a continuous backup.
const scheduleEvery = 10 * time.Second

func (l *Load) setSchedule(ctx context.Context) error {
	_, err := l.DBs[0].SetBackupSchedule(ctx, waybill.BackupSchedule{
		URL: l.BackupURL, Every: scheduleEvery, FullEvery: 168 * time.Hour, Keep: l.Keep, Span: new(l.BackedUp()),
	})
	return err
}

func (c *client) removeSchedule(ctx context.Context) error {
	if !c.Continuous {
		return nil
	}
	return c.persist(ctx, func(ctx context.Context) error {
		_, err := c.db.RemoveBackupSchedule(ctx, c.BackupURL)
		return err
	})
}

// lapse notes what the schedule may have expired by now. The caller holds l.mu.
func (l *Load) lapse() {
	if l.Keep != 0 {
		l.expired = max(l.expired, uint64(waybill.At(time.Now().Add(history.ClockBound-l.Keep))))
	}
}

// checkKept requires a schedule that has had much time to have expired something.
func (c *client) checkKept(archive *waybill.Archive) error {
	if first := archive.Links()[0]; c.Keep != 0 && c.recorder.Time() > 4*c.Keep && !first.Base && first.Start <= c.links[0].Start {
		return fmt.Errorf("a schedule that keeps %v has expired nothing", c.Keep)
	}
	return nil
}

// startOfCover returns after which time a new link answers for the backup. A continuous one has no gap, so that is the
// end of the acknowledged link before, and the schedule's own links are checked too.
func (c *client) startOfCover(link waybill.Link) waybill.Timestamp {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.Continuous || len(c.links) == 0 {
		return link.Start
	}
	return min(link.Start, c.links[len(c.links)-1].End)
}

// useJoined restores and reads a time inside a joined link, if there is one yet.
func (c *client) useJoined(ctx context.Context) {
	ctx, cancel := c.job(ctx)
	defer cancel()
	archive, err := c.OpenArchive(ctx, c.BackupURL)
	if err != nil {
		return
	}
	joined := slices.DeleteFunc(archive.Links(), func(link waybill.Link) bool { return link.Base || link.First >= link.Link })
	if len(joined) == 0 {
		return
	}
	c.joined.Store(true)
	link := joined[c.IntN(len(joined))]
	at := uint64(link.End) - c.Uint64N(uint64(link.End-link.Start))
	c.end(c.recorder.Begin(history.Txn, "use-joined"), 0, nil)
	// The record has any error.
	_ = c.readArchive(ctx, c.keys.data(), at)
	_ = c.restore(ctx, history.Span{From: c.keys.data().From, To: c.keys.of(lists(), 0)}, at)
	s := c.span(bulk())
	c.readChanges("joined-changes", s, uint64(link.Start), at, archive.Feed(ctx, new(spanOf(s)), period(uint64(link.Start), at)))
}

// listImports takes the backup's word on each import as one more answer about its outcome. No job is running.
func (c *client) listImports(archive *waybill.Archive) error {
	imports, err := archive.Imports()
	listed := map[string]waybill.ArchivedImport{}
	for _, i := range imports {
		listed[i.Job.String()] = i
	}
	for _, op := range c.recorder.Record().Ops {
		switch i, ok := listed[op.TxnID]; {
		case op.Kind != history.Import || op.TxnID == "":
		case !ok && op.Outcome == history.OK:
			err = errors.Join(err, fmt.Errorf("the backup does not list the import of %v", op))
		case i.State == waybill.ImportCommitted:
			c.learn(op, replyOf(i.Timestamp, nil))
		default:
			c.learn(op, replyOf(0, waybill.ErrAborted))
		}
	}
	return err
}
