package load

import (
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

func (c *client) backUp(ctx context.Context) {
	ctx, cancel := c.job(ctx)
	defer cancel()
	_ = c.addLink(ctx, c.oneIn(15) && !c.Continuous) // the record has the error
}

func (c *client) addLink(ctx context.Context, full bool) error {
	op := c.recorder.Begin(history.Backup, "backup")
	c.Before(Moment{Step: Manifest, Key: c.key(c.anyArea())})
	link, err := c.db.Backup(ctx, c.BackupURL, waybill.BackupOptions{Span: new(spanOf(c.keys.data())), Full: full})
	if link.Reason != "" {
		op.Name = "backup-new-chain"
	}
	link.Start = c.startOfCover(link)
	op.ReadAt, op.TxnID = uint64(link.Start), link.Manifest
	c.end(op, link.End, err)
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.links = append(c.links, link)
	}
	return err
}

// tidyBackup compacts the chain, or expires all but the times that acknowledged links cover.
func (c *client) tidyBackup(ctx context.Context) {
	ctx, cancel := c.job(ctx)
	defer cancel()
	c.mu.Lock()
	links := slices.Clone(c.links)
	c.mu.Unlock()
	if len(links) == 0 {
		return
	}
	var err error
	op := c.recorder.Begin(history.Txn, "compact")
	if c.oneIn(3) {
		op.Kind, op.Name = history.Expiry, "expire"
		first := slices.MinFunc(links, func(a, b waybill.Link) int { return cmp.Compare(a.Start, b.Start) })
		_, err = c.expireBefore(ctx, op, uint64(first.Start+1))
	} else {
		_, err = c.db.CompactBackup(ctx, c.BackupURL)
	}
	c.end(op, 0, err)
}

// expireBefore notes what may be lost, which can include a link that is acknowledged only later.
func (c *client) expireBefore(ctx context.Context, op *history.Op, before uint64) (waybill.Expired, error) {
	op.ReadAt = before
	c.mu.Lock()
	c.expired = max(c.expired, before)
	c.mu.Unlock()
	return c.db.ExpireBackup(ctx, c.BackupURL, waybill.ExpireOptions{Before: waybill.Timestamp(before), Apply: true})
}

// coveredTime returns a time that an acknowledged link covers, or zero if there is no link.
func (c *client) coveredTime() uint64 {
	at := waybill.Timestamp(c.someTime())
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.links) == 0 {
		return 0
	}
	for _, link := range c.links {
		if link.Start < at && at <= link.End {
			return c.unexpired(uint64(at))
		}
	}
	return c.unexpired(uint64(c.links[c.IntN(len(c.links))].End))
}

// useBackup restores or reads some of the data as it was at some time.
func (c *client) useBackup(ctx context.Context) {
	ctx, cancel := c.job(ctx)
	defer cancel()
	s, at := c.span(c.anyArea()), c.coveredTime()
	if c.oneIn(2) {
		s = history.Span{From: c.keys.data().From, To: c.keys.of(lists(), 0)}
	}
	// The record has any error.
	switch {
	case at == 0:
	case c.OpenArchive != nil && c.oneIn(2):
		_ = c.readArchive(ctx, s, at)
	default:
		_ = c.restore(ctx, s, at)
	}
}

// restore copies a span to a prefix of its own, which is read meanwhile and afterwards.
func (c *client) restore(ctx context.Context, s history.Span, at uint64) error {
	return c.restoreWith(ctx, s, at, false)
}

// restoreWith can have an intruder write the target's first key, which the backup must lack.
func (c *client) restoreWith(ctx context.Context, s history.Span, at uint64, intruder bool) error {
	op := c.recorder.Begin(history.Restore, "restore")
	into := c.keys.restored(op.ID)
	op.Source = &history.Source{Span: s, AsOf: at, Into: into}
	target, sentinel := prefix(into), prefix(into)
	c.Before(Moment{Step: Restore, Key: into})
	job, err := c.db.StartRestore(ctx, c.BackupURL, waybill.RestoreOptions{AsOf: waybill.Timestamp(at), Span: new(spanOf(s)), IntoPrefix: []byte(into)})
	if err == nil && intruder {
		sleep(ctx, c.upTo(c.JobPause/5))
		c.putKey(ctx, "intrude", into+s.From)
		sentinel.From = history.Key(into + s.From).To
	}
	return c.endRestore(ctx, op, job, err, target, sentinel)
}

// endRestore takes what StartRestore returned, reads the target while the job runs, and records the outcome.
func (c *client) endRestore(ctx context.Context, op *history.Op, job waybill.JobID, err error, target, sentinel history.Span) error {
	var restored waybill.Restored
	if err == nil {
		op.TxnID = job.String()
		sleep(ctx, c.upTo(c.JobPause/10))
		_ = c.scanAll(ctx, target, 0) // the record has the error
		restored, err = c.db.WaitRestore(ctx, job, nil)
	}
	c.end(op, restored.Timestamp, err)
	if err == nil {
		op.Sum = &history.Sum{Span: target, Rows: restored.Rows, Hex: restored.Sum}
	} else if op.Outcome == history.Unknown {
		c.doubtJob(op, sentinel)
	}
	return err
}

func (c *client) readArchive(ctx context.Context, s history.Span, at uint64) error {
	op := c.recorder.Begin(history.Archive, "archive-scan")
	op.ReadAt = at
	archive, err := c.OpenArchive(ctx, c.BackupURL)
	if err == nil {
		err = scanning{Span: s}.note(op, archive.Scan(ctx, waybill.Timestamp(at), new(spanOf(s))))
	}
	c.end(op, 0, err)
	return err
}
