package load

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/test/history"
)

// expire gives up the times before one that a link covers, which is mostly inside a chain.
func (c *client) expire(ctx context.Context) {
	ctx, cancel := c.job(ctx)
	defer cancel()
	before := c.coveredTime()
	if before == 0 || c.Continuous && !c.joined.Load() { // An expiry would keep the chain too short to be joined.
		return
	}
	op := c.recorder.Begin(history.Expiry, "expire-links")
	c.Before(Moment{Step: Manifest, Key: c.key(c.anyArea())})
	expired, err := c.expireBefore(ctx, op, before)
	if expired.Base != nil {
		op.Name = "expire-into-base"
	}
	c.end(op, 0, err)
}

// unexpired returns at or, if that may have expired, a time that the links must still cover: often the
// very first. The caller holds c.mu.
func (c *client) unexpired(at uint64) uint64 {
	c.lapse()
	if at >= c.expired {
		return at
	}
	link := c.links[len(c.links)-1-c.IntN(min(len(c.links), 16))]
	return max(c.expired, uint64(link.End)-c.Uint64N(uint64(link.End-link.Start)/2+1))
}

// queryArchive asks the backups one question. Some are about any time: that may be refused, but not answered wrongly.
func (c *client) queryArchive(ctx context.Context) {
	ctx, cancel := c.job(ctx)
	defer cancel()
	at := c.coveredTime()
	if at == 0 {
		return
	}
	query := [...]func(context.Context, *waybill.Archive, *history.Op) error{
		c.archiveGet, c.archiveSum, c.archiveLatest, c.archiveDiff, c.archiveHistory, c.archiveChanges,
	}[c.IntN(6)]
	op := c.recorder.Begin(history.Archive, "archive-open")
	if op.ReadAt = at; c.oneIn(5) {
		op.ReadAt = c.someTime()
	}
	archive, err := c.OpenArchive(ctx, c.BackupURL)
	if err == nil {
		err = query(ctx, archive, op)
	}
	c.end(op, 0, err)
}

func (c *client) archiveGet(ctx context.Context, archive *waybill.Archive, op *history.Op) error {
	op.Name = "archive-get"
	for range 8 {
		key := c.key(c.anyArea())
		row, err := archive.Get(ctx, waybill.Timestamp(op.ReadAt), []byte(key))
		if err := noteRow(op, key, row, err); err != nil {
			return err
		}
	}
	return nil
}

func (c *client) archiveSum(ctx context.Context, archive *waybill.Archive, op *history.Op) error {
	op.Name = "archive-fingerprint"
	return c.noteSum(ctx, archive, op, waybill.Timestamp(op.ReadAt))
}

func (c *client) archiveLatest(ctx context.Context, archive *waybill.Archive, op *history.Op) error {
	op.Name, op.Latest, op.ReadAt = "archive-latest", true, 0
	for _, link := range archive.Links() {
		op.ReadAt = max(op.ReadAt, uint64(link.End))
	}
	return c.noteSum(ctx, archive, op, waybill.Latest)
}

func (c *client) noteSum(ctx context.Context, archive *waybill.Archive, op *history.Op, at waybill.Timestamp) error {
	sum, err := archive.Fingerprint(ctx, at, new(spanOf(c.keys.data())))
	if err == nil {
		op.Sum = &history.Sum{Span: c.keys.data(), Rows: sum.Rows, Hex: sum.Sum}
	}
	return err
}

// archiveDiff applies a diff to a scan of its first time, which must give the state at its second.
func (c *client) archiveDiff(ctx context.Context, archive *waybill.Archive, op *history.Op) error {
	op.Name = "archive-diff"
	s, links := c.span(c.anyArea()), archive.Links()
	since := waybill.Timestamp(op.ReadAt)
	until := since
	if len(links) > 0 {
		until = max(since, links[len(links)-1].End-waybill.Timestamp(c.upTo(c.JobPause)))
	}
	state := map[string]string{}
	for row, err := range archive.Scan(ctx, since, new(spanOf(s))) {
		if err != nil {
			return err
		}
		state[string(row.Key)] = string(row.Value)
	}
	for change, err := range archive.Diff(ctx, since, until, new(spanOf(s))) {
		if err != nil {
			return err
		}
		delete(state, string(change.Key))
		if change.After != nil {
			state[string(change.Key)] = string(change.After.Value)
		}
	}
	read := history.Read{Span: s}
	for _, key := range slices.Sorted(maps.Keys(state)) {
		read.Rows = append(read.Rows, history.Row{Key: key, Value: state[key]})
	}
	op.ReadAt, op.Reads = uint64(until), []history.Read{read}
	return nil
}

func (c *client) archiveHistory(ctx context.Context, archive *waybill.Archive, op *history.Op) error {
	op.Name = "archive-history"
	read := history.Read{Span: history.Key(c.key([...]area{bulk(), lists()}[c.IntN(2)]))}
	var failure error
	for row, err := range archive.History(ctx, waybill.Timestamp(op.ReadAt), []byte(read.From)) {
		if failure = err; err == nil {
			read.Rows = append(read.Rows, versionOf(row))
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lapse()
	if failure != nil && !reachesBack(failure, op.ReadAt, c.expired) {
		return failure
	}
	op.Kind, op.Reads, op.Expired = history.Versions, []history.Read{read}, c.expired
	return nil
}

// reachesBack reports whether a history ended at a gap that an expiry was allowed to make, as when it spares an older chain that is in use.
func reachesBack(err error, from, expired uint64) bool {
	refusal, ok := errors.AsType[*waybill.Error](err)
	return ok && errors.Is(err, waybill.ErrNotCovered) && slices.IndexFunc(refusal.Windows, func(w *api.Window) bool {
		return w.Start <= min(from, expired) && from <= w.End
	}) > 0
}
