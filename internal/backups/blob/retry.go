package blob

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/retry"
)

const (
	// patience is how long a call that is not a job's starts new attempts, enough to ride out a server's restart.
	patience   = 5 * time.Second
	firstPause = 20 * time.Millisecond
	lastPause  = time.Second
	// All calls to one server may retry so often at once, and then so often a second.
	retryBurst, retriesPerSecond = 256, 64
)

// retry stands in for the library's retries, which do not cover a reply that breaks off.
func (s *s3Store) retry(ctx context.Context, name string, attempt func() error) error {
	began := time.Now()
	p := retry.Policy{First: firstPause, Max: lastPause, Patience: max(patience, retry.PatienceOf(ctx)), Budget: s.budget}
	var transient, hung bool
	// A server that has never answered is more likely a mistake in the URL than an outage.
	again := func(err error) bool {
		if transient {
			retry.WatcherOf(ctx).Failed(err)
		}
		// A request that hung has outlasted the patience of a call that is no job's. A job's task then goes to another node.
		return transient && (s.answered.Load() || time.Since(began) < patience) && (!hung || retry.PatienceOf(ctx) > 0)
	}
	return p.Do(ctx, again, func() error {
		err := withCredentials(ctx, attempt)
		var timeout net.Error
		hung = errors.As(err, &timeout) && timeout.Timeout()
		reply, replied := errors.AsType[minio.ErrorResponse](err)
		if err == nil || replied {
			s.answered.Store(true)
		}
		if err == nil && transient {
			retry.WatcherOf(ctx).Recovered()
		}
		if err == nil || errors.Is(err, ErrLocal) {
			transient = false
			return err
		}
		failure := s.classify(name, err)
		transient = failure.Code == api.Code_UNAVAILABLE
		if fetch := s.chain.latest.Load(); fetch != nil && blamesCredentials(reply) {
			// Others may be had by now, unless these are fresh.
			s.credentials.Expire()
			if transient = transient || fetch.failure != nil && time.Since(began) < patience || fetch.at.Before(began); fetch.failure != nil {
				failure.Message += ", which could not be fetched: " + fetch.failure.Error()
			}
		}
		if errors.Is(err, errProcessHung) {
			return slowError{failure}
		}
		return failure
	})
}

func blamesCredentials(reply minio.ErrorResponse) bool {
	return reply.StatusCode == http.StatusUnauthorized || reply.StatusCode == http.StatusForbidden && reply.Code != archivedCode || slices.Contains(expiredCodes, reply.Code)
}

var expiredCodes = []string{"ExpiredToken", "ExpiredTokenException", "TokenRefreshRequired"}

// passingCodes come with a status that otherwise blames the request.
var passingCodes = append([]string{
	"RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentChecksumMismatch",
	"Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled", "SlowDown",
}, expiredCodes...)

// isFinal reports whether asking again would get the same refusal.
func (s *s3Store) isFinal(reply minio.ErrorResponse) bool {
	switch reply.StatusCode {
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests:
		return false
	case http.StatusNotImplemented:
		return true
	}
	// The library has taken note of the bucket's region, and counts on a retry.
	if s.region == "" && reply.Region != "" && (reply.Code == minio.AuthorizationHeaderMalformed || reply.Code == minio.InvalidRegion) {
		return false
	}
	return reply.StatusCode >= 300 && reply.StatusCode < 500 && !slices.Contains(passingCodes, reply.Code)
}
