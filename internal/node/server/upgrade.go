package server

import (
	"context"
	"fmt"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/storage/datadir"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// migration rewrites the files of a store that is older than a format. Nothing has them open meanwhile; it may
// use n.openHalves, and must close what it opens. All that it writes is durable when it returns, and after a
// crash it runs again on whatever it left. It must not change what the replicas of a range agree on.
type migration struct {
	format uint32
	run    func(n *Node, store datadir.Paths) error
}

// migrations run in order. A field that older stores merely lack needs none.
var migrations = []migration{{format: 3, run: func(n *Node, store datadir.Paths) error {
	return mvcc.Migrate(mvcc.Options{FS: n.cfg.FS, Dir: store.Engine, MemTableBytes: n.cfg.Limits.MemTableBytes, Logger: n.cfg.Logger})
}}}

// upgrade brings a store that an earlier release wrote to this one's format, and its cluster to this one's oldest version.
// There is no way back, so it first makes sure that no node runs that this one cannot work beside.
func (n *Node) upgrade(identity *wire.Identity) error {
	saved, err := member.Load(n.cfg.FS, n.dir.Store().Members)
	if err != nil {
		return err
	}
	version := saved.Policy.GetClusterVersion()
	if identity.MigratingFrom == 0 && version >= protocol.Oldest {
		return nil
	}
	for _, s := range n.cfg.list().Identify(n.ctx, n.contacts()) {
		if err := n.checkBeside(s, identity.Cluster, version); err != nil {
			return api.Errorf(api.Code_REFUSED, "%v. Stop every node before starting this release on any, or first bring them all to "+
				"release %s; the store is unchanged", err, protocol.OldestRelease)
		}
	}
	if version < protocol.V6 && len(saved.Members) > 0 {
		identity.ReceiptsFrom = n.clock.Wall()
		if err := n.dir.Amend(identity); err != nil {
			return err
		}
	}
	if version < protocol.Oldest {
		// This program uses all of its oldest version unasked, so older ones must be shut out before it runs (U3).
		saved.Policy = member.WithVersion(saved.Policy, protocol.Oldest)
		if err := member.Save(n.cfg.FS, n.dir.Store().Members, saved); err != nil {
			return err
		}
	}
	return n.migrate(identity)
}

// checkBeside fails if a node runs that shares no version with this one, or that may itself be working beside such a node.
// known is the cluster version that this node's disk has heard of.
func (n *Node) checkBeside(s enrol.Sighting, cluster uint64, known uint32) error {
	if s.Incompatible() {
		return s.Refusal()
	}
	if known >= protocol.Oldest || s.GetCluster() != cluster {
		return nil
	}
	if table, err := n.cfg.list().AskTable(n.ctx, cluster, s.Address); err == nil && table.Policy.GetClusterVersion() < protocol.Oldest {
		return fmt.Errorf("the node at %s is running, and its cluster has not reached protocol version %d", s.Address, protocol.Oldest)
	}
	return nil
}

func (n *Node) migrate(identity *wire.Identity) error {
	return n.dir.Migrate(identity, func(format uint32) error {
		for _, m := range migrations {
			if m.format != format {
				continue
			}
			n.cfg.Logger.Info("migrating the store", "format", format)
			if err := m.run(n, n.dir.Store()); err != nil {
				return fmt.Errorf("migrating the store to format %d: %w", format, err)
			}
		}
		return nil
	})
}

// clearVacantRange deletes the rows of the first release's directory.
func (inc *incarnation) clearVacantRange(ctx context.Context) {
	inc.clearRows(ctx, span.Span{Start: keys.Vacant.Start, End: keys.Entries.Start})
}

// clearRows deletes rows that an earlier release left, if this store has a replica of their range.
func (inc *incarnation) clearRows(ctx context.Context, dead span.Span) {
	for inc.store.Lookup(dead.Start, false) != nil {
		found := false
		_, err := inc.db.Update(ctx, func(tx *kv.Tx) error {
			for row, err := range tx.Scan(dead, kv.ScanOptions{Limit: 1000}) {
				if found = true; err == nil {
					err = tx.Delete(row.Key)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err == nil && !found || !pace.Sleep(ctx, time.Second) {
			return
		}
	}
}
