package ledger

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// The latency limits of the main job, at the 99th percentile.
const (
	ReadLimit = 10 * time.Millisecond
	TxnLimit  = 50 * time.Millisecond
)

// missLatency is what a request without an answer counts as, so that refusals cannot improve a tail.
const missLatency = time.Minute

var errNeverSent = errors.New("the run ended while the request was queued behind unanswered ones")

// Result is what a stretch of traffic came to.
type Result struct {
	Duration time.Duration
	// Disturbed has the requests that met a fault, and Calm all the others.
	Calm, Disturbed *Tally
	// Late counts the answers that came after the schedule had ended. The tallies include them.
	Late int64
	// Seconds has the requests by the second in which they fell due.
	Seconds seconds
}

func newResult() Result { return Result{Calm: newTally(), Disturbed: newTally()} }

// Merge adds up stretches of traffic that ran side by side.
func Merge(results ...Result) Result {
	sum := newResult()
	for _, r := range results {
		sum.Duration = max(sum.Duration, r.Duration)
		sum.Late += r.Late
		sum.Calm.merge(r.Calm)
		sum.Disturbed.merge(r.Disturbed)
		for i, second := range r.Seconds {
			sum.Seconds.at(i).merge(second)
		}
	}
	return sum
}

// Whole returns the tally of all requests, calm or not.
func (r Result) Whole() *Tally {
	sum := newTally()
	sum.merge(r.Calm)
	sum.merge(r.Disturbed)
	return sum
}

// Slowest returns, for each second, the longest wait of a request that fell due in it.
func (r Result) Slowest() (slowest []time.Duration) {
	for _, second := range r.Seconds {
		slowest = append(slowest, second.Slowest)
	}
	return slowest
}

// Tally counts requests.
type Tally struct {
	// Answered requests, and the rows that they read and wrote.
	Requests, RowOps int64
	// Misses were refused or never answered. FirstMiss says why one was.
	Misses    int64
	FirstMiss error

	reads, txns *hdrhistogram.Histogram // in microseconds
}

func newTally() *Tally {
	return &Tally{
		reads: hdrhistogram.New(1, missLatency.Microseconds(), 2),
		txns:  hdrhistogram.New(1, missLatency.Microseconds(), 2),
	}
}

func (t *Tally) add(kind requestKind, latency time.Duration, err error) {
	if err == nil {
		t.Requests++
		t.RowOps += rowOps[kind]
	} else {
		t.Misses++
		t.FirstMiss = cmp.Or(t.FirstMiss, err)
		latency = missLatency
	}
	histogram := t.reads
	if kind >= post {
		histogram = t.txns
	}
	_ = histogram.RecordValue(min(latency, missLatency).Microseconds()) // fails only out of range
}

func (t *Tally) merge(other *Tally) {
	t.Requests += other.Requests
	t.RowOps += other.RowOps
	t.Misses += other.Misses
	t.FirstMiss = cmp.Or(t.FirstMiss, other.FirstMiss)
	t.reads.Merge(other.reads)
	t.txns.Merge(other.txns)
}

// sentTally is a tally on its way to another process.
type sentTally struct {
	Requests, RowOps, Misses int64
	FirstMiss                string
	Reads, Txns              *hdrhistogram.Snapshot
}

// GobEncode implements [gob.GobEncoder].
func (t *Tally) GobEncode() ([]byte, error) {
	sent := sentTally{Requests: t.Requests, RowOps: t.RowOps, Misses: t.Misses, Reads: t.reads.Export(), Txns: t.txns.Export()}
	if t.FirstMiss != nil {
		sent.FirstMiss = t.FirstMiss.Error()
	}
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(sent)
	return encoded.Bytes(), err
}

// GobDecode implements [gob.GobDecoder].
func (t *Tally) GobDecode(encoded []byte) error {
	var sent sentTally
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&sent); err != nil {
		return err
	}
	*t = Tally{
		Requests: sent.Requests, RowOps: sent.RowOps, Misses: sent.Misses,
		reads: hdrhistogram.Import(sent.Reads), txns: hdrhistogram.Import(sent.Txns),
	}
	if sent.FirstMiss != "" {
		t.FirstMiss = errors.New(sent.FirstMiss)
	}
	return nil
}

// Read returns a percentile, such as 99.9, of the latency of tracks and timelines.
func (t *Tally) Read(percentile float64) time.Duration {
	return time.Duration(t.reads.ValueAtPercentile(percentile)) * time.Microsecond
}

// Txn returns a percentile of the latency of posts and hand-overs.
func (t *Tally) Txn(percentile float64) time.Duration {
	return time.Duration(t.txns.ValueAtPercentile(percentile)) * time.Microsecond
}

// WithinLimits reports whether some requests were answered, and within the latency limits.
func (t *Tally) WithinLimits() bool {
	return t.Requests > 0 && t.Read(99) <= ReadLimit && t.Txn(99) <= TxnLimit
}

// Verdict judges a trial. A store has fallen behind if even the median read is over the limit, or if
// the misses alone put the p99 over it.
func (t *Tally) Verdict() Verdict {
	switch {
	case t.WithinLimits():
		return Within
	case t.Read(50) > ReadLimit || 100*t.Misses >= t.Requests:
		return Swamped
	default:
		return Slow
	}
}
