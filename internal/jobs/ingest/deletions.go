package ingest

import (
	"context"
	"errors"
	"iter"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// StageDeletions has the ranges of s add the deletions of a purge, or of a replacement whose Writers have all closed.
// No row leaves its node. staged is told of each piece that is done, one at a time, and of the import's deletions there.
func (p *Protocol) StageDeletions(ctx context.Context, id uint64, author string, s span.Span, staged func(piece span.Span, deletions uint64)) error {
	stores := max(len(p.router.Stores()), 1)
	// In key order, what is done stays a few spans, which a checkpoint can list.
	return p.router.Each(ctx, s, min(rangesPerStore*stores, rangesAtOnce), func(span.Span) *wire.Request {
		return &wire.Request{ImportStep: &wire.ImportStep{Import: id, Step: wire.ImportStep_DELETE, Calm: !p.Throttle.Busy(), Author: []byte(author)}}
	}, func(piece span.Span, resp *wire.Response) error {
		staged(piece, resp.Counted)
		pay := p.Throttle.Pay
		if resp.AmongLive {
			pay = p.Throttle.PayAnyway
		}
		pay(ctx, price(0, resp.Counted, true)/stores)
		return nil
	})
}

// Versions yields, in key order, the versions in s that appeared in (since, until]. Each is valid until the next. Like a feed,
// it fails if s may have lost some that it had at since.
func (p *Protocol) Versions(ctx context.Context, s span.Span, since Since, until hlc.Timestamp) iter.Seq2[rows.Entry, error] {
	return p.export(ctx, s, &wire.Export{Start: since.At, End: until, ChangesOnly: true, BareStart: true, Unnamed: since.Unnamed, Unproven: since.Unproven})
}

func (p *Protocol) export(ctx context.Context, s span.Span, period *wire.Export) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		stopped := errors.New("the caller has had enough")
		err := p.router.Each(ctx, s, 1, func(span.Span) *wire.Request {
			return &wire.Request{Export: period.CloneVT()}
		}, func(_ span.Span, page *wire.Response) error {
			for version, err := range rows.All(page.Block) {
				if err != nil {
					return err
				}
				// A page that introduces its keys has older rows too.
				if version.Timestamp > period.Start && !yield(version, nil) {
					return stopped
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, stopped) {
			yield(rows.Entry{}, err)
		}
	}
}

// Deleted counts the deletions of a committed import, for a job that has lost its own count.
func (p *Protocol) Deleted(ctx context.Context, id uint64) (count uint64, _ error) {
	entry, err := p.statuses.get(ctx, id)
	if err != nil {
		return 0, err
	}
	at := entry.GetTimestamp()
	for version, err := range p.export(ctx, spanOf(entry).Intersect(keys.Users), &wire.Export{Start: at - 1, End: at}) {
		if err != nil {
			return 0, errUncounted(entry, err)
		}
		if version.Import == id && version.Deleted {
			count++
		}
	}
	return count, nil
}
