package relay

import (
	"context"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// Status says how far a relay has come.
type Status struct {
	// Versions counts those that this run has delivered.
	Versions uint64
	// Resolved is the time up to which the receiver has every version, or zero while that is not known. Lag is how long ago that
	// was by this machine's clock or, without such a time, how long the sink has run.
	Resolved waybill.Timestamp
	Lag      time.Duration
	// Scanning says that the initial scan is under way.
	Scanning bool
	// Problem is the last failure since the last delivery, or is [waybill.ErrReadOnly] while the cluster is fenced. The sink keeps trying.
	Problem error
}

func (r *Relay) report(ctx context.Context, watch func(Status), every time.Duration) {
	for pace.Sleep(ctx, every) {
		r.mu.Lock()
		status, db := r.status, r.db
		r.mu.Unlock()
		if status.Lag = time.Since(r.began); status.Resolved != 0 {
			status.Lag = max(time.Since(status.Resolved.Time()), 0)
		}
		// A fenced cluster goes on resolving times, so the lag would not show that the writes go elsewhere.
		if status.Problem == nil && db != nil && db.FencedAt() != 0 {
			status.Problem = api.Errorf(api.Code_READ_ONLY, "the cluster is fenced: its standby took over as of %s, and the sink gets none of the later writes",
				db.FencedAt().Time().UTC().Format(time.RFC3339))
		}
		watch(status)
	}
}

func (r *Relay) failed(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.status.Problem = err
}

func (r *Relay) reached(at Position, versions int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.status = Status{Versions: r.status.Versions + uint64(versions), Resolved: at.Resolved, Scanning: at.Scan != nil}
}

// resumeAt is reached, but leaves the problem standing until there has been a delivery.
func (r *Relay) resumeAt(at Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.status.Resolved, r.status.Scanning = at.Resolved, at.Scan != nil
}
