package ledger

import (
	"bytes"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// bench is a loaded ledger over a fake store.
type bench struct {
	*Ledger
	*testing.T
	store *fake
}

func newBench(t *testing.T, mix Mix) bench {
	store := &fake{}
	l := New(store, Config{Prefix: "run/", Seed: 7, Shipments: 60, Mix: mix, Ranges: 12})
	_, err := l.Load(t.Context())
	require.NoError(t, err)
	return bench{Ledger: l, T: t, store: store}
}

// send makes requests for shipment 1. Some are meant to fail.
func (b bench) send(kinds ...requestKind) {
	for _, kind := range kinds {
		_ = (&client{Ledger: b.Ledger, store: b.Ledger.store}).do(b.Context(), request{kind: kind, shipment: 1})
	}
}

func (b bench) audit() {
	_, err := b.Settle(b.Context())
	require.NoError(b, err)
	_, err = b.Audit(b.Context())
	require.NoError(b, err)
}

func (b bench) auditAsOf(record, store uint64) {
	_, err := b.AuditAsOf(b.Context(), "restore", record, b.store.asOf(store))
	require.NoError(b, err)
}

func (b bench) ingest(rows iter.Seq2[[]byte, []byte]) uint64 {
	var all []Row
	for key, value := range rows {
		all = append(all, Row{Key: key, Value: value})
	}
	return b.store.apply(all)
}

// skipExisting returns the rows of the import that commits, without the headers.
func (b bench) skipExisting() iter.Seq2[[]byte, []byte] {
	rows, _ := b.CommittedImport()
	return func(yield func(key, value []byte) bool) {
		rows(func(key, value []byte) bool { return key[len(key)-1] == 'h' || yield(key, value) })
	}
}

func (b bench) found() string {
	_, findings := b.Violations()
	return strings.Join(findings, "\n")
}

func TestACorrectStorePassesAtEveryMoment(t *testing.T) {
	for _, mix := range Mixes() {
		b, random := newBench(t, mix), rand.New(rand.NewPCG(1, 2))
		b.store.conflicts = 1
		b.store.end = func(apply func() uint64) (uint64, error) {
			switch random.IntN(8) {
			case 0:
				return 0, unknown(apply())
			case 1:
				return 0, unknown(0)
			default:
				return apply(), nil
			}
		}
		loaded, purged, c := b.store.clock, 0, client{Ledger: b.Ledger, store: b.Ledger.store}
		for round := range 3 {
			for range 1500 {
				_ = c.do(t.Context(), b.draw(random, time.Now()))
			}
			if round == 1 {
				b.Imported(b.ingest(b.skipExisting()))
			}
			n, err := b.Purge(t.Context())
			require.NoError(t, err)
			purged += n
		}
		b.audit()
		for at := loaded; at <= b.store.clock; at++ {
			b.auditAsOf(at, at)
		}
		require.Empty(t, b.found())
		require.Positive(t, purged)
		require.Positive(t, b.settled)
	}
}

func TestPlantedWrongAnswersAreCaught(t *testing.T) {
	dropFirst := func(rows []Row) []Row { return rows[1:] }
	repeatFirst := func(rows []Row) []Row { return slices.Insert(rows, 0, rows[0]) }
	changeFirst := func(change func(*Row)) func([]Row) []Row {
		return func(rows []Row) []Row {
			rows[0].Value = bytes.Clone(rows[0].Value)
			change(&rows[0])
			return rows
		}
	}
	flipBit := changeFirst(func(row *Row) { row.Value[len(row.Value)-1] ^= 1 })
	tampered := func(tamper func([]Row) []Row, then func(bench)) func(bench) {
		return func(b bench) {
			b.store.tamper = tamper
			then(b)
		}
	}
	sending := func(kinds ...requestKind) func(bench) { return func(b bench) { b.send(kinds...) } }

	for name, planted := range map[string]struct {
		finding string
		run     func(bench)
	}{
		"stale header":       {"stale read", func(b bench) { b.store.readLag = 1; b.send(track) }},
		"stale timeline":     {"stale read", func(b bench) { b.store.readLag = 1; b.send(timeline) }},
		"stale locking read": {"stale read", func(b bench) { b.store.txnLag = 1; b.send(post) }},
		"missing header":     {"got nothing", tampered(dropFirst, sending(track))},
		"damaged header":     {"nobody wrote", tampered(flipBit, sending(track))},
		"changed timestamp":  {"two timestamps", tampered(changeFirst(func(row *Row) { row.Timestamp++ }), sending(track))},
		"repeated event":     {"right after", tampered(repeatFirst, sending(timeline))},
		"skipped event":      {"right after", tampered(func(rows []Row) []Row { return slices.Delete(rows, 2, 3) }, sending(timeline))},
		"short timeline":     {"instead of 5", tampered(func(rows []Row) []Row { return rows[:4] }, sending(timeline))},
		"misplaced event":    {"under the key", tampered(changeFirst(func(row *Row) { row.Key = []byte("x") }), sending(timeline))},
		"scan loses a row":   {"is missing", tampered(dropFirst, bench.audit)},
		"scan ends early":    {"is missing", tampered(func(rows []Row) []Row { return rows[:len(rows)-1] }, bench.audit)},
		"scan repeats a row": {"should not be there", tampered(repeatFirst, bench.audit)},
		"scan damages a row": {"nobody wrote", tampered(flipBit, bench.audit)},
		"restore too early":  {"instead of header 2", func(b bench) { b.auditAsOf(b.store.clock, b.store.clock-1) }},
		"restore too late":   {"should not be there", func(b bench) { b.auditAsOf(b.store.clock-1, b.store.clock) }},
		"aborted import":     {"aborted or skipped row", func(b bench) { b.ingest(b.AbortedImport()); b.audit() }},
		"lost import":        {"imported row", func(b bench) { b.Imported(b.store.clock); b.audit() }},
		"another shipment's header": {"of shipment 2", func(b bench) {
			b.store.tamper = changeFirst(func(row *Row) { row.Value = b.value(nil, stamp{kind: kindHeader, shipment: 2}) })
			b.send(track)
		}},
		"acknowledged but lost": {"is missing", func(b bench) {
			b.store.end = func(func() uint64) (uint64, error) { return b.store.apply(nil), nil }
			b.send(post)
			b.audit()
		}},
		"refused but applied": {"was refused", func(b bench) {
			b.store.end = func(apply func() uint64) (uint64, error) { apply(); return 0, errRefused }
			b.send(post, track)
		}},
		"built on a refused write": {"was refused", func(b bench) {
			b.store.end = func(apply func() uint64) (uint64, error) { apply(); return 0, errRefused }
			b.send(post)
			b.store.end = nil
			b.send(post)
		}},
		"read, then settled as aborted": {"then refused", func(b bench) {
			b.store.end = func(apply func() uint64) (uint64, error) { apply(); return 0, unknown(0) }
			b.send(post, track)
			b.audit()
		}},
		"lost update": {"both count as version 3", func(b bench) {
			b.store.end = func(apply func() uint64) (uint64, error) { return 0, unknown(apply()) }
			b.send(post)
			b.store.end, b.store.txnLag = nil, 1
			b.send(post)
			b.audit()
		}},
		"commit beneath its parent": {"out of order", func(b bench) {
			b.store.end = func(apply func() uint64) (uint64, error) { return apply() - 1, nil }
			b.send(post)
		}},
		"half a hand-over": {"index row", func(b bench) {
			b.send(handOver)
			commits, _ := b.history(1).asOf(newestVersion)
			b.store.apply([]Row{b.row(indexRow(1, commits[1].depot))})
			b.audit()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, Mixes()[0])
			b.send(post, handOver, track, timeline)
			b.audit()
			require.Empty(t, b.found())
			planted.run(b)
			require.Contains(t, b.found(), planted.finding)
		})
	}
}

func TestAPurgeOutlastsARefusal(t *testing.T) {
	b := newBench(t, Mixes()[0])
	b.send(post, post, post)
	b.store.end = func(func() uint64) (uint64, error) {
		b.store.end = nil
		return 0, errRefused
	}
	purged, err := b.Purge(t.Context())
	require.NoError(t, err)
	require.Positive(t, purged)
	b.audit()
	require.Empty(t, b.found())
}
