package fence

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/retry"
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
	// youngRun is for how long after a start of the whole cluster a node cannot count on the others knowing where to look.
	youngRun = 10 * time.Second
	// stillTime is a pause too short for a standby to take over in.
	stillTime = 3 * time.Second
)

// Config is what a Service needs.
type Config struct {
	// Cluster is the cluster's ID as users see it.
	Cluster string
	DB      *kv.DB
	Gate    *Gate
	Blobs   blob.Opener
	Logger  *slog.Logger
	// Rank returns how many live nodes have a lower number than this one, and how many are live in all.
	Rank func() (before, live int)
	Run  func() run.Run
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
	running.Go(func() { s.lookAfterPauses(ctx) })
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

// openInOldRun spares a node that joins a running cluster the wait for its tables. It still looks, since the peers that have kept
// the run alive may have stood still during a takeover.
func (s *Service) openInOldRun(ctx context.Context) {
	for !s.Gate.looked.Load() && pace.Sleep(ctx, busyEvery) {
		r := s.Run()
		if r.ID == 0 {
			continue
		}
		if s.DB.Router().Time() > hlc.Add(r.Began, youngRun) {
			if news := s.Gate.members.Fences(); news.GetUrlsRead() != 0 {
				s.lookAt(ctx, news.Urls)
			} else {
				s.lookAtAll(ctx)
			}
			if ctx.Err() == nil {
				s.Gate.looked.Store(true)
			}
		}
		return
	}
}

// lookAfterPauses has a node that has stood still look as it does at a start, since all lookers may have stood still with it.
func (s *Service) lookAfterPauses(ctx context.Context) {
	defer s.Gate.awakeUntil.Store(math.MaxInt64)
	for ; ctx.Err() == nil; pace.Sleep(ctx, lookEvery/2) {
		now := s.Gate.clock.Now() // A pause after this reading counts in the next round.
		if int64(now) >= s.Gate.awakeUntil.Load() {
			s.lookAtAll(ctx)
			now = min(s.Gate.clock.Now(), now+callWithin)
		}
		s.Gate.awakeUntil.Store(int64(now + stillTime))
	}
}

// lookAtAll goes by gossip too, since the tables may not serve.
func (s *Service) lookAtAll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	var looking sync.WaitGroup
	defer looking.Wait()
	heard := s.Gate.members.Fences().GetUrls()
	looking.Go(func() { s.lookAt(ctx, heard) })
	for range (retry.Policy{First: busyEvery, Max: lookEvery}).Attempts(ctx) {
		if held, err := s.held(ctx); err == nil {
			maps.DeleteFunc(held, func(url string, key []byte) bool { return len(key) > 0 && bytes.Equal(key, heard[url]) })
			s.lookAt(ctx, held)
			return
		}
	}
}

func (s *Service) lookAt(ctx context.Context, urls map[string][]byte) {
	var looking sync.WaitGroup
	for url, key := range urls {
		looking.Go(func() { s.newLookout(url, key).lookAtStart(ctx) })
	}
	looking.Wait()
}

func (s *Service) newLookout(url string, key []byte) *lookout {
	l := &lookout{Service: s, url: url}
	l.key.Store(&key)
	return l
}

// onDuty reports whether this node looks now. The last of the [Lookers] is each of the other nodes in turn, since the
// first few may be just those that cannot reach the storage.
func (s *Service) onDuty() bool {
	const fixed = Lookers - 1
	before, live := s.Rank()
	return s.Gate.unrecorded(s.Gate.policy()) != nil || before < fixed ||
		s.DB.Router().Time()/hlc.Timestamp(lookEvery)%hlc.Timestamp(live-fixed) == hlc.Timestamp(before-fixed)
}

// held returns the URLs that the cluster backs up to, each with the key of its chain. It tells the other nodes of a change.
func (s *Service) held(ctx context.Context) (map[string][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	known, began := s.Gate.members.Fences(), s.DB.Router().Time()
	chains, err := backup.Protections(ctx, s.DB)
	held := map[string][]byte{}
	if stop := s.Gate.Stop(); stop != nil && !ForRejoin(stop) {
		held[stop.Url] = stop.Word.Key
	}
	for _, p := range chains {
		if p.Url != "" { // No standby follows a link of the first release, which recorded none.
			held[p.Url] = p.Key
		}
	}
	if err == nil && (known.GetUrlsRead() == 0 || !maps.EqualFunc(held, known.Urls, bytes.Equal)) {
		s.Gate.members.TellOfFences(&wire.FenceNews{Urls: maps.Clone(held), UrlsRead: max(began, known.GetUrlsRead()+1)})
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
		l = s.newLookout(url, key)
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
