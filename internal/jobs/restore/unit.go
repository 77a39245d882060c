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
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/keys"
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
		return copyRows(ctx, src, req, func(_, _, _ []byte) error { return nil })
	}
	w := s.cfg.Protocol.NewWriter(ctx, req.Import, nil)
	sum, err := copyRows(ctx, src, req, func(key, value, author []byte) error {
		w.Author = author
		return w.Add(key, value)
	})
	_, closeErr := w.Close()
	return sum, cmp.Or(err, closeErr)
}

// copyRows gives add each row of a unit under its new key, and returns the fingerprint of users' rows.
func copyRows(ctx context.Context, src pack.Source, req *wire.RestoreUnitRequest, add func(key, value, author []byte) error) (*wire.RestoreSum, error) {
	var sum, original fingerprint.Sum
	key := keys.User(req.IntoPrefix)
	prefixEnd := len(key)
	for e, err := range restoredRows(ctx, src, req.Plan) {
		if err != nil {
			return nil, err
		}
		if keys.IsTxn(e.Key) {
			if err := add(e.Key, e.Value, e.Author); err != nil {
				return nil, err
			}
			continue
		}
		if key = append(key[:prefixEnd], keys.Bare(e.Key)...); len(keys.Bare(key)) > api.MaxKeyBytes {
			return nil, api.Errorf(api.Code_INVALID, "with the prefix, the key %.60q has %d bytes, and the limit is %d: use a shorter prefix",
				keys.Bare(e.Key), len(keys.Bare(key)), api.MaxKeyBytes)
		}
		sum.Add(keys.Bare(key), e.Value)
		if req.SumOriginal {
			original.Add(keys.Bare(e.Key), e.Value)
		}
		if err := add(key, e.Value, e.Author); err != nil {
			return nil, err
		}
	}
	result := encodeSum(sum)
	result.Original = chainpb.NewFingerprint(original)
	return result, nil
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
