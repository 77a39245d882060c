package job

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/jobs/dispatch"
)

const (
	// An owner that the storage fails compares itself with so many other nodes, for so long.
	comparedNodes = 3
	compareWithin = 2 * time.Second
	// heirsTurn is how long a job is left to the node that it was passed to.
	heirsTurn = 5 * time.Second
)

// StorageUser is a Runner whose jobs need their owner to use a backup's storage. One that fails because
// only its owner cannot goes to another node. That counts as the loss of an owner, so no job is passed around for ever.
type StorageUser interface {
	Storage(h *Handle) (*wire.TryStorageRequest, error)
}

// Passer is a StorageUser that is told before its job is passed on.
type Passer interface {
	Passing(ctx context.Context, h *Handle, why error) error
}

// fileError is a failure that only one file of a backup may show.
type fileError interface {
	error
	File() string
}

// slowError is the failure of a step that takes long even on a sound node.
type slowError interface {
	error
	TakesUpTo() time.Duration
}

type passError struct {
	error
	heir uint32
}

// Passes reports whether an error of [Handle.PassOrFail] is to be returned by Run, so that the job goes to another node.
func Passes(err error) bool { return errors.As(err, new(passError)) }

// PassOrFail returns what becomes of a failure of Run. One that is the owner's own names it. Only a runner that
// outlasts its failures has to call it.
func (h *Handle) PassOrFail(ctx context.Context, failure error) error {
	user, usesStorage := h.runner.(StorageUser)
	denied := api.HasCode(failure, api.Code_PERMISSION_DENIED)
	if !usesStorage || ctx.Err() != nil || Passes(failure) || !denied && !api.HasCode(failure, api.Code_UNAVAILABLE) {
		return failure
	}
	need, err := user.Storage(h)
	if err != nil {
		return failure
	}
	if unread, ok := errors.AsType[fileError](failure); ok {
		need.File = unread.File()
	}
	router := h.table.db.Router()
	self := router.Node().Self
	within := compareWithin
	if slow, ok := errors.AsType[slowError](failure); ok {
		within += slow.TakesUpTo()
	}
	heir := betterNode(ctx, router, self, need, within)
	if denied || heir != 0 {
		failure = dispatch.Blame(self, failure)
	}
	if heir == 0 {
		return failure
	}
	if passer, ok := h.runner.(Passer); ok {
		if err := passer.Passing(ctx, h, failure); err != nil {
			return err
		}
	}
	return passError{failure, heir}
}

// betterNode returns one of a few other nodes that succeeds at a URL at which a store's own fails, or zero.
func betterNode(ctx context.Context, nodes dispatch.Nodes, self wire.StoreID, need *wire.TryStorageRequest, within time.Duration) uint32 {
	others := slices.DeleteFunc(slices.Clone(nodes.Stores()), func(store wire.StoreID) bool { return store == self })
	if len(others) == 0 {
		return 0
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	succeeds := func(store wire.StoreID) bool {
		conn, err := nodes.Conn(ctx, store)
		if err == nil {
			_, err = wire.NewBackupWorkerClient(conn).TryStorage(ctx, need)
		}
		return err == nil
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	var better atomic.Uint32
	for _, store := range others[:min(len(others), comparedNodes)] {
		asking.Go(func() {
			if succeeds(store) {
				better.CompareAndSwap(0, wire.NodeOf(store))
			}
		})
	}
	if succeeds(self) {
		cancel()
		return 0
	}
	asking.Wait()
	return better.Load()
}

// pass leaves a job that has been cancelled meanwhile with its owner, since undoing it needs no storage.
func (s *state) pass(heir uint32) {
	if s.record.Job.Error == nil {
		s.resign(heir)
	}
}

// resign leaves a claim that has lapsed and has no token. It still names this node, which comes last: see [lapsesAt].
func (s *state) resign(heir uint32) { s.claim.Token, s.claim.Due, s.claim.Heir = 0, s.now, heir }
