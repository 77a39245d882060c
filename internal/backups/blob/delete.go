package blob

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/minio/minio-go/v7"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/panics"
)

const (
	// DeleteBatch is how many objects one request deletes.
	DeleteBatch = 1000
	// singleRequests is how many objects are dealt with at once where each takes a request.
	singleRequests = 16
)

// Delete goes on one by one with whatever a batch is not said to have deleted. That serves servers that have no
// batches, and gets each refusal with its status.
func (s *s3Store) Delete(ctx context.Context, names ...string) error {
	for batch := range slices.Chunk(names, DeleteBatch) {
		left := map[string]string{} // names by key
		for _, name := range batch {
			if err := CheckName(name); err != nil {
				return err
			}
			left[s.loc.Key(name)] = name
		}
		if len(left) > 1 {
			if err := s.retry(ctx, batch[0], func() error { return s.deleteBatch(ctx, left) }); api.HasCode(err, api.Code_UNAVAILABLE) {
				return err
			}
		}
		group, ctx := panics.WithContext(ctx)
		group.SetLimit(singleRequests)
		for _, name := range left {
			group.Go(func() error { return s.deleteOne(ctx, name) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// deleteBatch takes out of left the keys that the server says are gone.
func (s *s3Store) deleteBatch(ctx context.Context, left map[string]string) error {
	keys := slices.Sorted(maps.Keys(left))
	results, err := s.client.RemoveObjectsWithIter(ctx, s.loc.Bucket, func(yield func(minio.ObjectInfo) bool) {
		for _, key := range keys {
			if !yield(minio.ObjectInfo{Key: key}) {
				return
			}
		}
	}, minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		if result.Err == nil {
			delete(left, result.ObjectName)
		} else if reply, ok := errors.AsType[minio.ErrorResponse](result.Err); !ok || reply.StatusCode != 0 {
			return result.Err // It is the request's, and not one key's.
		}
	}
	return nil
}

func (s *s3Store) deleteOne(ctx context.Context, name string) error {
	err := s.onObject(ctx, name, func(key string) error {
		return s.client.RemoveObject(ctx, s.loc.Bucket, key, minio.RemoveObjectOptions{})
	})
	if api.HasCode(err, api.Code_NOT_FOUND) {
		return nil
	}
	return err
}
