package dispatch

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// worthLogging is the time from which a Run's tail can matter to anybody.
const worthLogging = time.Second

type logKey struct{}

// WithLog has each long Run under ctx log when its nodes finished, and how the last one's share compares.
func WithLog(ctx context.Context, log *slog.Logger) context.Context {
	return context.WithValue(ctx, logKey{}, log)
}

// shares has the tasks that each store has finished in one Run.
type shares struct {
	began time.Time

	mu sync.Mutex
	of map[wire.StoreID]*share
}

type share struct {
	store wire.StoreID
	tasks int
	// busy is the sum of its tasks' times, and ended counts from the Run's start.
	busy, ended time.Duration
}

func newShares() *shares { return &shares{began: time.Now(), of: map[wire.StoreID]*share{}} }

func (s *shares) add(store wire.StoreID, began time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.of[store] == nil {
		s.of[store] = &share{store: store}
	}
	own := s.of[store]
	own.tasks, own.busy, own.ended = own.tasks+1, own.busy+time.Since(began), time.Since(s.began)
}

// log is called once all tasks have ended.
func (s *shares) log(ctx context.Context) {
	log, ok := ctx.Value(logKey{}).(*slog.Logger)
	all := slices.SortedFunc(maps.Values(s.of), func(a, b *share) int { return int(a.ended - b.ended) })
	if !ok || len(all) < 2 || all[len(all)-1].ended < worthLogging {
		return
	}
	var tasks int
	var busy time.Duration
	for _, own := range all {
		tasks, busy = tasks+own.tasks, busy+own.busy
	}
	short := func(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
	by := func(percent int) time.Duration { return short(all[(len(all)*percent+99)/100-1].ended) }
	last := all[len(all)-1]
	log.Info("nodes finished their tasks", "nodes", len(all), "half", by(50), "nine_tenths", by(90), "last", by(100),
		"tasks", tasks, "mean_task", short(busy/time.Duration(tasks)),
		"last_node", wire.NodeOf(last.store), "its_tasks", last.tasks, "its_mean_task", short(last.busy/time.Duration(last.tasks)))
}
