package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// Wide adds the rest of the public interface to a Load, on the same keys and the same backups.
type Wide struct {
	Stubs []Stub
	// Upload, if set, stores a file that the nodes can read, and returns its URL.
	Upload func(ctx context.Context, name string, content []byte) (url string, err error)
	// Flood, unless zero, is how many callers now and then come at once, so that some are refused.
	Flood int
}

// repeatWide starts the clients of a Wide load.
func (l *Load) repeatWide(repeat func(time.Duration, func(*client, context.Context))) {
	bounded := func(step func(*client, context.Context)) func(*client, context.Context) {
		return func(c *client, ctx context.Context) {
			ctx, cancel := c.call(ctx)
			defer cancel()
			step(c, ctx)
		}
	}
	repeat(l.Pause, bounded((*client).getValue))
	repeat(l.JobPause/2, bounded((*client).putSized))
	repeat(l.JobPause/10, bounded((*client).reuseID))
	repeat(l.JobPause/2, bounded((*client).revert))
	repeat(2*l.ReshapePause, (*client).moveLeaseAnywhere)
	repeat(4*l.JobPause, (*client).cancelJob)
	for range l.Wide.Stubs {
		repeat(4*l.Pause, bounded((*client).callStub))
	}
	if l.Wide.Upload != nil {
		repeat(2*l.JobPause, (*client).importFiles)
	}
	if l.BackupURL != "" && l.OpenArchive != nil {
		repeat(10*l.JobPause, (*client).expire)
		repeat(l.JobPause/2, (*client).queryArchive)
		repeat(4*l.JobPause, (*client).restoreShelves)
	}
	if l.Wide.Flood > 0 {
		repeat(60*l.JobPause, (*client).flood)
	}
}

// getValue reads a value without its timestamp.
func (c *client) getValue(ctx context.Context) { c.getValueOf(ctx, "get-value", c.key(c.anyArea())) }

func (c *client) getValueOf(ctx context.Context, name, key string) {
	op := c.recorder.Begin(history.Txn, name)
	op.Fresh = true
	got, err := c.db.Get(ctx, []byte(key))
	c.end(op, 0, noteRow(op, key, waybill.Row{Key: []byte(key), Value: got}, err))
}

// putSized gives a register a value that is empty, or long, up to the limit.
func (c *client) putSized(ctx context.Context) {
	op := c.recorder.Begin(history.Txn, "put-empty")
	w := history.Write{Verb: history.Put, Key: c.key(registers())}
	if !c.oneIn(3) {
		op.Name, w.Value = "put-long", c.padded(value(op, 0), waybill.MaxValueBytes>>c.IntN(12))
	}
	op.Writes = []history.Write{w}
	at, err := c.db.Put(ctx, []byte(w.Key), []byte(w.Value))
	c.endWrite(op, at, err)
}

// padded fills a value up to a size, with letters that do not compress and can pass for no other's.
func (c *client) padded(value string, size int) string {
	filled := append(make([]byte, 0, size), value+"-"...)
	for len(filled) < size {
		filled = append(filled, 'a'+byte(c.IntN(26)))
	}
	return string(filled)
}

// reuseID sends two different transactions under one ID. At most one may commit.
func (c *client) reuseID(ctx context.Context) {
	var id string
	for _, name := range []string{"use-id", "reuse-id"} {
		op := c.recorder.Begin(history.Txn, name)
		if id == "" {
			id = fmt.Sprintf("%s%d", c.Prefix, op.ID)
		}
		op.TxnID = id
		op.Writes = []history.Write{{Verb: history.Put, Key: c.key(registers()), Value: value(op, 0)}}
		result, err := c.db.Exec(ctx, oneShot(op).WithID(id))
		c.end(op, result.Timestamp, err)
		if op.Outcome == history.Unknown {
			c.doubt(op, (*client).resendRival)
		}
	}
}

// resendRival is resend for a transaction whose ID another may have taken.
func (c *client) resendRival(ctx context.Context, op *history.Op) error {
	err := c.resend(ctx, op)
	if errors.Is(err, waybill.ErrIDReused) {
		c.learn(op, replyOf(0, err))
		return nil
	}
	return err
}

// commit sends an Op's writes, and returns their timestamp if they were acknowledged.
func (c *client) commit(ctx context.Context, op *history.Op) waybill.Timestamp {
	result, err := c.db.Exec(ctx, oneShot(op))
	c.endWrite(op, result.Timestamp, err)
	return result.Timestamp
}

func (c *client) moveLeaseAnywhere(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	op := c.recorder.Begin(history.Txn, "move-lease")
	op.TxnID = c.key(c.anyArea())
	c.Before(Moment{Step: Handoff, Key: op.TxnID})
	c.end(op, 0, c.db.MoveLease(ctx, []byte(op.TxnID)))
}

// WithoutCancels keeps the clients from cancelling jobs while do runs one of its own.
func (l *Load) WithoutCancels(do func() error) error {
	l.cancels.Lock()
	defer l.cancels.Unlock()
	return do()
}

// cancelJob cancels any job that is running. Its owner records what it is then told.
func (c *client) cancelJob(ctx context.Context) {
	c.cancels.RLock()
	defer c.cancels.RUnlock()
	ctx, cancel := c.job(ctx)
	defer cancel()
	jobs, _ := c.db.Jobs(ctx) // without them there is nothing to cancel
	for _, i := range c.Perm(len(jobs)) {
		if job := jobs[i]; job.State == waybill.JobRunning {
			op := c.recorder.Begin(history.Cancel, "cancel-"+job.Kind)
			op.TxnID = job.ID.String()
			_, err := c.db.CancelJob(ctx, job.ID)
			c.end(op, 0, err)
			return
		}
	}
}
