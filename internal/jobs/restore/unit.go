package restore

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/sheet"
	"github.com/tallowmere/waybill/internal/base/span"
)

// RestoreUnit implements wire.RestoreWorkerServer.
func (s *Service) RestoreUnit(ctx context.Context, req *wire.RestoreUnitRequest) (*wire.RestoreSum, error) {
	if err := s.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.slots.Release(1)
	store, err := s.cfg.Blobs(ctx, req.Url)
	if err != nil {
		return nil, err
	}
	src := archive.OnNode(store, s.cfg.Spool)
	if req.Mirror != nil {
		return s.mirrorUnit(ctx, src, req)
	}
	if req.Import == 0 {
		drop := func(_, _, _ []byte) error { return nil }
		return copyUnit(ctx, src, req, sink{outcome: drop, row: drop})
	}
	w := s.cfg.Protocol.NewWriter(ctx, req.Import, nil)
	add := func(key, value, author []byte) error {
		w.Author = author
		return w.Add(key, value)
	}
	to, closeSheets := sink{outcome: add, row: add}, func() error { return nil }
	if req.SheetScale > 0 {
		sheets := s.cfg.Protocol.NewSheetWriter(ctx, req.Import, sheet.Size(s.cfg.SheetBytes), int(req.SheetScale))
		if to.row, closeSheets = sheets.Add, sheets.Close; len(req.IntoPrefix) == 0 {
			to.sheet = sheets.Copy
		}
	}
	sum, err := copyUnit(ctx, src, req, to)
	unsent := closeSheets()
	_, closeErr := w.Close()
	return sum, cmp.Or(err, unsent, closeErr)
}

// sink takes a unit in key order: the outcomes under callers' own IDs, and then users' rows.
type sink struct {
	outcome, row func(key, value, author []byte) error
	// sheet, if set, may take a stored sheet in place of its live rows. Their fingerprint is then the one that it came with.
	sheet func(*sheet.Sheet) (taken bool, _ error)
}

// copyUnit returns the fingerprint of users' rows.
func copyUnit(ctx context.Context, src pack.Source, req *wire.RestoreUnitRequest, to sink) (*wire.RestoreSum, error) {
	for e, err := range restoredRows(ctx, src, chain.Clip(req.Plan, keys.Txns)) {
		if err == nil {
			err = to.outcome(e.Key, e.Value, e.Author)
		}
		if err != nil {
			return nil, err
		}
	}
	var sum, original fingerprint.Sum
	var failure error
	take := func(s *sheet.Sheet) (taken bool) {
		if to.sheet != nil && failure == nil {
			if taken, failure = to.sheet(s); taken {
				sum.Merge(s.Sum)
			}
		}
		return taken
	}
	moved := keys.User(req.IntoPrefix)
	prefixEnd := len(moved)
	for e, err := range archive.StateInSheets(ctx, src, chain.Clip(req.Plan, keys.Users), take) {
		if err != nil || failure != nil {
			return nil, cmp.Or(failure, err)
		}
		key := e.Key
		if len(req.IntoPrefix) > 0 {
			moved = append(moved[:prefixEnd], keys.Bare(key)...)
			key = moved
		}
		if len(keys.Bare(key)) > api.MaxKeyBytes {
			return nil, api.Errorf(api.Code_INVALID, "with the prefix, the key %.60q has %d bytes, and the limit is %d: use a shorter prefix",
				keys.Bare(e.Key), len(keys.Bare(key)), api.MaxKeyBytes)
		}
		sum.Add(keys.Bare(key), e.Value)
		if req.SumOriginal {
			original.Add(keys.Bare(e.Key), e.Value)
		}
		if err := to.row(key, e.Value, e.Author); err != nil {
			return nil, err
		}
	}
	result := encodeSum(sum)
	result.Original = chainpb.NewFingerprint(original)
	return result, failure
}

func encodeSum(s fingerprint.Sum) *wire.RestoreSum {
	return &wire.RestoreSum{Rows: s.Rows, High: s.High, Low: s.Low}
}

func decodeSum(s *wire.RestoreSum) fingerprint.Sum {
	return fingerprint.Sum{Rows: s.GetRows(), High: s.GetHigh(), Low: s.GetLow()}
}

// target returns where the keys of s land with a prefix before them.
func target(s span.Span, prefix []byte) span.Span {
	if len(prefix) == 0 {
		return s
	}
	all := span.Prefix(keys.User(prefix))
	moved := span.Span{Start: slices.Concat(all.Start, keys.Bare(s.Start)), End: slices.Concat(all.Start, keys.Bare(s.End))}
	if bytes.Equal(s.End, keys.Users.End) {
		moved.End = all.End
	}
	return moved
}
