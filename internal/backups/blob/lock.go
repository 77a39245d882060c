package blob

import (
	"context"
	"fmt"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/panics"
)

// locksAtOnce is high because a full backup may have a million objects, and each takes a request.
const locksAtOnce = 64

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
	err := s.onObject(ctx, name, func(key string) error {
		return s.client.PutObjectRetention(ctx, s.loc.Bucket, key, minio.PutObjectRetentionOptions{Mode: new(minio.Compliance), RetainUntilDate: &until})
	})
	if !api.HasCode(err, api.Code_REFUSED) && !api.HasCode(err, api.Code_PERMISSION_DENIED) {
		return err
	}
	// A server refuses to shorten a lock as it refuses anything else.
	longer := false
	unread := s.onObject(ctx, name, func(key string) error {
		mode, end, err := s.client.GetObjectRetention(ctx, s.loc.Bucket, key, "")
		longer = err == nil && mode != nil && *mode == minio.Compliance && end != nil && !end.Before(until)
		return err
	})
	switch {
	case longer:
		return nil
	case api.HasCode(unread, api.Code_UNAVAILABLE):
		return unread
	}
	return fmt.Errorf("locking needs a bucket with object lock, and the rights s3:PutObjectRetention and s3:GetObjectRetention: %w", err)
}

func (d directory) Lock(context.Context, time.Time, ...string) error { return d.readOnly() }
