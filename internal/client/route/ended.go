package route

import (
	"context"
	"errors"

	"github.com/tallowmere/waybill/api"
)

var errCancelled = api.Errorf(api.Code_UNAVAILABLE, "the call was cancelled")

// endedError is a failure in which errors.Is also finds the end of the call's context.
type endedError struct{ failure, end error }

func (e endedError) Error() string   { return e.failure.Error() }
func (e endedError) Unwrap() []error { return []error{e.failure, e.end} }

// Ended returns the error of a call, which may have been cut short by its context. A cancelled one says nothing against the cluster.
func Ended(ctx context.Context, err error) error {
	if err == nil || ctx.Err() == nil {
		return err
	}
	return ended(ctx.Err(), err)
}

func ended(end, err error) error {
	failure, ok := errors.AsType[*api.Error](err)
	if !ok || errors.Is(err, end) {
		return err
	}
	switch failure.Code {
	case api.Code_UNAVAILABLE:
		if errors.Is(end, context.Canceled) {
			err = errCancelled
		}
	case api.Code_OVERLOADED, api.Code_OUTCOME_UNKNOWN:
	default:
		return err
	}
	return endedError{err, end}
}
