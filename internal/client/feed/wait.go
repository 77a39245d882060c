package feed

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/cursor"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
)

// rereadAfter is the least time between the reads of a wait whose watch stands. They bound the delay from a holder
// that has lost its lease and does not know.
const rereadAfter = time.Minute

// unwatched paces a wait that can set no watch, as at a node of an earlier release.
var unwatched = retry.Policy{First: 2 * time.Millisecond, Max: period}

// Wait returns a key's first version after a time. It waits out outages until ctx ends. If quit closes first,
// it returns nil, but only once a later read has shown that there is none.
func (w *Waits) Wait(ctx context.Context, db *kv.DB, req *api.WaitRequest, quit <-chan struct{}) (*api.Version, error) {
	key := keys.User(req.Key)
	if err := kv.CheckKey(key); err != nil {
		return nil, err
	}
	if req.After == 0 {
		return nil, api.Errorf(api.Code_INVALID, "name the time after which to wait, such as the timestamp of the key's last version")
	}
	f := newReader(ctx, db, Options{Span: span.Key(key), Since: req.After, Follow: true, Stamp: req.Stamp, Unproven: req.Unproven, Relative: req.Relative})
	if err := f.start(); err != nil {
		return nil, err
	}
	var standing *watch
	defer func() {
		if standing != nil {
			standing.cancel()
		}
	}()
	for tries := 0; ; {
		// A read that began any earlier may have missed a version.
		last := false
		select {
		case <-quit:
			last = true
		default:
		}
		if v, err := f.firstVersion(ctx, w.Reads); v != nil || err != nil || last {
			return v, err
		}
		pause, ended := rereadAfter+rand.N(rereadAfter), (<-chan struct{})(nil)
		if standing != nil {
			tries, ended = 0, standing.ended
		} else if standing = w.watch(ctx, f.router, key); standing != nil {
			continue // A write may have come before the watch.
		} else {
			tries++
			pause = unwatched.Delay(tries)
		}
		select {
		case <-ended:
			standing = nil
		case <-time.After(pause):
		case <-quit: // It reads once more, since the watch may be behind.
		case <-ctx.Done():
			return nil, route.Ended(ctx, api.AsError(ctx.Err()))
		}
	}
}

// firstVersion returns the first version of a feed of one key, or nil if it has none up to the holder's present.
func (f *reader) firstVersion(ctx context.Context, places *pace.Places) (first *api.Version, _ error) {
	now, err := f.do(ctx, &wire.Request{Key: f.Span.Start, Observe: &wire.Observe{}})
	if err != nil {
		return nil, err
	}
	// The holder has just answered, so the waits for a range that is away take no places.
	if places != nil {
		leave, err := places.Take(ctx)
		if err != nil {
			return nil, api.Errorf(api.Code_OVERLOADED, "too many waits have ended at once, and this one had no turn to read its key: wait again")
		}
		defer leave()
	}
	f.at = cursor.Position{Since: f.Since, Until: max(f.Since, now.Timestamp)}
	var damage error
	err = f.exportPiece(ctx, f.Span, func(p page) bool {
		var versions []rows.Entry
		if versions, damage = oldestFirst(p.block, rows.Part{}); len(versions) > 0 {
			first = PublicVersion(versions[0])
		}
		return first == nil && damage == nil
	})
	if api.HasCode(err, api.Code_NOT_COVERED) {
		return f.successor(ctx, err)
	}
	if err == nil {
		err = damage
	}
	return first, err
}

// successor answers for a time from which no feed can start, if that is the timestamp of a version that the key still has.
// Such a time is of this history, and no later version has been collected. So a wait can follow a get of a row of any age.
func (f *reader) successor(ctx context.Context, refusal error) (next *api.Version, _ error) {
	err := f.persist(ctx, func(ctx context.Context) error {
		next = nil
		for row, err := range f.db.History(ctx, f.Span.Start, 0) {
			switch {
			case err != nil:
				return err
			case row.Timestamp == f.Since:
				return nil
			case row.Timestamp < f.Since:
				return refusal
			}
			next = VersionOf(row)
			next.Key = keys.Bare(row.Key)
		}
		return refusal
	})
	if err != nil {
		return nil, err
	}
	return next, nil
}

// PublicVersion returns a version as the API gives it.
func PublicVersion(v rows.Entry) *api.Version {
	return &api.Version{Key: keys.Bare(v.Key), Value: v.Value, Timestamp: v.Timestamp, Deleted: v.Deleted, Import: v.Import, Author: string(v.Author)}
}

// VersionOf is PublicVersion for a row of a history. It leaves out the key.
func VersionOf(row *wire.Row) *api.Version {
	return &api.Version{Value: row.Value, Timestamp: row.Timestamp, Deleted: row.Deleted, Import: row.Import, Author: string(row.Author)}
}
