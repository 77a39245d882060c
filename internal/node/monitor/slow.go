package monitor

import (
	"log/slog"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// A request that takes slowAfter is slow. A node logs one line for all those of a period.
const slowAfter = 500 * time.Millisecond

// slowest keeps the worst of a period's slow requests.
type slowest struct {
	mu    sync.Mutex
	count uint64
	took  time.Duration
	facts []any
}

// note takes the time that a request waited for a worker, and the time that it then spent with its holder.
func (s *slowest) note(k kind, req *wire.Request, resp *wire.Response, queued, held time.Duration, weight uint64) {
	if queued+held < slowAfter {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count += weight
	if queued+held <= s.took {
		return
	}
	key, txn := req.Key, req.Commit.GetTxn()
	if writes := txn.GetWrites(); len(writes) > 0 && !keys.Users.Contains(key) {
		key = writes[0].Key
	}
	behind := min(time.Duration(resp.QueuedUs)*time.Microsecond, held)
	s.took = queued + held
	s.facts = []any{"kind", k.String(), "key", string(keys.Bare(key)), "took", s.took, "queued_at_node", queued, "behind_transactions", behind, "in_range", held - behind}
	if author := txn.GetAuthor(); len(author) > 0 {
		s.facts = append(s.facts, "author", string(author))
	}
	if resp.Error != nil {
		s.facts = append(s.facts, "error", resp.Error.Message)
	}
}

func (s *slowest) endPeriod(logger *slog.Logger) {
	s.mu.Lock()
	count, facts := s.count, s.facts
	s.count, s.took, s.facts = 0, 0, nil
	s.mu.Unlock()
	if count > 0 && logger != nil {
		logger.Info("slow requests, and the slowest", append([]any{"count", count}, facts...)...)
	}
}
