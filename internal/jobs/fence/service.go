package fence

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/backup"
)

const (
	// Lookers is how many nodes look at the storage, whatever the cluster's size. One that dies thus delays nothing.
	Lookers = 3
	// lookEvery spaces the looks at a URL that has a standby, and idleEvery those at any other. A standby waits for longer.
	lookEvery, idleEvery = time.Second, 3 * time.Second
	// After a new word, they come at busyEvery for busyFor.
	busyEvery, busyFor = 50 * time.Millisecond, 5 * time.Second
	// callWithin bounds each call to the storage or the cluster's own tables.
	callWithin = 3 * time.Second
	// youngRun is for how long after a start of the whole cluster a node cannot count on the others having looked.
	youngRun = 10 * time.Second
)

// Config is what a Service needs.
type Config struct {
	// Cluster is the cluster's ID as users see it.
	Cluster string
	DB      *kv.DB
	Gate    *Gate
	Blobs   blob.Opener
	Logger  *slog.Logger
	// Looks reports whether this node is among the first [Lookers] that are live.
	Looks func() bool
	Run   func() run.Run
	// Has reports whether all members understand a feature.
	Has         func(context.Context, protocol.Feature) (bool, error)
	EditPolicy  func(context.Context, func(*wire.Policy) error) error
	StartBackup func(context.Context, *api.StartBackupRequest) (*api.Job, error)
	// Note records an event.
	Note func(message string)
}

// Service is one node's api.PrimaryServer.
type Service struct {
	api.UnimplementedPrimaryServer
	Config
}

// Watch looks at the cluster's backup URLs until ctx ends.
func (s *Service) Watch(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { s.openInOldRun(ctx) })
	lookouts := map[string]*lookout{}
	for first := true; ctx.Err() == nil; {
		wait := lookEvery
		if first || s.onDuty() {
			held, err := s.held(ctx)
			if err == nil {
				s.post(ctx, &running, lookouts, held)
				first = false
			} else if first {
				wait = busyEvery
			}
		}
		pace.Sleep(ctx, wait)
	}
}

// openInOldRun spares a node that joins a running cluster the wait for its tables and its storage. The policy has come with the run.
func (s *Service) openInOldRun(ctx context.Context) {
	for !s.Gate.looked.Load() && pace.Sleep(ctx, busyEvery) {
		if r := s.Run(); r.ID != 0 {
			if s.DB.Router().Time() > hlc.Add(r.Began, youngRun) {
				s.Gate.looked.Store(true)
			}
			return
		}
	}
}

func (s *Service) onDuty() bool { return s.Gate.seen.Load() != nil || s.Looks() }

// held returns the URLs that the cluster backs up to, each with the key of its chain.
func (s *Service) held(ctx context.Context) (map[string][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	chains, err := backup.Protections(ctx, s.DB)
	held := map[string][]byte{}
	if stop := s.Gate.Stop(); stop != nil {
		held[stop.Url] = stop.Word.Key
	}
	for _, p := range chains {
		if p.Url != "" { // No standby follows a link of the first release, which recorded none.
			held[p.Url] = p.Key
		}
	}
	return held, err
}

// post gives each URL a lookout, so that one whose storage hangs delays no other. The first call opens the gate, once all have looked.
func (s *Service) post(ctx context.Context, running *sync.WaitGroup, lookouts map[string]*lookout, held map[string][]byte) {
	for url, l := range lookouts {
		if _, kept := held[url]; !kept {
			l.end()
			delete(lookouts, url)
		}
	}
	var looking sync.WaitGroup
	atStart := !s.Gate.looked.Load()
	for url, key := range held {
		l, posted := lookouts[url]
		if posted {
			l.key.Store(&key)
			continue
		}
		l = &lookout{Service: s, url: url}
		l.key.Store(&key)
		lookouts[url] = l
		ctx, end := context.WithCancel(ctx)
		l.end = end
		looking.Add(1)
		running.Go(func() {
			if atStart {
				l.lookAtStart(ctx)
			}
			looking.Done()
			l.run(ctx)
		})
	}
	looking.Wait()
	if ctx.Err() == nil {
		s.Gate.looked.Store(true)
	}
}
