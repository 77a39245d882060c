package ledger

import (
	"math/bits"
	"time"
)

// Second is how the requests fared that fell due in one second.
type Second struct {
	Requests, RowOps, Misses int64
	Slowest                  time.Duration
	Reads, Txns              Spread
}

// Spread counts latencies in microseconds, in eight buckets for each doubling. It is coarser than a
// [Tally], and a thirtieth of the size.
type Spread [24 * 8]uint32

func (s *Spread) add(latency time.Duration) { s[bucketOf(latency)]++ }

func bucketOf(latency time.Duration) int {
	micros := uint64(max(min(latency, missLatency).Microseconds(), 0))
	shift := max(bits.Len64(micros)-4, 0)
	return shift*8 + int(micros>>shift)
}

// Percentile returns the upper end of the bucket that a percentile falls in, or zero if all are empty.
func (s *Spread) Percentile(percentile float64) time.Duration {
	var total, seen uint64
	for _, count := range s {
		total += uint64(count)
	}
	for i, count := range s {
		if seen += uint64(count); count > 0 && 100*float64(seen) >= percentile*float64(total) {
			shift := max(i/8-1, 0)
			return time.Duration(i-shift*8+1) << shift * time.Microsecond
		}
	}
	return 0
}

// Within counts the latencies in the buckets that lie wholly within a limit.
func (s *Spread) Within(limit time.Duration) (n int64) {
	for _, count := range s[:bucketOf(limit)] {
		n += int64(count)
	}
	return n
}

type seconds []*Second

func (s *seconds) at(second int) *Second {
	for len(*s) <= second {
		*s = append(*s, &Second{})
	}
	return (*s)[second]
}

func (s *Second) add(kind requestKind, latency time.Duration, err error) {
	s.Slowest = max(s.Slowest, latency)
	if err == nil {
		s.Requests++
		s.RowOps += rowOps[kind]
	} else {
		s.Misses++
		latency = missLatency
	}
	if kind >= post {
		s.Txns.add(latency)
	} else {
		s.Reads.add(latency)
	}
}

func (s *Second) merge(other *Second) {
	s.Requests += other.Requests
	s.RowOps += other.RowOps
	s.Misses += other.Misses
	s.Slowest = max(s.Slowest, other.Slowest)
	for i := range s.Reads {
		s.Reads[i] += other.Reads[i]
		s.Txns[i] += other.Txns[i]
	}
}
