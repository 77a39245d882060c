package feed

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// A store's word on what its disk lacks must outlast the store, so each leaves its lineage in the cluster's own tables (F5).
const (
	lineageTable   = "lineages"
	lineageVersion = 1
)

func lineageKey(store wire.StoreID) []byte {
	return keys.System(lineageTable, binary.BigEndian.AppendUint32(nil, store))
}

// RecordLineage replaces a store's row. Some range must have admitted the last of the runs.
func RecordLineage(ctx context.Context, db *kv.DB, store wire.StoreID, runs []*wire.LogPosition) error {
	_, err := db.Update(ctx, func(tx *kv.Tx) error {
		return systable.Put(tx, lineageKey(store), &wire.RecordedLineage{Version: lineageVersion, Runs: runs})
	})
	return err
}

// CompleteLineage writes what gossip has told of a store whose life ends, unless its row may say anything more.
func CompleteLineage(ctx context.Context, db *kv.DB, store wire.StoreID, runs []*wire.LogPosition, extends func(runs, recorded []*wire.LogPosition) bool) error {
	_, err := db.Update(ctx, func(tx *kv.Tx) error {
		row, err := tx.Get(lineageKey(store))
		recorded, err := systable.Decode[wire.RecordedLineage](row, err, lineageVersion)
		if err != nil || !extends(runs, recorded.GetRuns()) {
			return err
		}
		return systable.Put(tx, lineageKey(store), &wire.RecordedLineage{Version: lineageVersion, Runs: runs})
	})
	return err
}

// lacked returns the stores whose lineages, as recorded or as gossip has them, leave out one of some positions.
func (s *Server) lacked(ctx context.Context, reached []*wire.Reached) (stores []wire.StoreID, _ error) {
	if len(reached) > mostReached {
		return nil, api.Errorf(api.Code_INVALID, "ask about %d logs at most", mostReached)
	}
	if len(reached) == 0 {
		return nil, nil
	}
	// The feed is silent meanwhile, so the time must not grow with the number of stores.
	wanted := make([][]byte, len(reached))
	for i, r := range reached {
		wanted[i] = lineageKey(r.Store)
	}
	rows, err := s.DB.GetMany(ctx, wanted, 0)
	if err != nil {
		return nil, err
	}
	for i, r := range reached {
		var recorded *wire.RecordedLineage
		if !rows[i].Deleted {
			if recorded, err = systable.Unmarshal[wire.RecordedLineage](rows[i].Value, lineageVersion); err != nil {
				return nil, err
			}
		}
		at := []*wire.LogPosition{{Incarnation: r.Incarnation, Position: r.Position}}
		if s.Forked(recorded.GetRuns(), at) || s.Forked(s.Runs(r.Store), at) {
			stores = append(stores, r.Store)
		}
	}
	return stores, nil
}

// askLineages counts the stores that are gone or silent as lacking if their records say so. It asks only if that could make a loss.
func (f *reader) askLineages(ctx context.Context, v *verdict) error {
	absent := slices.DeleteFunc(f.logs.list(), func(r *wire.Reached) bool {
		return !slices.Contains(v.gone, r.Store) && !slices.Contains(v.silent, r.Store)
	})
	if len(absent) == 0 || v.lost() || len(v.lacking)+len(v.gone)+len(v.silent) < 2 && !slices.ContainsFunc(absent, (*wire.Reached).GetSole) {
		return nil
	}
	resp, err := f.askTables(ctx, &wire.IdleRequest{Absent: absent})
	for _, r := range absent {
		if slices.Contains(resp.GetLacked(), r.Store) {
			v.noteLacking(r.Store, r.Sole)
		}
	}
	return err
}
