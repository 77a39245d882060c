package server

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/ranges/store"
	"github.com/tallowmere/waybill/internal/storage/datadir"
)

// Stopped is the store of a node that is not running, locked so that it cannot start.
type Stopped struct {
	share.Store
	dir *datadir.Dir
}

// OpenStopped opens the store in a node's directory, even one that is retired.
func OpenStopped(disk vfs.FS, dir string) (_ *Stopped, err error) {
	if _, paths := datadir.Peek(disk, dir); !exists(disk, paths.Root) && !exists(disk, disk.PathJoin(dir, "LOCK")) {
		return nil, api.Errorf(api.Code_INVALID, "%s is not a node's store", dir)
	}
	n := &Node{cfg: Config{FS: disk, Logger: slog.New(slog.DiscardHandler), Limits: Limits{CacheBytes: DefaultCacheBytes}}}
	if n.dir, err = datadir.Open(disk, dir); err != nil {
		return nil, err
	}
	identity, err := n.dir.Identity()
	if err == nil && identity == nil {
		err = api.Errorf(api.Code_REFUSED, "%s holds no data of a cluster: check --store and that its volume is mounted, or else count its node as lost", dir)
	}
	if err == nil {
		err = n.migrate(identity)
	}
	stopped := &Stopped{dir: n.dir}
	if err == nil {
		stopped.Store, err = n.openStopped(identity)
	}
	if err != nil {
		return nil, errors.Join(err, n.dir.Close())
	}
	return stopped, nil
}

// Survey surveys the store in a stopped node's directory, and changes none of its data.
func Survey(disk vfs.FS, dir string) (_ *rescue.Survey, err error) {
	stopped, err := OpenStopped(disk, dir)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, stopped.Close()) }()
	return rescue.Take(stopped.Store)
}

// Apply leaves its share of a plan with the store in a stopped node's directory.
func Apply(ctx context.Context, plan *rescue.Plan, disk vfs.FS, dir string) error {
	stopped, err := OpenStopped(disk, dir)
	if err != nil {
		return err
	}
	return errors.Join(plan.Apply(ctx, stopped.Store), stopped.Close())
}

func exists(disk vfs.FS, path string) bool {
	_, err := disk.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func (n *Node) openStopped(identity *wire.Identity) (share.Store, error) {
	s, err := n.openStorage(identity, n.cfg.Logger)
	if err != nil {
		return share.Store{}, err
	}
	if err := errors.Join(store.CheckFormat(s.engine), s.raft.CheckSpoiledAreApplied()); err != nil {
		return share.Store{}, errors.Join(err, s.close())
	}
	return share.Store{Paths: n.dir.Store(), Disk: n.cfg.FS, Identity: identity, Engine: s.engine, Log: s.raft}, nil
}

func closeStopped(s share.Store) error { return storage{engine: s.Engine, raft: s.Log}.close() }

// Close makes all changes durable, and releases the directory.
func (s *Stopped) Close() error { return errors.Join(closeStopped(s.Store), s.dir.Close()) }
