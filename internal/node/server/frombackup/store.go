// Package frombackup stands in for a node's replicas with a backup. It is one range of all keys, which takes no writes.
//
// So the node's request streams and its gateway serve a backup as they do a store, with the same checks of callers and requests.
// Its present is the backup's latest time. Every answer comes from a plan such as a restore makes, through the same merge.
package frombackup

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/client/route"
)

// ID is that of the one store.
const ID wire.StoreID = 1

// So many reads run at once. Each holds a block of every link.
const getsAtOnce, historiesAtOnce = 32, 4

// The answers to what a backup cannot give.
var (
	ErrReadOnly = api.Errorf(api.Code_READ_ONLY, "this server reads a backup, and takes no writes and no locks")
	ErrNoFeed   = api.Errorf(api.Code_REFUSED, "this server reads a backup, and gives no feed and no cursor: use 'waybill backup changes'")
	ErrNoIndex  = api.Errorf(api.Code_REFUSED, "this server reads a backup, which holds no index entries: scan the index's prefix, or restore the backup")
	ErrNoOrders = api.Errorf(api.Code_REFUSED, "this server reads a backup, and answers only gets, scans, counts and histories: ask a cluster")
)

var (
	errMovedOn   = api.Errorf(api.Code_CONFLICT, "the backup has got a new link since the transaction began; serve it with --as-of to hold its present still")
	errRestarted = api.Errorf(api.Code_CONFLICT, "the read began at another server, or before this one started, and its backup may have had other rows: start it again")
)

// Store implements kvservice.Store and kv.Indexes.
type Store struct {
	// Run lasts as long as the store.
	Run run.Run

	backup *Backup
	cache  *archive.Cache
	route  *wire.Route
	tasks  *route.Tasks

	gets, histories *semaphore.Weighted
}

// Start returns a store that follows the backup until it is closed.
func Start(backup *Backup) *Store {
	whole := &wire.Descriptor{Id: keys.FirstFreeRangeID, Start: keys.All.Start, End: keys.All.End, Generation: 1, Replicas: []*wire.Replica{{Store: ID, Serial: 1}}}
	s := &Store{
		Run: backup.newRun(), backup: backup, cache: archive.NewCache(backup.Store), route: &wire.Route{Range: whole, Holder: ID, Term: 1}, tasks: route.NewTasks(),
		gets: semaphore.NewWeighted(getsAtOnce), histories: semaphore.NewWeighted(historiesAtOnce),
	}
	s.tasks.Go(backup.follow)
	s.tasks.Go(s.keepWarm)
	return s
}

// Close ends the reads under way.
func (s *Store) Close() { s.tasks.Close() }

// keepWarm has the upper indexes of the present in memory before anybody asks.
func (s *Store) keepWarm(ctx context.Context) {
	for warmed := hlc.Timestamp(0); ; {
		v := s.backup.current()
		if plan, err := v.plan(0, nil); err == nil && plan.AsOf != warmed {
			warmed = plan.AsOf
			_ = s.cache.Warm(ctx, plan) // A read that needs the same index reports the failure.
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return
		}
	}
}

// Submit waits for nothing.
func (s *Store) Submit(req *wire.Request, done func(*wire.Response)) {
	serve := func(ctx context.Context) {
		if req.TimeoutMs != 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, time.Duration(req.TimeoutMs)*time.Millisecond)
			defer cancel()
		}
		var resp *wire.Response
		err := panics.Logged(s.backup.Logger, func() (err error) {
			resp, err = s.serve(ctx, req)
			return err
		})
		switch {
		case err != nil && ctx.Err() != nil:
			resp = wire.Failure(api.Errorf(api.Code_UNAVAILABLE, "the backup could not be read in time: %v", err))
		case err != nil:
			resp = wire.Failure(err)
		}
		done(resp)
	}
	if started := s.tasks.Go(serve); !started {
		done(wire.Failure(api.Errorf(api.Code_UNAVAILABLE, "the server is stopping")))
	}
}

