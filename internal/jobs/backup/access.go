package backup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/jobs/dispatch"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	// An owner that the storage fails compares itself with so many other nodes, for so long.
	comparedNodes = 3
	compareWithin = 2 * time.Second
)

// TryStorage implements wire.BackupWorkerServer.
func (s *Service) TryStorage(ctx context.Context, req *wire.TryStorageRequest) (*wire.TryStorageResponse, error) {
	store, err := s.cfg.Blobs(ctx, req.Url)
	if err == nil {
		err = archive.Try(ctx, store, req.Write)
	}
	if err != nil {
		s.cfg.Logger.Warn("this node cannot use a backup's storage", "error", err)
	}
	return &wire.TryStorageResponse{}, err
}

// logRefusal puts a refusal of this node's credentials in its own log, since the job's owner may be another.
func (c Config) logRefusal(err error) {
	if api.HasCode(err, api.Code_PERMISSION_DENIED) {
		c.Logger.Warn("this node cannot use a backup's storage", "error", err)
	}
}

// PassOrFail returns what becomes of a job at a URL whose owner has met a failure. That is a [job.ErrPass] if the owner
// cannot use the storage and another node can. A failure that is the owner's own names it.
func PassOrFail(ctx context.Context, router *route.Router, need *wire.TryStorageRequest, failure error) error {
	denied := api.HasCode(failure, api.Code_PERMISSION_DENIED)
	if ctx.Err() != nil || !denied && !api.HasCode(failure, api.Code_UNAVAILABLE) {
		return failure
	}
	self := router.Node().Self
	if isOnlyCutOff(ctx, router, self, need) {
		return fmt.Errorf("%w: %w", dispatch.Blame(self, failure), job.ErrPass)
	}
	if denied {
		return dispatch.Blame(self, failure)
	}
	return failure
}

// isOnlyCutOff reports whether a store's node fails at a URL at which one of a few others succeeds.
func isOnlyCutOff(ctx context.Context, nodes dispatch.Nodes, self wire.StoreID, need *wire.TryStorageRequest) bool {
	others := slices.DeleteFunc(slices.Clone(nodes.Stores()), func(store wire.StoreID) bool { return store == self })
	if len(others) == 0 {
		return false
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	ctx, cancel := context.WithTimeout(ctx, compareWithin)
	defer cancel()
	succeeds := func(store wire.StoreID) bool {
		conn, err := nodes.Conn(ctx, store)
		if err == nil {
			_, err = wire.NewBackupWorkerClient(conn).TryStorage(ctx, need)
		}
		return err == nil
	}
	var asking sync.WaitGroup
	var another atomic.Bool
	for _, store := range others[:min(len(others), comparedNodes)] {
		asking.Go(func() {
			if succeeds(store) {
				another.Store(true)
			}
		})
	}
	own := succeeds(self)
	if own {
		cancel()
	}
	asking.Wait()
	return !own && another.Load()
}

// doWithout notes why others do a node's work.
func (r *run) doWithout(store wire.StoreID, why error) {
	if r.saved.Without == nil {
		r.saved.Without = map[uint32]string{}
	}
	r.saved.Without[wire.NodeOf(store)] = strings.ToValidUTF8(why.Error(), "?")
}

func (r *run) without() []string { return slices.Sorted(maps.Values(r.saved.Without)) }
