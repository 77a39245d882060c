//go:build unix

package mvcc

import (
	"encoding/binary"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

const benchKeys = 1_000_000

// ledger is a store that has taken random writes, so that it has several levels and a memtable.
type ledger struct {
	*Engine
	batch *Batch
	now   hlc.Timestamp
	value []byte
	rand  *rand.Rand
}

func newLedger(b *testing.B) *ledger {
	e, err := Open(Options{FS: vfs.Default, Dir: b.TempDir(), CacheBytes: 1 << 30})
	require.NoError(b, err)
	l := &ledger{Engine: e, batch: e.NewBatch(), now: 1 << 60, value: make([]byte, 256), rand: rand.New(rand.NewPCG(1, 2))}
	b.Cleanup(func() {
		l.batch.Close()
		require.NoError(b, e.Close())
	})
	for i := range benchKeys + benchKeys/2 {
		if i >= benchKeys {
			i = l.rand.IntN(benchKeys)
		}
		l.put(b, i)
	}
	return l
}

// put writes a row that compresses about 2:1, and its outcome, in batches of eight.
func (l *ledger) put(b *testing.B, i int) {
	for at := 0; at < len(l.value)/2; at += 8 {
		binary.LittleEndian.PutUint64(l.value[at:], l.rand.Uint64())
	}
	l.now++
	key := benchKey(i)
	l.batch.Put(key[:], l.now, l.value)
	l.batch.SetRecord(1, key[:], l.value[:16], l.value[:8])
	if l.now%8 == 0 {
		must(b, l.batch.Commit())
	}
}

func benchKey(i int) (key [16]byte) {
	copy(key[:], "\x04ship/")
	for at := len(key) - 1; at > 5; at, i = at-1, i/10 {
		key[at] = byte('0' + i%10)
	}
	return key
}

func must(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

// measure reports the whole process's CPU time, which includes flushes and compactions.
func measure(b *testing.B, name string, op func(*testing.B)) {
	cpu := func() time.Duration {
		var u syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
		return time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		start := cpu()
		for b.Loop() {
			op(b)
		}
		b.ReportMetric(float64(cpu()-start)/float64(b.N), "cpu-ns/op")
	})
}

func BenchmarkLedger(b *testing.B) {
	l := newLedger(b)
	get := func(b *testing.B, i int) {
		key := benchKey(i)
		_, err := l.Get(key[:], l.now, nil)
		must(b, err)
	}
	for i := range benchKeys {
		get(b, i)
	}
	zipf := rand.NewZipf(l.rand, 1.01, 1, benchKeys-1)
	measure(b, "GetZipf", func(b *testing.B) { get(b, int(zipf.Uint64()*7919%benchKeys)) })
	measure(b, "GetUniform", func(b *testing.B) { get(b, l.rand.IntN(benchKeys)) })
	must(b, l.newest.close())
	l.newest, _ = newNewestCache(0)
	measure(b, "GetZipfFromPebble", func(b *testing.B) { get(b, int(zipf.Uint64()*7919%benchKeys)) })
	measure(b, "RecordMiss", func(b *testing.B) {
		key := benchKey(l.rand.IntN(benchKeys))
		_, err := l.Record(1, key[:], l.value[:16])
		must(b, err)
	})
	for name, reverse := range map[string]bool{"ScanFive": false, "ScanFiveReverse": true} {
		measure(b, name, func(b *testing.B) {
			i := l.rand.IntN(benchKeys)
			from, to := benchKey(i), benchKey(i+10)
			_, err := l.Scan(span.Span{Start: from[:], End: to[:]}, ScanOptions{At: l.now, Limit: 5, Reverse: reverse})
			must(b, err)
		})
	}
	measure(b, "ExportAll", func(b *testing.B) { l.export(b, 0) })
	measure(b, "ExportNewest1000", func(b *testing.B) { l.export(b, l.now-1000) })
	measure(b, "PutWithRecord", func(b *testing.B) { l.put(b, l.rand.IntN(benchKeys)) })

	var block []byte
	for i := range 10_000 {
		key := benchKey(2*benchKeys + i)
		block = rows.Append(block, rows.Entry{Key: key[:], Value: l.value})
	}
	measure(b, "Ingest10000", func(b *testing.B) {
		l.now++
		must(b, l.Ingest(block, l.now, 9, applied("1")))
	})
}

func (l *ledger) export(b *testing.B, start hlc.Timestamp) {
	s, o := everything, ExportOptions{Start: start, End: l.now}
	for s.Start != nil {
		page, err := l.Export(s, o)
		must(b, err)
		s.Start, o.Below = page.Resume, page.ResumeBelow
	}
}
