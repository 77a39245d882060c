//go:build unix

package mvcc

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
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

var (
	shipments = flag.Int("shipments", 500_000, "how many the benchmarks' store holds")
	posts     = flag.Int("posts", 700_000, "how many transactions it takes before reads are measured")
)

// ledger is a store with the ledger workload's rows, and a cache that is far too small for them.
type ledger struct {
	*Engine
	batch  *Batch
	now    hlc.Timestamp
	events []uint32
	rand   *rand.Rand
	buffer [256]byte
	key    []byte
}

func newLedger(b *testing.B) *ledger {
	e, err := Open(Options{FS: vfs.Default, Dir: b.TempDir(), CacheBytes: 48 << 20})
	require.NoError(b, err)
	l := &ledger{Engine: e, batch: e.NewBatch(), now: 1 << 60, events: make([]uint32, *shipments), rand: rand.New(rand.NewPCG(1, 2))}
	b.Cleanup(func() {
		l.batch.Close()
		require.NoError(b, e.Close())
	})
	return l
}

func appendDigits(dst []byte, n, width int) []byte {
	dst = append(dst, "000000000"[:width]...)
	for i := len(dst) - 1; n > 0; i, n = i-1, n/10 {
		dst[i] = byte('0' + n%10)
	}
	return dst
}

func shipmentKey(dst []byte, shipment int, rest string) []byte {
	return append(appendDigits(append(dst, "\x04ledger/s/"...), shipment, 9), rest...)
}

func shipmentSpan(from, to int) span.Span {
	return span.Span{Start: shipmentKey(nil, from, ""), End: shipmentKey(nil, to, "")}
}

func (l *ledger) header(shipment int) []byte {
	l.key = shipmentKey(l.key[:0], shipment, "/h")
	return l.key
}

func (l *ledger) newEvent(shipment int) []byte {
	l.events[shipment]++
	l.key = appendDigits(shipmentKey(l.key[:0], shipment, "/e/"), int(l.events[shipment]), 8)
	return l.key
}

// value compresses about 2:1.
func (l *ledger) value(size int) []byte {
	for at := 0; at < size/2; at += 8 {
		binary.LittleEndian.PutUint64(l.buffer[at:], l.rand.Uint64())
	}
	copy(l.buffer[size/2:], l.buffer[:size/2])
	return l.buffer[:size]
}

// load imports all shipments, in tables of about 4 MB.
func (l *ledger) load(b *testing.B) {
	const perTable = 4000
	var block []byte
	for first := 0; first < *shipments; first += perTable {
		block = block[:0]
		for i := first; i < min(first+perTable, *shipments); i++ {
			for range 5 {
				block = rows.Append(block, rows.Entry{Key: l.newEvent(i), Value: l.value(128)})
			}
			block = rows.Append(block, rows.Entry{Key: l.header(i), Value: l.value(256)})
		}
		table, err := l.Table(block, l.now, 9)
		must(b, err)
		must(b, l.IngestTable(table, "", shipmentSpan(first, first+perTable), applied("loaded")))
	}
}

func loaded(uint64) hlc.Timestamp { return 1 << 60 }

// skewed draws from about Zipf 0.8, scrambled.
func (l *ledger) skewed() int {
	u := l.rand.Float64()
	return int(u*u*u*u*u*float64(*shipments)) * 7919 % *shipments
}

// post writes a header, an event and an outcome, in batches of 16 posts.
func (l *ledger) post(b *testing.B) {
	i := l.skewed()
	l.now += 100_000
	l.batch.Put(l.newEvent(i), l.now, l.value(128))
	l.batch.Put(l.header(i), l.now, l.value(256))
	id := l.value(32)[:16]
	binary.BigEndian.PutUint64(id, l.now)
	l.batch.SetRecord(16, l.key, id, id[:10])
	if l.now/100_000%16 == 0 {
		must(b, l.batch.Commit())
	}
}

