package rules

import (
	"cmp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// P2, P3, X1, X3, X5, X15: transactions over three ranges, whose clocks are far apart, all finish, and give
// the results of running them one by one in timestamp order.
func TestTransactions(t *testing.T) {
	simulate(t, transactions, "yielded", "waited", "used a write in flight", "read waited", "read a written part", "scan waited")
}

const keysPerRange = 2

// shard is a range with a holder that never changes.
type shard struct {
	*run
	number    int
	skew      time.Duration
	highWater lease.HighWater
	intents   *txn.Table
	versions  map[string][]*wire.Row
	// logEnd is when the last proposal will apply.
	logEnd time.Duration
}

// observation is what a transaction, or a read alone, saw just before a timestamp, and what it added.
type observation struct {
	at   hlc.Timestamp
	saw  []*wire.Row
	adds []*wire.Write
}

type bank struct {
	*run
	shards   []*shard
	finished []observation
}

func transactions(r *run) {
	const count = 60
	b := &bank{run: r}
	for i := range 3 {
		b.shards = append(b.shards, &shard{run: r, number: i, skew: r.upTo(time.Second >> r.IntN(12)), versions: map[string][]*wire.Row{}, intents: new(txn.Table)})
	}
	for range count {
		r.after(r.upTo(time.Second), b.start)
		r.after(r.upTo(time.Second), func() { b.read("read", hlc.Max) })
		r.after(r.upTo(time.Second), func() { b.read("scan", 0) })
	}
	r.until(time.Minute)
	r.check(len(b.finished) == 3*count, "only %d calls finished", len(b.finished))
	// At one timestamp, all reads come before any write.
	slices.SortStableFunc(b.finished, func(x, y observation) int { return cmp.Compare(x.at, y.at) })
	for i, o := range b.finished {
		for _, row := range o.saw {
			var want int64
			for j, earlier := range b.finished {
				for _, add := range earlier.adds {
					same := string(add.Key) == string(row.Key)
					r.check(!same || i == j || earlier.at != o.at || o.adds == nil, "%q was read and written at %d", row.Key, o.at)
					if same && earlier.at < o.at {
						want += add.Delta
					}
				}
			}
			got, _ := strconv.ParseInt(string(row.Value), 10, 64)
			r.check(got == want, "%q was %d before %d, and should be %d", row.Key, got, o.at, want)
		}
	}
}

func (s *shard) clock() hlc.Timestamp { return hlc.Timestamp(time.Hour + s.now + s.skew) }

func (s *shard) key(n int) []byte { return []byte{'u', byte('a' + s.number), byte('0' + n)} }

func (s *shard) row(key []byte, at hlc.Timestamp) *wire.Row {
	for _, v := range slices.Backward(s.versions[string(key)]) {
		if v.Timestamp <= at {
			return v
		}
	}
	return &wire.Row{Key: key, Deleted: true}
}

// hop delays a step as the network would, or as waiting does.
func (r *run) hop(do func()) { r.after(r.upTo(5*time.Millisecond), do) }

// replicate calls applied in the order of the calls.
func (s *shard) replicate(applied func()) {
	s.logEnd = max(s.logEnd+1, s.now+s.upTo(10*time.Millisecond))
	s.after(s.logEnd-s.now, applied)
}

// end writes an intent at ts, or drops it if that is zero.
func (s *shard) end(in *txn.Intent, ts hlc.Timestamp, applied func()) {
	s.highWater.Record(ts)
	if in.Part != nil {
		s.intents.Decide(in, ts)
		s.intents.Resolve(in)
	}
	s.replicate(func() {
		for _, w := range in.Writes {
			if ts != 0 {
				s.versions[string(w.Key)] = append(s.versions[string(w.Key)], &wire.Row{Key: w.Key, Value: w.Value, Timestamp: ts})
			}
		}
		s.intents.Delete(in)
		applied()
	})
}

// read waits for no part that was written up to passes. A get passes them all, and a scan none.
func (b *bank) read(kind string, passes hlc.Timestamp) {
	s := b.shards[b.IntN(len(b.shards))]
	key, at := s.key(b.IntN(keysPerRange)), s.highWater.Present(s.clock())
	s.highWater.Record(at)
	var try func()
	try = func() {
		if s.intents.Past(passes).Writer(key, nil, at) != nil {
			b.note(kind+" waited", key)
			b.hop(try)
			return
		}
		row := s.row(key, at)
		if written := s.intents.Written(key, min(at, passes)); written != nil {
			b.note("read a written part", key)
			row = written
		}
		b.finished = append(b.finished, observation{at: at + 1, saw: []*wire.Row{row}})
	}
	try()
}

// evaluate gives done an intent and the rows that the part got, or nil if the attempt must yield.
func (s *shard) evaluate(t *wire.Txn, attempt *wire.Attempt, isPart bool, least hlc.Timestamp, done func(*txn.Intent, *txn.Plan, []*wire.Row)) {
	plan, err := txn.NewPlan(t)
	s.check(err == nil, "%v", err)
	if in := s.intents.Blocker(plan); in != nil && txn.Yields(attempt, in) {
		s.note("yielded", s.number)
		done(nil, nil, nil)
		return
	} else if in != nil {
		s.note("waited", s.number)
		s.hop(func() { s.evaluate(t, attempt, isPart, least, done) })
		return
	}
	unapplied := s.intents.Unapplied(plan)
	rows, err := plan.Run(func(key []byte) (*wire.Row, error) {
		if row := unapplied[string(key)]; row != nil {
			s.note("used a write in flight", key)
			return row, nil
		}
		return s.row(key, hlc.Max), nil
	})
	s.check(err == nil, "%v", err)
	in := &txn.Intent{Timestamp: max(s.highWater.Next(s.clock()), least), Writes: plan.Writes}
	if isPart {
		in.Part = &command.Part{Attempt: attempt, Reads: plan.Reads}
	}
	s.highWater.Record(in.Timestamp)
	s.intents.Add(in)
	done(in, plan, rows[:len(t.Gets)])
}

type piece struct {
	*shard
	txn *wire.Txn
}

// start runs a transaction that gets some keys and adds to some. Its first piece is the anchor's.
func (b *bank) start() {
	var pieces []piece
	for _, i := range b.Perm(len(b.shards))[:1+b.IntN(len(b.shards))] {
		p := piece{b.shards[i], &wire.Txn{}}
		p.txn.Gets = [][]byte{p.key(b.IntN(keysPerRange))}
		if len(pieces) == 0 || b.oneIn(2) {
			p.txn.Writes = []*wire.Write{{Key: p.key(b.IntN(keysPerRange)), Kind: wire.Write_ADD, Delta: 1 + b.Int64N(1000)}}
		}
		pieces = append(pieces, p)
	}
	b.attempt(pieces, hlc.Timestamp(b.now))
}

func (b *bank) attempt(pieces []piece, priority hlc.Timestamp) {
	if len(pieces) == 1 {
		b.decide(pieces, nil, nil, nil)
		return
	}
	attempt := &wire.Attempt{Nonce: b.Uint64(), Priority: priority}
	parts, waiting := make([]*txn.Intent, len(pieces)-1), len(pieces)-1
	var saw []*wire.Row
	for i, p := range pieces[1:] {
		b.hop(func() {
			p.evaluate(p.txn, attempt, true, 0, func(in *txn.Intent, _ *txn.Plan, rows []*wire.Row) {
				parts[i], saw = in, append(saw, rows...)
				p.replicate(func() {
					waiting--
					if waiting == 0 {
						b.hop(func() { b.decide(pieces, attempt, parts, saw) })
					}
				})
			})
		})
	}
}

func (b *bank) decide(pieces []piece, attempt *wire.Attempt, parts []*txn.Intent, saw []*wire.Row) {
	resolve := func(ts hlc.Timestamp) {
		for i, in := range parts {
			if in != nil {
				b.hop(func() { pieces[i+1].end(in, ts, func() {}) })
			}
		}
		if ts == 0 {
			b.after(b.upTo(100*time.Millisecond), func() { b.attempt(pieces, attempt.Priority) })
		}
	}
	if slices.Contains(parts, nil) {
		resolve(0)
		return
	}
	var least hlc.Timestamp
	for _, in := range parts {
		least = max(least, in.Timestamp)
	}
	anchor := pieces[0]
	anchor.evaluate(anchor.txn, attempt, false, least, func(in *txn.Intent, _ *txn.Plan, rows []*wire.Row) {
		if in == nil {
			resolve(0)
			return
		}
		anchor.end(in, in.Timestamp, func() {
			o := observation{at: in.Timestamp, saw: append(saw, rows...)}
			for _, p := range pieces {
				o.adds = append(o.adds, p.txn.Writes...)
			}
			b.note("committed", o.at)
			b.finished = append(b.finished, o)
			resolve(o.at)
		})
	})
}
