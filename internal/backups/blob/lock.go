package blob

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/panics"
)

// locksAtOnce is high because a full backup may have a million objects, and each takes a request.
const locksAtOnce = 64

// ErrGoverned is in the failure to lock an object that has a longer lock which can be lifted. That is never shortened.
var ErrGoverned = errors.New("a file has a longer lock in governance mode, as from the bucket's default retention: lock for at least that long, or shorten the default")

func (s *s3Store) Lock(ctx context.Context, until time.Time, names ...string) error {
	until = until.Add(time.Second - 1).Truncate(time.Second).UTC()
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(locksAtOnce)
	for _, name := range names {
		group.Go(func() error { return s.lockOne(ctx, until, name) })
	}
	return group.Wait()
}

func (s *s3Store) lockOne(ctx context.Context, until time.Time, name string) error {
	lock := func(overGovernance bool) error {
		options := minio.PutObjectRetentionOptions{Mode: new(minio.Compliance), RetainUntilDate: &until, GovernanceBypass: overGovernance}
		return s.onObject(ctx, name, func(key string) error { return s.client.PutObjectRetention(ctx, s.loc.Bucket, key, options) })
	}
	err := lock(false)
	if !isRefusal(err) {
		return err
	}
	// A server refuses to shorten a lock, or to change its mode, as it refuses anything else.
	var mode minio.RetentionMode
	var end time.Time
	unread := s.onObject(ctx, name, func(key string) error {
		itsMode, itsEnd, err := s.client.GetObjectRetention(ctx, s.loc.Bucket, key, "")
		if err == nil && itsMode != nil && itsEnd != nil {
			mode, end = *itsMode, *itsEnd
		}
		return err
	})
	switch {
	case mode == minio.Compliance && !end.Before(until):
		return nil
	case mode == minio.Governance && end.After(until):
		return fmt.Errorf("%w: %w", ErrGoverned, err)
	case mode == minio.Governance:
		// The new lock is stricter, and no shorter.
		err = lock(true)
		if isRefusal(err) {
			return fmt.Errorf("locking a file that has a lock in governance mode, as from the bucket's default retention, "+
				"needs the rights s3:PutObjectRetention and s3:BypassGovernanceRetention: %w", err)
		}
		return err
	case api.HasCode(unread, api.Code_UNAVAILABLE):
		return unread
	}
	return fmt.Errorf("locking needs a bucket with object lock, and the rights s3:PutObjectRetention and s3:GetObjectRetention: %w", err)
}

func isRefusal(err error) bool {
	return api.HasCode(err, api.Code_REFUSED) || api.HasCode(err, api.Code_PERMISSION_DENIED)
}

func (d directory) Lock(context.Context, time.Time, ...string) error { return d.readOnly() }
