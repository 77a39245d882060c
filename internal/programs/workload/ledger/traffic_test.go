package ledger

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

// hindered calls hinder before each Get.
type hindered struct {
	Store
	hinder func(context.Context) error
}

func (h hindered) Get(ctx context.Context, key []byte) (Row, error) {
	if err := h.hinder(ctx); err != nil {
		return Row{}, err
	}
	return h.Store.Get(ctx, key)
}

func hinderedLedger(t *testing.T, hinder func(context.Context) error) *Ledger {
	l := New(hindered{&fake{}, hinder}, Config{Prefix: "run/", Shipments: 100, Mix: Mix{HeadersOnly: true}, Ranges: 6})
	_, err := l.Load(t.Context())
	require.NoError(t, err)
	return l
}

func TestConcurrentTrafficKeepsItsRateAndPassesItsChecks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBench(t, Mixes()[0])
		result := b.Ledger.Run(t.Context(), 30_000, time.Second/2)
		b.audit()
		require.Empty(t, b.found())
		require.InEpsilon(t, 15_000, result.Calm.Requests, 0.05)
		require.InEpsilon(t, 0.89+0.04*5+0.055*3+0.015*5, float64(result.Calm.RowOps)/float64(result.Calm.Requests), 0.03)
		require.True(t, result.Calm.WithinLimits())
	})
}

// A closed loop would see one slow request for each client. Here the stall outlasts all the clients,
// so the requests queued behind them must show it too.
func TestLatencyCountsFromTheSchedule(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		recovers := time.Now().Add(8 * time.Second)
		l := hinderedLedger(t, func(context.Context) error {
			time.Sleep(time.Until(recovers))
			return nil
		})
		calm := l.Run(t.Context(), 2000, 10*time.Second).Calm
		require.InEpsilon(t, 20_000, calm.Requests, 0.05)
		require.InEpsilon(t, 3*time.Second, calm.Read(50), 0.1)
	})
}

func TestUnansweredAndUnsentRequestsAreMisses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := hinderedLedger(t, func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		calm := l.Run(t.Context(), 2000, 5*time.Second).Calm
		require.InEpsilon(t, 10_000, calm.Misses, 0.05)
		require.Zero(t, calm.RowOps)
	})
}

func TestQuickRefusalsBreakTheLimits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := hinderedLedger(t, func(context.Context) error {
			if rand.IntN(20) == 0 {
				return errRefused
			}
			return nil
		})
		calm := l.Run(t.Context(), 2000, time.Second).Calm
		require.False(t, calm.WithinLimits())
		require.ErrorIs(t, calm.FirstMiss, errRefused)
	})
}

func TestDisturbedRequestsAreCountedApart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		start := time.Now()
		l := hinderedLedger(t, func(context.Context) error {
			if time.Since(start)/time.Second == 1 {
				time.Sleep(3 * time.Second)
			}
			return nil
		})
		traffic := l.Start(t.Context(), 2000)
		time.Sleep(time.Second)
		calm := traffic.Disturb()
		time.Sleep(time.Second)
		calm()
		time.Sleep(time.Second)
		result := traffic.Stop()
		require.InEpsilon(t, 4000, result.Calm.Requests, 0.1)
		require.InEpsilon(t, 2000, result.Disturbed.Requests, 0.1)
		require.Zero(t, result.Calm.Read(100))
		require.Equal(t, []time.Duration{0, 3 * time.Second, 0}, result.Slowest())
	})
}

func TestHighestRate(t *testing.T) {
	for _, capacity := range []float64{700, 4000, 412_345} {
		trials := 0
		got := HighestRate(t.Context(), func(rate float64) Verdict {
			trials++
			switch {
			case rate > 1.5*capacity:
				return Swamped
			case rate > capacity || trials == 1: // the first trial meets a stall
				return Slow
			default:
				return Within
			}
		})
		require.LessOrEqual(t, got, capacity)
		require.Greater(t, got*searchPrecision, capacity)
	}
	for _, always := range []Verdict{Slow, Swamped} {
		require.EqualValues(t, lowestTrialRate, HighestRate(t.Context(), func(float64) Verdict { return always }))
	}
}

// Latency need not rise with load: the first trials can meet the compactions that follow the loading.
func TestHighestRateLooksPastSlowLowRates(t *testing.T) {
	got := HighestRate(t.Context(), func(rate float64) Verdict {
		switch {
		case rate < 20_000:
			return Slow
		case rate <= 100_000:
			return Within
		default:
			return Swamped
		}
	})
	require.InEpsilon(t, 100_000, got, searchPrecision-1)
}

