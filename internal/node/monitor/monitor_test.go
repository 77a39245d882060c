package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

func get() *wire.Request { return &wire.Request{Key: keys.User([]byte("k")), Get: &wire.Get{}} }

func serve(m *Meter, req *wire.Request, resp *wire.Response, times int) (answered int) {
	for range times {
		m.Watch(req, time.Second, func(*wire.Response) { answered++ })(resp)
	}
	return answered
}

func TestLightLoadIsCountedExactly(t *testing.T) {
	var m Meter
	require.Equal(t, 7, serve(&m, get(), &wire.Response{}, 7))
	serve(&m, get(), wire.Failure(api.Errorf(api.Code_NOT_COVERED, "too old")), 2)
	require.Equal(t, 1, serve(&m, get(), &wire.Response{Redirect: true}, 1))
	serve(&m, &wire.Request{Key: keys.System("job", nil), Get: &wire.Get{}}, &wire.Response{}, 1)
	require.EqualValues(t, 9, m.histogram(kindGet).Count())
	require.EqualValues(t, 2, m.tallies[kindGet].failures[api.Code_NOT_COVERED].Load())
	require.Greater(t, m.histogram(kindGet).Quantile(0.5), 500*time.Millisecond, "the time in the queue counts")

	// A commit across ranges counts once, and not again for its anchor's part.
	serve(&m, &wire.Request{Key: keys.Txn("own"), Commit: &wire.Commit{}}, &wire.Response{}, 1)
	serve(&m, &wire.Request{Key: keys.Txn("own"), Commit: &wire.Commit{Attempt: &wire.Attempt{}}}, &wire.Response{}, 1)
	require.EqualValues(t, 1, m.histogram(kindCommit).Count())
}

func TestHeavyLoadIsSampledAndStillAddsUp(t *testing.T) {
	const rate = 100_000
	var m Meter
	s := New(Config{Meter: &m})
	for range 10 {
		serve(&m, get(), &wire.Response{}, rate)
		s.endPeriod(time.Second)
		require.GreaterOrEqual(t, m.skip[kindGet].Load(), uint32(63))
	}
	require.InEpsilon(t, 10*rate, m.histogram(kindGet).Count(), 0.1)
	require.InEpsilon(t, rate, Histogram(s.periods[0].Reads).Count(), 0.3)

	for range 2 * keptPeriods {
		s.endPeriod(time.Second)
	}
	require.Zero(t, m.skip[kindGet].Load())
	require.Len(t, s.periods, keptPeriods)
}

func TestQuantiles(t *testing.T) {
	require.Zero(t, Histogram(nil).Quantile(0.99))
	require.Equal(t, []int{0, 0, 1, bucketCount - 1}, []int{bucketOf(0), bucketOf(firstBound), bucketOf(firstBound + 1), bucketOf(time.Hour)})
	h := Histogram{90}.Plus(Histogram{0, 0, 10})
	require.Equal(t, firstBound/2, h.Quantile(0.45))
	require.Equal(t, 3*firstBound, h.Quantile(0.95))
}

func TestClaimsAreTiled(t *testing.T) {
	claim := func(start, end string, generation uint64, holder uint32) *wire.RangeLoad {
		return &wire.RangeLoad{Start: []byte(start), End: []byte(end), Generation: generation, Holder: holder}
	}
	var got []string
	for _, r := range tile([]*wire.RangeLoad{
		claim("g", "h", 1, 3), claim("g", "h", 1, 3), // as a lease moves
		claim("b", "e", 1, 1), claim("c", "e", 2, 2), claim("b", "c", 2, 1), // as a range splits
	}, span.Span{Start: []byte("a"), End: []byte("z")}) {
		got = append(got, fmt.Sprintf("%s-%s:%d", r.Start, r.End, r.Holder))
	}
	require.Equal(t, []string{"a-b:0", "b-c:1", "c-e:2", "e-g:0", "g-h:3", "h-z:0"}, got)
}

// BenchmarkWatch measures the meter at 400,000 requests a second.
func BenchmarkWatch(b *testing.B) {
	var m Meter
	m.adapt(kindGet, 400_000)
	req, resp, done := get(), &wire.Response{}, func(*wire.Response) {}
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			m.Watch(req, 0, done)(resp)
		}
	})
}

// BenchmarkWatchAll measures it when every request is timed.
func BenchmarkWatchAll(b *testing.B) {
	var m Meter
	req, resp, done := get(), &wire.Response{}, func(*wire.Response) {}
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			m.Watch(req, 0, done)(resp)
		}
	})
}