func (s *Store) serve(ctx context.Context, req *wire.Request) (*wire.Response, error) {
	if stamp := run.ID(req.Stamp()); stamp != 0 && stamp != s.Run.ID {
		return nil, errRestarted
	}
	switch {
	case req.Commit != nil:
		return s.commit(req.Commit)
	case req.Get.GetLockOwner() != 0 || req.Get.GetRenews() != 0 || req.Scan.GetLockOwner() != 0:
		return nil, ErrReadOnly
	case req.Export != nil:
		return nil, ErrNoFeed
	case req.Unlock != nil:
		return &wire.Response{}, nil
	case req.Describe != nil:
		return &wire.Response{Routes: s.Routes()}, nil
	case req.Observe != nil:
		// As in a standby, the present is no time of any clock.
		now, err := s.backup.current().present()
		return &wire.Response{Timestamp: now, Standby: true}, err
	case req.Refresh != nil && req.Refresh.From != req.Refresh.To:
		return nil, errMovedOn
	case !keys.IsUser(req.Key):
		return nil, ErrNoOrders
	case req.Refresh != nil:
		return s.backup.read(ctx, req.Refresh.To, func(v *view) (*wire.Response, error) { return covers(v, req) })
	case req.Get != nil:
		return s.backup.read(ctx, req.Get.Timestamp, func(v *view) (*wire.Response, error) { return s.get(ctx, v, req) })
	case req.Scan != nil:
		return s.backup.read(ctx, req.Scan.Timestamp, func(v *view) (*wire.Response, error) { return s.scan(ctx, v, req) })
	case req.History != nil:
		return s.backup.read(ctx, req.History.Timestamp, func(v *view) (*wire.Response, error) { return s.history(ctx, v, req) })
	}
	return nil, ErrNoOrders
}

// commit takes only a transaction that asks whether its reads still hold, as a client over HTTP does at the end of one that has only read.
func (s *Store) commit(c *wire.Commit) (*wire.Response, error) {
	if txn := c.Txn; len(txn.Writes)+len(txn.Conditions)+len(txn.Gets) > 0 || txn.ReadTimestamp == 0 {
		return nil, ErrReadOnly
	}
	now, err := s.backup.Present()
	if err == nil && now != c.Txn.ReadTimestamp {
		err = errMovedOn
	}
	return &wire.Response{Timestamp: now}, err
}

// SubmitBrief is Submit.
func (s *Store) SubmitBrief(req *wire.Request, done func(*wire.Response)) { s.Submit(req, done) }

// TryBrief is Submit too.
func (s *Store) TryBrief(req *wire.Request, done func(*wire.Response)) (rest func()) {
	s.Submit(req, done)
	return nil
}

// Lookup returns the one route.
func (s *Store) Lookup([]byte, bool) *wire.Route { return s.route }

// Routes returns the one route.
func (s *Store) Routes() []*wire.Route { return []*wire.Route{s.route} }

// Changed is never signalled.
func (*Store) Changed() <-chan struct{} { return nil }

// TakeChanged returns nothing.
func (*Store) TakeChanged() []*wire.Descriptor { return nil }

// MovesSince returns nothing.
func (*Store) MovesSince(seq uint64) ([]*wire.Move, uint64) { return nil, seq }

// AskPeer has none to ask.
func (*Store) AskPeer(wire.StoreID, *wire.Request, func(*wire.Response)) (sent bool) { return false }

// Peek leaves all gets to Submit.
func (*Store) Peek([][]byte, func(int, rows.Entry, hlc.Timestamp)) {}

// Prefetch does nothing.
func (*Store) Prefetch([][]byte) {}

// DiskWaits returns zero, since no worker waits for the storage.
func (*Store) DiskWaits() int { return 0 }

// Whole refuses every lookup.
func (*Store) Whole(context.Context, string) (*wire.IndexRecord, error) { return nil, ErrNoIndex }

// Known knows no index.
func (*Store) Known(string) *wire.IndexRecord { return nil }

// AllHave is true, since there is no other node.
func (*Store) AllHave(protocol.Feature) bool { return true }

// Stale is never called.
func (*Store) Stale(*wire.Index, [][]byte) {}
