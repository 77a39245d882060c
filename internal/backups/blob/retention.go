package blob

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/panics"
)

// Retention is what keeps an object's bytes on its server. With the zero value, nothing does.
type Retention struct {
	// Versioned says that [Store.Delete] only hides the object. Its bytes stay until the bucket's own rules remove them.
	Versioned bool
	// LockedUntil is when its lock ends, or [Forever] under a legal hold. It is zero once the lock has ended by the server's own clock.
	LockedUntil time.Time
}

// Locked reports whether the object must be kept. A server lets [Store.Delete] hide it all the same.
func (r Retention) Locked() bool { return !r.LockedUntil.IsZero() }

// Forever is the end of a lock that has none.
var Forever = time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)

// absentCodes are how servers say that they, a bucket or an object have no versions or no lock.
var absentCodes = []string{
	"NotImplemented", "MethodNotAllowed", "InvalidRequest", "InvalidBucketState",
	"ObjectLockConfigurationNotFoundError", "NoSuchObjectLockConfiguration", minio.NoSuchKey,
}

// Retentions asks the bucket first, and each object only what that leaves open. So credentials that may not read
// the bucket's settings do in one without versions, and nothing is taken for unlocked because its lock may not be read.
func (s *s3Store) Retentions(ctx context.Context, names ...string) ([]Retention, error) {
	found := make([]Retention, len(names))
	if len(names) == 0 {
		return nil, nil
	}
	versioned, known, err := s.bucketHas(ctx, func() (bool, error) {
		setting, err := s.client.GetBucketVersioning(ctx, s.loc.Bucket)
		return setting.Status != "", err
	})
	if err != nil || !versioned {
		return found, err
	}
	lockable, _, err := s.bucketHas(ctx, func() (bool, error) {
		setting, _, _, _, err := s.client.GetObjectLockConfig(ctx, s.loc.Bucket)
		return setting != "", err
	})
	if err != nil {
		return nil, err
	}
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(singleRequests)
	for i, name := range names {
		group.Go(func() (err error) {
			r := &found[i]
			if r.Versioned = known; !known {
				r.Versioned, err = s.hasVersion(ctx, name)
			}
			if err == nil && r.Versioned && lockable {
				r.LockedUntil, err = s.lockedUntil(ctx, name)
			}
			return err
		})
	}
	return found, group.Wait()
}

// bucketHas reads one of the bucket's settings. One that may not be read may be on.
func (s *s3Store) bucketHas(ctx context.Context, ask func() (bool, error)) (mayHave, known bool, err error) {
	err = s.retry(ctx, "", func() (err error) {
		mayHave, err = ask()
		return unlessAbsent(err)
	})
	if api.HasCode(err, api.Code_PERMISSION_DENIED) || api.HasCode(err, api.Code_REFUSED) {
		return true, false, nil
	}
	return mayHave, true, err
}

func unlessAbsent(err error) error {
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	if reply.StatusCode == http.StatusNotImplemented || slices.Contains(absentCodes, reply.Code) {
		return nil
	}
	return err
}

// hasVersion reads a byte. The answer to HEAD has no body that would show it to be the server's.
func (s *s3Store) hasVersion(ctx context.Context, name string) (versioned bool, err error) {
	read := func(options minio.GetObjectOptions) error {
		return s.onObject(ctx, name, func(key string) error {
			body, info, _, err := s.client.GetObject(ctx, s.loc.Bucket, key, options)
			if versioned = info.VersionID != ""; err != nil {
				return err
			}
			return body.Close()
		})
	}
	options, _ := rangeOptions(0, 1) // It is valid.
	if err = read(options); api.HasCode(err, api.Code_DAMAGED) {
		err = read(minio.GetObjectOptions{}) // It has no bytes.
	}
	if api.HasCode(err, api.Code_NOT_FOUND) {
		return false, nil
	}
	return versioned, err
}

func (s *s3Store) lockedUntil(ctx context.Context, name string) (until time.Time, err error) {
	err = s.onObject(ctx, name, func(key string) error {
		now := time.Now()
		_, end, err := s.client.GetObjectRetention(withServerTime(ctx, &now), s.loc.Bucket, key, "")
		if err = unlessAbsent(err); err != nil {
			return err
		} else if end != nil && end.After(now) {
			until = *end
		}
		hold, err := s.client.GetObjectLegalHold(ctx, s.loc.Bucket, key, minio.GetObjectLegalHoldOptions{})
		if hold != nil && *hold == minio.LegalHoldEnabled {
			until = Forever
		}
		return unlessAbsent(err)
	})
	if api.HasCode(err, api.Code_PERMISSION_DENIED) {
		err = fmt.Errorf("nothing goes from a bucket with versions unless it is known not to be locked, which takes the rights "+
			"s3:GetBucketObjectLockConfiguration and, if it has locks, s3:GetObjectRetention and s3:GetObjectLegalHold: %w", err)
	}
	return until, err
}
