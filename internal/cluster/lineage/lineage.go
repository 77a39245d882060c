// Package lineage keeps, in the cluster's own tables, where each store's earlier runs ended.
//
// A feed asks a store whether its disk still has a log position (F5). That word must outlast the store, or replacing
// the disks that went back would hide what they lost. So a store that has restarted writes one row, and any node answers from it.
package lineage

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

const (
	rowVersion = 1
	// earlierPeers is how many peers a row keeps that the store's latest run has not seen.
	earlierPeers = 64
)

func rowKey(store wire.StoreID) []byte {
	return keys.System("lineages", binary.BigEndian.AppendUint32(nil, store))
}

// Table is one node's access to the rows.
type Table struct {
	Self     wire.StoreID
	DB       *kv.DB
	Members  *member.Table
	Liveness *liveness.Table
	Store    interface {
		// Admitted reports whether some range counts on this run of the store, and Unvouched whether some replica is still in doubt.
		Admitted() bool
		Unvouched() bool
	}
	Logger *slog.Logger
}

// Record writes this store's row, unless this is its first run. It waits for a range to admit the run, since an old disk
// that is found out and set aside has lost nothing.
func (t *Table) Record(ctx context.Context) {
	var runs []*wire.LogPosition
	until(ctx, func() bool {
		runs = t.Liveness.Runs()
		return len(runs) == 1 || len(runs) > 1 && t.Store.Admitted()
	})
	if len(runs) < 2 {
		return
	}
	write := func(peers []*wire.RecordedLineage_Peer) {
		until(ctx, func() bool {
			return t.change(ctx, t.Self, func(row *wire.RecordedLineage) { row.Runs, row.Peers = runs, withPeers(row.Peers, peers) }) == nil
		})
	}
	write(nil)
	until(ctx, func() bool { return !t.Store.Unvouched() })
	if peers := t.livePeers(ctx); len(peers) > 0 {
		write(peers)
	}
}

// until tries something at each tick, until it is done or ctx ends.
func until(ctx context.Context, try func() (done bool)) {
	for done := false; !done && pace.Sleep(ctx, liveness.Tick); {
		done = try()
	}
}

// livePeers returns the peers whose logs are heard to move on from now. A running store's does at each tick (L2).
func (t *Table) livePeers(ctx context.Context) (peers []*wire.RecordedLineage_Peer) {
	stores := t.Members.Stores()
	before := make([]*wire.LogPosition, len(stores))
	for i, store := range stores {
		before[i] = t.Liveness.Echo(store)
	}
	pace.Sleep(ctx, 8*liveness.Tick)
	for i, store := range stores {
		if now := t.Liveness.Echo(store); now.GetIncarnation() == before[i].GetIncarnation() && now.GetPosition() > before[i].GetPosition() {
			peers = append(peers, &wire.RecordedLineage_Peer{Store: store, Incarnation: now.Incarnation, SeenIn: t.Liveness.Incarnation()})
		}
	}
	return peers
}

func withPeers(earlier, seen []*wire.RecordedLineage_Peer) []*wire.RecordedLineage_Peer {
	if len(seen) == 0 {
		return earlier
	}
	earlier = slices.DeleteFunc(earlier, func(old *wire.RecordedLineage_Peer) bool {
		return slices.ContainsFunc(seen, func(p *wire.RecordedLineage_Peer) bool { return p.Store == old.Store })
	})
	return slices.Concat(seen, earlier[:min(len(earlier), earlierPeers)])
}

// Complete writes what gossip has told of a store whose life ends, since it may have died before it could write its row.
// A replacement must not depend on that, so it has one short try.
func (t *Table) Complete(ctx context.Context, store wire.StoreID) {
	runs := t.Members.Runs(store)
	if len(runs) < 2 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	err := t.change(ctx, store, func(row *wire.RecordedLineage) {
		if liveness.Further(runs, row.Runs) && !liveness.Forked(runs, row.Runs) {
			row.Runs = runs
		}
	})
	if err != nil {
		t.Logger.Debug("cannot record the lineage of a store that is replaced", "node", wire.NodeOf(store), "error", err)
	}
}

func (t *Table) change(ctx context.Context, store wire.StoreID, edit func(*wire.RecordedLineage)) error {
	_, err := t.DB.Update(ctx, func(tx *kv.Tx) error {
		stored, err := tx.Get(rowKey(store))
		row, err := systable.Decode[wire.RecordedLineage](stored, err, rowVersion)
		if err != nil {
			return err
		}
		if row == nil {
			row = &wire.RecordedLineage{Version: rowVersion}
		}
		edit(row)
		return systable.Put(tx, rowKey(store), row)
	})
	return err
}

// Judge takes all the positions of a proof that their stores do not confirm. It returns the stores that are known
// to have lacked one, and those among them whose lack cost nothing.
func (t *Table) Judge(ctx context.Context, unconfirmed []*wire.Reached) (lacked, healed []wire.StoreID, _ error) {
	all := suspects{}
	var stores, strangers []wire.StoreID
	var wanted [][]byte
	for _, r := range unconfirmed {
		if all[r.Store] == nil {
			all[r.Store] = &suspect{gossiped: t.Members.Runs(r.Store)}
			stores, wanted = append(stores, r.Store), append(wanted, rowKey(r.Store))
			if m := t.Members.Node(wire.NodeOf(r.Store)); m == nil || wire.LifeOf(m.Store) < wire.LifeOf(r.Store) {
				strangers = append(strangers, r.Store)
			}
		}
		all[r.Store].positions = append(all[r.Store].positions, r)
	}
	// The feed is silent meanwhile, so the time must not grow with the number of stores.
	rows, err := systable.GetMany[wire.RecordedLineage](ctx, t.DB, wanted, rowVersion)
	if err != nil {
		return nil, nil, err
	}
	if strangers, err = enrol.NeverGranted(ctx, t.DB, strangers); err != nil {
		return nil, nil, err
	}
	for i, store := range stores {
		all[store].row = rows[i]
		// A store that this history never had was made in another.
		if all[store].lacked() || slices.Contains(strangers, store) {
			lacked = append(lacked, store)
		}
	}
	return lacked, all.healed(lacked), nil
}