func must(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // cannot fail
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// measure runs op so many times. It prints the whole process's CPU time, with the compactions that follow.
func measure(name string, times int, op func()) {
	cpu, start := cpuTime(), time.Now()
	for range times {
		op()
	}
	took := time.Since(start)
	for before := cpu; cpuTime()-before > 10*time.Millisecond; time.Sleep(100 * time.Millisecond) {
		before = cpuTime()
	}
	each := func(d time.Duration) float64 { return float64(d.Microseconds()) / float64(times) }
	fmt.Printf("%-22s %12.1f µs of CPU %12.1f µs elapsed\n", name, each(cpuTime()-cpu), each(took))
}

// BenchmarkLedger takes one store through all kinds of work. Run it with -benchtime 1x.
func BenchmarkLedger(b *testing.B) {
	l := newLedger(b)
	get := func(i int) {
		v, err := l.Get(l.header(i), l.now, loaded)
		must(b, err)
		if v.Deleted {
			b.Fatal("a header is missing")
		}
	}
	timeline := func(i int) {
		page, err := l.Scan(span.Prefix(shipmentKey(nil, i, "/e/")), ScanOptions{At: l.now, Limit: 5, Reverse: true, Outcomes: loaded})
		must(b, err)
		if len(page.Rows) != 5 {
			b.Fatal("an event is missing")
		}
	}
	measure("import", 1, func() { l.load(b) })
	measure("post", *posts, func() { l.post(b) })
	must(b, l.batch.Commit())
	fmt.Printf("%+v\n", l.Metrics())
	measure("cold get", 30_000, func() { get(l.rand.IntN(*shipments)) })
	measure("timeline", 10_000, func() { timeline(l.skewed()) })
	measure("missing record", 30_000, func() {
		_, err := l.Record(16, l.header(l.skewed()), l.value(16))
		must(b, err)
	})
	measure("export of 5,000 posts", 3, func() { l.export(b, everything, l.now-5000*100_000) })
	l.measureRange(b, shipmentSpan(0, min(*shipments, 900_000)))
}

// measureRange times what is done to a range as a whole. 900,000 shipments take about 512 MiB.
func (l *ledger) measureRange(b *testing.B, s span.Span) {
	measure("split key", 1, func() {
		_, err := l.SplitKey(s)
		must(b, err)
	})
	measure("export of a range", 1, func() { l.export(b, s, 0) })
	measure("snapshot of a range", 1, func() {
		view, err := l.Pin()
		must(b, err)
		r, w := io.Pipe()
		go func() {
			err := view.WriteSnapshot(w, s)
			view.Close()
			w.CloseWithError(err)
		}()
		staged, err := l.Stage(r, s)
		must(b, err)
		must(b, staged.Apply(s, applied("replaced")))
	})
	measure("removal of a range", 1, func() { must(b, l.Remove(s, applied("removed"))) })
}

func (l *ledger) export(b *testing.B, s span.Span, start hlc.Timestamp) {
	for o := (ExportOptions{Start: start, End: l.now, OnlyWrites: start > 0, Outcomes: loaded}); s.Start != nil; {
		page, err := l.Export(s, o)
		must(b, err)
		rows.Recycle(page.Block)
		s.Start, o.Below = page.Resume, page.ResumeBelow
	}
}

// BenchmarkQueue times a scan for one row, before and right after the million before it are deleted.
func BenchmarkQueue(b *testing.B) {
	const deleted = 1_000_000
	l := newLedger(b)
	write := func(n int, add func(key []byte)) {
		for i := range n {
			l.now++
			if i%1000 == 0 {
				must(b, l.batch.Commit())
			}
			add(l.header(i))
		}
		must(b, l.batch.Commit())
	}
	head := func() {
		for s := shipmentSpan(0, 2*deleted); ; {
			page, err := l.Scan(s, ScanOptions{At: l.now, Limit: 1})
			must(b, err)
			if len(page.Rows) > 0 {
				return
			}
			s.Start = page.Resume
		}
	}
	write(deleted+1000, func(key []byte) { l.batch.Put(key, l.now, l.value(128)) })
	measure("settling", 1, func() { must(b, l.Flush()) })
	measure("behind none", 20, head)
	write(deleted, func(key []byte) { l.batch.Delete(key, l.now) })
	measure("first behind a million", 1, head)
	measure("later ones", 20, head)
}