func TestZipfMatchesItsDefinition(t *testing.T) {
	for _, n := range []uint32{3, 1000, 100_000} {
		for _, theta := range []float64{readSkew, writeSkew} {
			cumulative, total := make([]float64, n), 0.0
			for rank := range cumulative {
				total += math.Pow(float64(rank+1), -theta)
				cumulative[rank] = total
			}
			z := newZipf(n, theta)
			for uniform := 0.0; uniform < 1; uniform += 0.001 {
				rank := z.rank(uniform)
				require.Less(t, uniform, cumulative[rank]/total+0.001)
				require.True(t, rank == 0 || uniform > cumulative[rank-1]/total-0.001)
			}
		}
	}
}

func TestScrambleIsAPermutation(t *testing.T) {
	for _, n := range []uint32{1, 2, 7, 64, 5000} {
		seen := map[uint32]bool{}
		for x := range n {
			y := scramble(x, n, mix(uint64(n)))
			require.Less(t, y, n)
			seen[y] = true
		}
		require.Len(t, seen, int(n))
	}
}

func TestTheHotSetIsScatteredAndMoves(t *testing.T) {
	l := New(nil, Config{Prefix: "run/", Shipments: 100_000, Ranges: 6})
	tenths := map[uint32]bool{}
	for rank := range uint32(100) {
		tenths[l.shipment(rank, l.started)/10_000] = true
	}
	require.Len(t, tenths, 10)
	require.Equal(t, l.shipment(0, l.started), l.shipment(0, l.started.Add(hotSetLifetime-1)))
	require.NotEqual(t, l.shipment(0, l.started), l.shipment(0, l.started.Add(hotSetLifetime)))
}

func TestImportsCoverASixthOfTheRanges(t *testing.T) {
	l := New(nil, Config{Prefix: "run/", Shipments: 5000, Mix: Mixes()[0], Ranges: 24})
	splits := l.SplitKeys()
	require.Len(t, splits, 25)
	require.True(t, slices.IsSortedFunc(splits, bytes.Compare))
	touched := map[int]bool{}
	var keys [][]byte
	for key := range l.AbortedImport() {
		i, _ := slices.BinarySearchFunc(splits, key, bytes.Compare)
		touched[i] = true
		keys = append(keys, key)
	}
	require.Len(t, touched, 4)
	require.False(t, slices.IsSortedFunc(keys, bytes.Compare))
}

func TestValuesCompressAboutTwoToOne(t *testing.T) {
	var values []byte
	for shipment := range uint32(16) {
		values = data{}.value(values, stamp{kind: kindHeader, shipment: shipment})
	}
	require.InDelta(t, 2, float64(len(values))/float64(len(snappy.Encode(nil, values))), 0.25)
}

// instant answers tracks with no work but making the value.
type instant struct{ Store }

func (instant) Get(_ context.Context, key []byte) (Row, error) {
	shipment, err := strconv.Atoi(string(key[len("run/s/") : len(key)-len("/h")]))
	return Row{Value: data{}.value(make([]byte, 0, maxValueBytes), stamp{kind: kindHeader, shipment: uint32(shipment)})}, err
}

// BenchmarkGenerator shows that the workload is not what limits a run: it schedules, checks and counts
// a million reads a second against a store that costs nothing.
func BenchmarkGenerator(b *testing.B) {
	l := New(instant{}, Config{Prefix: "run/", Shipments: 1_000_000, Ranges: 6})
	for b.Loop() {
		result := l.Run(b.Context(), 1e6, 3*time.Second)
		b.ReportMetric(float64(result.Calm.Requests)/result.Duration.Seconds(), "requests/s")
		b.ReportMetric(result.Calm.Read(50).Seconds()*1000, "p50-ms")
		b.ReportMetric(result.Calm.Read(99).Seconds()*1000, "p99-ms")
	}
	violations, _ := l.Violations()
	require.Zero(b, violations)
}

func TestRecentCountsEachRequestOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		traffic := newBench(t, Mixes()[0]).Start(t.Context(), 2000)
		time.Sleep(time.Second / 2)
		first := traffic.Recent()
		time.Sleep(time.Second / 2)
		all := traffic.Stop().Calm.Requests
		require.InEpsilon(t, all/2, first.Requests, 0.25)
		require.Equal(t, all, first.Requests+traffic.Recent().Requests)
	})
}
