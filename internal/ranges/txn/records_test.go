package txn

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

type recordName struct {
	kind    uint32
	key, id string
}

type fakeEngine struct {
	records map[recordName]string
	writes  int
}

func newEngine() *fakeEngine { return &fakeEngine{records: map[recordName]string{}} }

func (e *fakeEngine) SetRecord(kind uint32, key, id, value []byte) {
	e.records[recordName{kind, string(key), string(id)}] = string(value)
	e.writes++
}

func (e *fakeEngine) DeleteRecord(kind uint32, key, id []byte) {
	delete(e.records, recordName{kind, string(key), string(id)})
	e.writes++
}

func (e *fakeEngine) parts(visit func(key, id, value []byte) error) error {
	for name, value := range e.records {
		if name.kind == command.PartKind {
			_ = visit([]byte(name.key), []byte(name.id), []byte(value))
		}
	}
	return nil
}

func record(kind uint32, nonce uint64, value []byte) *command.Record {
	r := command.AttemptRecord(&wire.TxnID{Anchor: []byte("k")}, &wire.Attempt{Nonce: nonce})
	r.Kind, r.Value = kind, value
	return r
}

func TestRecordThatGoesBeforeASaveIsNeverStored(t *testing.T) {
	var records Records
	engine := newEngine()
	for _, kind := range []uint32{command.PartKind, command.AttemptKind} {
		records.Apply(record(kind, 1, []byte("v")), engine)
		require.Equal(t, "v", string(records.Value(record(kind, 1, nil))))
		records.Apply(record(kind, 1, nil), engine)
	}
	records.Save(engine)
	require.Zero(t, engine.writes)
}

// R2: whenever it crashes, a replica that replays its log from the last save has the records that the log made.
func TestRecordsAreThoseOfTheLogThroughSavesAndCrashes(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		records, engine, want := new(Records), newEngine(), newEngine()
		var unsaved []*command.Record
		for range 300 {
			switch random.IntN(20) {
			case 0:
				records.Save(engine)
				unsaved = nil
				require.Equal(t, want.records, engine.records, "seed %d", seed)
			case 1:
				records = new(Records)
				require.NoError(t, records.Load(engine.parts))
				for _, r := range unsaved {
					records.Apply(r, engine)
				}
			}
			r := record(command.PartKind+random.Uint32N(2), random.Uint64N(12), nil)
			if _, set := want.records[recordName{r.Kind, "k", string(r.Id)}]; !set {
				r.Value = bytes.Repeat([]byte{byte(random.Uint32())}, []int{1, 1, maxKeptBytes + 1}[random.IntN(3)])
			}
			records.Apply(r, engine)
			Store(r, want)
			unsaved = append(unsaved, r)

			got := maps.Clone(engine.records)
			maps.DeleteFunc(got, func(name recordName, _ string) bool { return name.kind == command.PartKind })
			for _, kept := range slices.Concat(records.List(command.PartKind), records.List(command.AttemptKind)) {
				name := recordName{kept.Kind, "k", string(kept.ID)}
				if got[name] = string(kept.Value); kept.Value == nil {
					got[name] = engine.records[name]
				}
			}
			require.True(t, maps.Equal(want.records, got), "seed %d", seed)
		}
	}
}

func TestIndexKeepsEachHashsItemsInOrderAtAnySize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var x index[int]
	want := map[uint64][]int{}
	for item := range 20_000 {
		hash := random.Uint64N(5)
		if items := want[hash]; len(items) > 0 && random.IntN(10) < 7 {
			gone := items[random.IntN(len(items))]
			x.remove(hash, gone)
			want[hash] = without(slices.Clone(items), gone)
		} else {
			x.add(hash, item)
			want[hash] = append(items, item)
		}
		x.remove(hash, -1)
		for hash, items := range want {
			require.True(t, slices.Equal(items, x.find(hash)))
		}
		require.Len(t, x.all(), x.size)
	}
}
