package driver

import (
	"context"
	"errors"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/retry"
)

var afterOverload = retry.Policy{First: 100 * time.Millisecond, Max: 2 * time.Second}

// Patiently repeats a call for as long as it is refused as overloaded, which means that nothing was applied. It is for
// all that a run does beside its timed requests: many clients load or check at once, and one refusal must not end them all.
func Patiently(ctx context.Context, call func() error) error {
	return afterOverload.Do(ctx, func(err error) bool { return errors.Is(err, waybill.ErrOverloaded) }, call)
}

// PatientlyGet is [Patiently] for a call with a result.
func PatientlyGet[T any](ctx context.Context, call func(context.Context) (T, error)) (result T, err error) {
	err = Patiently(ctx, func() (err error) {
		result, err = call(ctx)
		return err
	})
	return result, err
}
