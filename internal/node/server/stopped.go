package server

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/ranges/store"
	"github.com/tallowmere/waybill/internal/storage/datadir"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Stopped is the store of a node that is not running, locked so that it cannot start.
type Stopped struct {
	Identity *wire.Identity
	Engine   *mvcc.Engine
	Log      *raftlog.Log
	// Members is the path of the member table, and Loss that of the record of what a recovery gave up.
	Members, Loss string

	dir *datadir.Dir
}

// OpenStopped opens the store in a node's directory.
func OpenStopped(disk vfs.FS, dir string) (_ *Stopped, err error) {
	if _, err := disk.Stat(disk.PathJoin(dir, "LOCK")); err != nil {
		return nil, api.Errorf(api.Code_INVALID, "%s is not a node's store: %v", dir, err)
	}
	n := &Node{cfg: Config{FS: disk, Logger: slog.New(slog.DiscardHandler), Limits: Limits{CacheBytes: DefaultCacheBytes}}}
	if n.dir, err = datadir.Open(disk, dir); err != nil {
		return nil, err
	}
	identity, err := n.dir.Identity()
	if err == nil && (identity == nil || identity.Retired) {
		err = api.Errorf(api.Code_REFUSED, "%s holds no data of a cluster, so its node counts as lost", dir)
	}
	if err == nil {
		err = n.migrate(identity)
	}
	var s storage
	if err == nil {
		s, err = n.openStorage(identity, n.cfg.Logger)
	}
	if err != nil {
		return nil, errors.Join(err, n.dir.Close())
	}
	stopped := &Stopped{Identity: identity, Engine: s.engine, Log: s.raft, Members: n.dir.Store().Members, Loss: n.dir.Store().Loss, dir: n.dir}
	if err := store.CheckFormat(s.engine); err != nil {
		return nil, errors.Join(err, stopped.Close())
	}
	return stopped, nil
}

// LoadMembers returns the member table or, if its file is lost, the log's roster.
func (s *Stopped) LoadMembers(disk vfs.FS) (*wire.Gossip, error) {
	if saved, err := member.Load(disk, s.Members); err != nil || len(saved.Members) > 0 {
		return saved, err
	}
	return member.Roster(s.Log)
}

// Close makes all changes durable, and releases the directory.
func (s *Stopped) Close() error {
	return errors.Join(storage{engine: s.Engine, raft: s.Log}.close(), s.dir.Close())
}
