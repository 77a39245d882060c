package server

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/storage/datadir"
)

var lookAtAsides = retry.Policy{First: 250 * time.Millisecond, Max: 10 * time.Second}

// asides watches the stores that a node has set aside. They are in the way once they take more of the disk than is left, since
// the new store may grow as large. Only one that is spare is then deleted (R13), and the status names the others.
type asides struct {
	inc      *incarnation
	dir      *datadir.Dir
	inTheWay atomic.Pointer[[]string]
	// toKeep has those that are not spare, whether or not they are in the way.
	toKeep atomic.Pointer[[]string]
}

func (a *asides) watch(ctx context.Context) {
	defer a.inTheWay.Store(nil)
	if err := a.dir.FinishDeleting(); err != nil {
		a.inc.log.Warn("cannot delete the rest of an earlier store", "error", err)
	}
	for all, looks := a.dir.Asides(), 1; len(all) > 0; looks++ {
		all = slices.DeleteFunc(all, func(aside datadir.Aside) bool { return !a.dir.Exists(aside.Path) })
		var paths []string
		var bytes uint64
		for _, aside := range all {
			paths, bytes = append(paths, aside.Path), bytes+aside.Bytes
		}
		spare, isSpare := a.dir.Spare(a.inc.identity)
		a.toKeep.Store(new(slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return isSpare && path == spare })))
		if a.inc.disk.Fits(bytes) {
			paths = nil
		}
		a.inTheWay.Store(&paths)
		if len(paths) > 0 {
			a.deleteSpare(ctx)
		}
		if !lookAtAsides.Wait(ctx, looks) {
			return
		}
	}
}

func (a *asides) deleteSpare(ctx context.Context) {
	path, ok := a.dir.Spare(a.inc.identity)
	if !ok {
		return
	}
	err := a.inc.admin.CheckTwoSoundReplicas(ctx)
	if err == nil {
		a.inc.log.Warn("deleting the old store to make room, since other nodes have all of it", "path", path)
		err = a.dir.DeleteSpare(a.inc.identity)
	}
	if err != nil && ctx.Err() == nil {
		a.inc.log.Warn("the old store is in the way, and stays for now", "path", path, "reason", err)
	}
}

func pathsIn(list *atomic.Pointer[[]string]) []string {
	if paths := list.Load(); paths != nil {
		return *paths
	}
	return nil
}
