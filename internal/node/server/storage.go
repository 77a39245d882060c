package server

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/rewind"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/ranges/store"
	"github.com/tallowmere/waybill/internal/storage/datadir"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
	"github.com/tallowmere/waybill/internal/storage/lsm"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// ownerName names the label that a store's engine and log each carry. Either would start afresh in an
// empty directory, and only the label tells that from a store that has done nothing yet.
const ownerName = "~owner"

func ownerLabel(id *wire.Identity) []byte { return fmt.Appendf(nil, "%016x/%d", id.Cluster, id.Store) }

// isOwnLabel also takes the label of a store that was made before a recovery gave its cluster another ID.
func (n *Node) isOwnLabel(id *wire.Identity, label []byte) bool {
	return bytes.Equal(label, ownerLabel(id)) || slices.ContainsFunc(n.formerClusters(), func(cluster uint64) bool {
		return bytes.Equal(label, ownerLabel(&wire.Identity{Cluster: cluster, Store: id.Store}))
	})
}

// formerClusters returns the IDs that the store's cluster had before its recoveries.
func (n *Node) formerClusters() []uint64 {
	order, _ := rewind.Beside(n.cfg.FS, n.dir.Store().Loss).Load() // The start reports one that cannot be read.
	if order == nil {
		return nil
	}
	return order.Formerly
}

// foreignError says that a half lacks the label, so that nobody knows what it holds.
type foreignError struct{ error }

func (e foreignError) Unwrap() error { return e.error }

// storage is the two halves of a store.
type storage struct {
	engine  *mvcc.Engine
	raft    *raftlog.Log
	disk    *diskspace.Disk
	sectors *sectors
}

func (s storage) close() error { return errors.Join(s.raft.Close(), s.engine.Close()) }

func (n *Node) openHalves(paths datadir.Paths, id *wire.Identity, log *slog.Logger) (storage, error) {
	limits, disk := n.cfg.Limits, diskspace.New(n.cfg.FS, n.cfg.Dir, wire.NodeOf(id.Store))
	engine, err := mvcc.Open(mvcc.Options{
		FS:  disk.Reserving(map[vfs.DiskWriteCategory]diskspace.Limit{lsm.CompactionWrites: diskspace.Compacted, lsm.ReclaimWrites: diskspace.Reclaimed}),
		Dir: paths.Engine, Disk: disk, Logger: log,
		CacheBytes: limits.CacheBytes, SharedMemory: limits.SharedMemory, MemTableBytes: limits.MemTableBytes, BulkBytes: limits.BulkBytes,
		DiskDelay: limits.DiskDelay, DiskReads: limits.DiskReads,
	})
	if err != nil {
		return storage{}, err
	}
	raft, err := raftlog.Open(raftlog.Options{
		FS: n.cfg.FS, Dir: paths.Log, Logger: log, Fatal: n.cfg.Fatal, SideFileBytes: command.TableBytes, CopyTime: mendTime,
		SegmentBytes: limits.SegmentBytes, KeepBytes: limits.LogKeepBytes, ShelfBytes: limits.ShelfBytes, CacheBytes: limits.LogCacheBytes,
		Applied: func(group raftlog.GroupID) uint64 {
			m, err := replica.Load(engine.Local, group.Range)
			if err != nil {
				return 0
			}
			return m.Progress.Index
		},
	})
	if err != nil {
		return storage{}, errors.Join(err, engine.Close())
	}
	return storage{engine, raft, disk, n.sectors}, nil
}

// openStorage opens the current store. It fails with DAMAGED unless both halves are that store's.
func (n *Node) openStorage(id *wire.Identity, log *slog.Logger) (storage, error) {
	paths := n.dir.Store()
	for _, half := range []string{paths.Engine, paths.Log} {
		if !n.dir.Exists(half) {
			return storage{}, api.Errorf(api.Code_DAMAGED, "%s is missing", half)
		}
	}
	s, err := n.openHalves(paths, id, log)
	if err != nil {
		return storage{}, err
	}
	label, err := s.engine.Local([]byte(ownerName))
	if err == nil && (!n.isOwnLabel(id, label) || !bytes.Equal(s.raft.Note(ownerName), label)) {
		err = foreignError{api.Errorf(api.Code_DAMAGED, "the engine or the log in %s is empty, or another store's", paths.Root)}
	}
	if err != nil {
		return storage{}, errors.Join(err, s.close())
	}
	return s, nil
}

// createStore durably writes a new store's files.
func (n *Node) createStore(paths datadir.Paths, id *wire.Identity, table *wire.Gossip) (err error) {
	if err := member.Save(n.cfg.FS, paths.Members, table); err != nil {
		return err
	}
	s, err := n.openHalves(paths, id, n.cfg.Logger)
	if err != nil {
		return err
	}
	defer func() {
		// All that matters is synced by then. A full disk only costs the log the mark of a clean stop.
		if closing := s.close(); !errors.Is(closing, syscall.ENOSPC) {
			err = errors.Join(err, closing)
		}
	}()
	if id.Store == enrol.Founder {
		if err := store.Bootstrap(s.engine, id.Store, n.clock.Now()); err != nil {
			return err
		}
	}
	batch := s.engine.NewBatch()
	defer batch.Close()
	batch.SetLocal(mvcc.Local{Name: []byte(ownerName), Value: ownerLabel(id)})
	if err := errors.Join(batch.Commit(), s.engine.Flush()); err != nil {
		return err
	}
	synced := make(chan struct{})
	s.raft.SetNote(ownerName, ownerLabel(id), func() { close(synced) })
	select {
	case <-synced:
		return nil
	case <-n.ctx.Done():
		return n.ctx.Err()
	}
}
