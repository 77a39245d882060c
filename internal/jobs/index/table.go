package index

import (
	"context"
	"iter"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

const tableName, recordVersion = "index", 1

func recordKey(name string) []byte { return keys.System(tableName, []byte(name)) }

// table is all records at one time. An index is stored before any range hears of it, and no ID is used twice. So one that
// a range had before that time, and that the table lacks, has been dropped for good.
type table struct {
	records []*wire.IndexRecord
	// recovered is when the cluster was last recovered.
	recovered hlc.Timestamp
	at        hlc.Timestamp
}

func (t table) byID(id uint64) *wire.IndexRecord {
	if i := slices.IndexFunc(t.records, func(r *wire.IndexRecord) bool { return r.Index.Id == id }); i >= 0 {
		return t.records[i]
	}
	return nil
}

func (s *Service) readTable(ctx context.Context) (t table, err error) {
	t.at, err = s.DB.View(ctx, func(tx *kv.Tx) (err error) {
		if t.recovered, err = s.Recovered(tx); err == nil {
			t.records, err = readAll(tx)
		}
		return err
	})
	return t, err
}

func readAll(tx *kv.Tx) ([]*wire.IndexRecord, error) {
	return decodeAll(tx.Scan(keys.Table(tableName), kv.ScanOptions{}))
}

func decodeAll(rows iter.Seq2[*wire.Row, error]) (records []*wire.IndexRecord, _ error) {
	for row, err := range rows {
		record, err := systable.Decode[wire.IndexRecord](row, err, recordVersion)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// find returns a record, which is not whole if the cluster has been recovered since it was made.
func (s *Service) find(ctx context.Context, name string) (*wire.IndexRecord, error) {
	t, err := s.readTable(ctx)
	if err != nil {
		return nil, err
	}
	for _, record := range t.records {
		if record.Index.Name == name {
			if t.recovered > record.Index.Created {
				record.WholeFrom, record.Mirror = 0, nil
			} else if m := record.Mirror; m != nil {
				m.EntriesAt = max(m.EntriesAt, t.at) // The stored time may have left the history.
			}
			return record, nil
		}
	}
	return nil, api.Errorf(api.Code_NOT_FOUND, "there is no index named %.80q", name)
}

// read returns an index's record. It fails with ABORTED if that has been dropped or replaced.
func read(tx *kv.Tx, x *wire.Index) (*wire.IndexRecord, error) {
	row, err := tx.Get(recordKey(x.Name))
	record, err := systable.Decode[wire.IndexRecord](row, err, recordVersion)
	if err == nil && record.GetIndex().GetId() != x.Id {
		return nil, api.Errorf(api.Code_ABORTED, "the index %q has been dropped, or is being filled anew", x.Name)
	}
	return record, err
}

// putNew stores an index that the job of the same ID is to fill.
func (s *Service) putNew(tx *kv.Tx, record *wire.IndexRecord) error {
	if _, err := s.Recovered(tx); err != nil {
		return err
	}
	x := record.Index.CloneVT()
	x.Created = tx.ReadTimestamp()
	return systable.Put(tx, recordKey(x.Name), &wire.IndexRecord{Version: recordVersion, Index: x, Job: x.Id, Source: record.Source, SourceWhole: record.SourceWhole, KeptBy: record.KeptBy})
}

func remove(tx *kv.Tx, x *wire.Index) error {
	if _, err := read(tx, x); err != nil {
		return err
	}
	return tx.Delete(recordKey(x.Name))
}
