package retry

import (
	"context"
	"time"
)

// leastPatience is what work gets that has only just begun.
const leastPatience = time.Minute

type beganKey struct{}

// LongWork marks a context as that of work which nobody should have to start again for a passing outage, such as a
// job. It changes nothing in one that is marked already.
func LongWork(ctx context.Context) context.Context {
	if IsLongWork(ctx) {
		return ctx
	}
	return context.WithValue(ctx, beganKey{}, time.Now())
}

// IsLongWork reports whether a context comes from LongWork.
func IsLongWork(ctx context.Context) bool { return ctx.Value(beganKey{}) != nil }

// PatienceOf returns how long an outage that begins now is worth waiting out: a minute, plus a quarter of the time that
// the work has taken. It is zero unless the context comes from LongWork.
func PatienceOf(ctx context.Context) time.Duration {
	began, marked := ctx.Value(beganKey{}).(time.Time)
	if !marked {
		return 0
	}
	return leastPatience + time.Since(began)/4
}
