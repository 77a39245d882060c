package store

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// horizon is the time before which this store may have forgotten transactions' outcomes, and so refuses
// their retries (X4). It is the store's own, not replicated: a snapshot brings its sender's with it.
type horizon struct {
	at atomic.Uint64
	mu sync.Mutex
	// stored is what the engine has been given, which is less after a failure.
	stored hlc.Timestamp
}

var horizonName = []byte("horizon")

func (h *horizon) load(engine *mvcc.Engine) error {
	stored, err := engine.Local(horizonName)
	if len(stored) == 8 {
		h.stored = binary.BigEndian.Uint64(stored)
		h.at.Store(h.stored)
	}
	return err
}

func (h *horizon) raise(engine *mvcc.Engine, to hlc.Timestamp) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if to = max(to, h.at.Load()); to <= h.stored {
		return nil
	}
	h.at.Store(to)
	err := engine.DropRecords(command.FirstDatedKind, command.DatedKind(to), mvcc.Local{Name: horizonName, Value: binary.BigEndian.AppendUint64(nil, to)})
	if err == nil {
		h.stored = to
	}
	return err
}

// expirySteps is how many times in OutcomeTime the horizon moves.
const expirySteps = 6

// expireOutcomes keeps the horizon OutcomeTime behind a time that no wrong clock has moved (T4).
func (s *Store) expireOutcomes() {
	for pace.Sleep(s.ctx, s.cfg.OutcomeTime/expirySteps) {
		to := hlc.Add(s.cfg.Clock.Steady(s.cfg.OutcomeTime), -s.cfg.OutcomeTime)
		if to == 0 {
			continue
		}
		if err := s.horizon.raise(s.cfg.Engine, to); err != nil {
			s.fatal(err)
			return
		}
		s.expireRecords(to)
	}
}

func (s *Store) expireRecords(horizon hlc.Timestamp) {
	for _, r := range s.index.all() {
		h := r.Holder()
		if h == nil || s.ctx.Err() != nil {
			continue
		}
		if err := h.Expire(s.ctx, s.cfg.Cluster.Do, horizon); err != nil {
			s.cfg.Logger.Debug("old outcomes stay for now", "range", r.ID().Range, "error", err)
		}
		time.Sleep(time.Millisecond)
	}
}
