package archive

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

func numbered(i int) string { return fmt.Sprintf("shipment/%012d", i) }

// metered counts reads, and calls sample, if set, at each.
type metered struct {
	pack.Source
	requests, bytes atomic.Int64
	sample          func(request int64)
}

func (m *metered) CopyRange(ctx context.Context, name string, off, n int64, to io.WriterAt) error {
	m.bytes.Add(n)
	if request := m.requests.Add(1); m.sample != nil {
		m.sample(request)
	}
	return m.Source.CopyRange(ctx, name, off, n, to)
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// planned is what planning a chain took.
type planned struct {
	units []Unit
	// peak is the most memory that was live.
	peak int64
	// Requests and time until the first section was cut, and until all were.
	firstRequests, requests int64
	first, all              time.Duration
}

// planWide cuts, as a restore does, a chain in which every link has an entry for every span. Each read
// takes latency. The links share one stored index, which the planner cannot tell.
func planWide(t testing.TB, links, spans int, unitBytes uint64, latency time.Duration) (p planned) {
	store := blobtest.NewMemory().Store()
	refs := make([]*chainpb.Ref, spans)
	for i := range refs {
		s := span.Prefix(keys.User([]byte(numbered(i))))
		refs[i] = &chainpb.Ref{Start: s.Start, End: s.End, Object: fmt.Sprint("data/", i), Size: 1, Sha256: make([]byte, 32), Weight: 1 << 20}
	}
	w := pack.NewWriter(store, "index-", pack.Limits{})
	root, err := w.Fold(t.Context(), refs, 32)
	require.NoError(t, err)
	_, err = w.Close(t.Context())
	require.NoError(t, err)
	for link := range links {
		m := draft(t, store, pack.Limits{}, hlc.Timestamp(link+1))
		m.Root = root
		publish(t, store, m)
	}
	var mu sync.Mutex
	before, began := liveHeap(), time.Now()
	src := &metered{Source: store, sample: func(request int64) {
		time.Sleep(latency)
		if request%int64(16*links) == int64(4*links) {
			live := liveHeap() - before
			mu.Lock()
			defer mu.Unlock()
			p.peak = max(p.peak, live)
		}
	}}
	catalog, err := Load(t.Context(), store)
	require.NoError(t, err)
	plan, err := catalog.Plan(chain.Latest, nil)
	require.NoError(t, err)
	sections, err := Sections(t.Context(), src, plan, unitBytes)
	require.NoError(t, err)
	for i, section := range sections {
		units, err := Units(t.Context(), src, chain.Clip(plan, section.Span), unitBytes)
		require.NoError(t, err)
		if p.units = append(p.units, units...); i == 0 {
			p.first, p.firstRequests = time.Since(began), src.requests.Load()
		}
	}
	p.all, p.requests = time.Since(began), src.requests.Load()
	return p
}

// B7: span entries are streamed. Held at once, these would take over 100 MiB.
func TestPlanningHoldsOnePathOfEachIndexAndCutsTheFirstUnitsEarly(t *testing.T) {
	p := planWide(t, 40, 20_000, 120<<20, 0)
	require.InDelta(t, 20_000/3, len(p.units), 100)
	require.Less(t, p.firstRequests, p.requests/10)
	require.Positive(t, p.peak)
	require.Less(t, p.peak, int64(20<<20))
	for i, unit := range p.units[1:] {
		require.Equal(t, p.units[i].End, unit.Start)
	}
}

func BenchmarkPlan170LinksOf60000Spans(b *testing.B) {
	for _, latency := range []time.Duration{0, 20 * time.Millisecond} {
		b.Run(fmt.Sprint("reads take ", latency), func(b *testing.B) {
			for b.Loop() {
				p := planWide(b, 170, 60_000, 256<<20, latency)
				b.ReportMetric(float64(len(p.units)), "units")
				b.ReportMetric(float64(p.peak>>20), "peak-MiB")
				b.ReportMetric(float64(p.requests), "requests")
				b.ReportMetric(p.first.Seconds(), "s-to-first-unit")
				b.ReportMetric(p.all.Seconds(), "s-to-last-unit")
			}
		})
	}
}

// longChain holds n rows of 256 bytes, half of them random. Each link after the first overwrites perLink.
func longChain(t testing.TB, n, links, perLink int) (blob.Store, chain.Catalog) {
	store, random := blobtest.NewMemory().Store(), rand.NewChaCha8([32]byte{})
	for link := range links {
		chosen, at := rand.New(random).Perm(n), hlc.Timestamp(link+1)
		if link > 0 {
			chosen = chosen[:perLink]
		}
		entries := make([]rows.Entry, len(chosen))
		for i, k := range chosen {
			entries[i] = put(numbered(k), at, string(make([]byte, 256)))
			_, _ = random.Read(entries[i].Value[:128])
		}
		publish(t, store, draft(t, store, pack.Limits{}, at, entries...))
	}
	catalog, err := Load(t.Context(), store)
	require.NoError(t, err)
	return store, catalog
}

func countRows(t testing.TB, src pack.Source, catalog chain.Catalog, want span.Set) (count int) {
	plan, err := catalog.Plan(chain.Latest, want)
	require.NoError(t, err)
	for _, err := range State(t.Context(), src, plan) {
		count++
		if err != nil {
			t.Fatal(err)
		}
	}
	return count
}

func TestGetReadsFewBlocksAndScanFewRequests(t *testing.T) {
	store, catalog := longChain(t, 20_000, 3, 5_000)
	for row := range 40 {
		key := keys.User([]byte(numbered(row * 500)))
		plan, err := catalog.Plan(chain.Latest, span.Set{span.Key(key)})
		require.NoError(t, err)
		get := &metered{Source: store}
		e, err := Get(t.Context(), get, plan)
		require.NoError(t, err)
		links := int64(3)
		if e.Timestamp == 3 {
			links = 1
		}
		require.LessOrEqual(t, get.requests.Load(), 2*links, "a block and an index for each link down to the one that decides")
		require.Less(t, get.bytes.Load(), links*64<<10)
	}

	scan := &metered{Source: store}
	require.Equal(t, 20_000, countRows(t, scan, catalog, nil))
	require.LessOrEqual(t, scan.requests.Load(), int64(10), "some 130 blocks, in runs")
}

func TestVerifyReadsALargeLinkInPartsAndCountsEachVersionOnce(t *testing.T) {
	store, entries := blobtest.NewMemory().Store(), make([]rows.Entry, 3*verifyUnitBytes>>20)
	value := make([]byte, 1<<20)
	for i := range entries {
		entries[i] = put(numbered(i/5), hlc.Timestamp(1+i%5), "")
		entries[i].Value = value
	}
	publish(t, store, draft(t, store, pack.Limits{}, 5, entries...))
	report, err := Verify(t.Context(), store)
	require.NoError(t, err)
	require.EqualValues(t, len(entries), report.Versions)
}

func BenchmarkMerge(b *testing.B) {
	const n = 500_000
	for _, shape := range []struct{ links, perLink int }{{1, 0}, {2, n}, {18, n / 17}, {170, n / 169}} {
		b.Run(fmt.Sprint(shape.links, " links"), func(b *testing.B) {
			store, catalog := longChain(b, n, shape.links, shape.perLink)
			src := &metered{Source: store}
			for b.Loop() {
				require.Equal(b, n, countRows(b, src, catalog, nil))
			}
			b.ReportMetric(float64(src.requests.Load())/float64(b.N), "requests/op")
		})
	}
}

func BenchmarkGetFrom170Links(b *testing.B) {
	const n = 500_000
	store, catalog := longChain(b, n, 170, n/169)
	src := &metered{Source: store}
	for b.Loop() {
		plan, err := catalog.Plan(chain.Latest, span.Set{span.Key(keys.User([]byte(numbered(rand.IntN(n)))))})
		require.NoError(b, err)
		_, err = Get(b.Context(), src, plan)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(src.bytes.Load())/float64(b.N)/1e6, "MB/op")
}
