package restore

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	// Anybody may ask a node whether it is ready, so it asks the cluster no more often than this.
	lookEvery = 500 * time.Millisecond
	// lookWithin is well below the second that probes commonly wait.
	lookWithin = 250 * time.Millisecond
)

// wholeRestore is what a node last learnt of a restore of all keys.
type wholeRestore struct {
	mu     sync.Mutex
	looked time.Time
	job    uint64 // zero if there is none
}

// CheckFilled fails while a restore has reserved all keys. If the cluster does not say in time, the last answer stands,
// so that one range's trouble takes no node out of service.
func (s *Service) CheckFilled() error {
	w := &s.whole
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.looked) > lookEvery {
		ctx, cancel := context.WithTimeout(context.Background(), lookWithin)
		defer cancel()
		if id, err := s.fillingAll(ctx); err == nil {
			w.job = id
		}
		w.looked = time.Now()
	}
	if w.job == 0 {
		return nil
	}
	return api.Errorf(api.Code_SPAN_BUSY, "job %d is restoring all keys", w.job)
}

func (s *Service) fillingAll(ctx context.Context) (id uint64, err error) {
	records, err := job.Active(ctx, s.cfg.DB, kind)
	for _, record := range records {
		if !plansAll(record) {
			continue
		}
		// One that was started by mistake among live rows never reserves them, and must not turn their clients away.
		_, err := s.cfg.DB.Find(ctx, keys.User([]byte{0}), 0)
		if api.HasCode(err, api.Code_SPAN_BUSY) {
			return record.Job.GetId(), nil
		}
		return 0, err
	}
	return 0, err
}

func plansAll(record *wire.JobRecord) bool {
	var req api.StartRestoreRequest
	var saved wire.RestoreCheckpoint
	if err := errors.Join(req.UnmarshalVT(record.Spec), saved.UnmarshalVT(record.Checkpoint)); err != nil {
		return false
	}
	return !req.DryRun && len(req.IntoPrefix) == 0 && len(chainpb.Set(saved.Spans).Gaps(keys.Users)) == 0
}
