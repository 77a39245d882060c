package txn

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// enqueue adds a commit, anchored at its first key, that writes its name to each of the keys.
func enqueue(q *Queue, name string, keys ...string) *Queued {
	c := &Queued{ID: &wire.TxnID{Anchor: []byte(keys[0]), Nonce: hashOf([]byte(name))}, Expires: time.Second}
	for _, key := range keys {
		c.Keys, c.Writes = append(c.Keys, []byte(key)), append(c.Writes, &command.Version{Key: []byte(key), Value: []byte(name)})
	}
	q.Add(c)
	return c
}

func newest(q *Queue, key string) string { return string(q.Newest([]byte(key), 0).GetValue()) }

func TestCommitsLeaveTheQueueInOrderOnEachKey(t *testing.T) {
	var q Queue
	first, apart, second, third := enqueue(&q, "1", "a"), enqueue(&q, "x", "z"), enqueue(&q, "2", "a", "b"), enqueue(&q, "3", "b")
	require.Nil(t, q.Ahead(first, 0))
	require.Nil(t, q.Ahead(apart, 0))
	require.Same(t, first, q.Ahead(second, 0))
	require.Same(t, second, q.Ahead(third, 0))
	require.Same(t, third, q.Find(third.ID.CloneVT()))

	gone := watch(first.Gone())
	q.Remove(first, true)
	require.True(t, closed(gone))
	require.Nil(t, q.Ahead(second, 0))
	require.Equal(t, []string{"2", "3"}, []string{newest(&q, "a"), newest(&q, "b")})

	require.Nil(t, q.Ahead(third, time.Second), "nobody waits for an expired commit")
	require.Nil(t, q.Find(second.ID))
	q.Sweep(time.Second + forgetTime)
	require.True(t, q.Empty())
}

// X8: or else a hot key's readers would keep adding to a chain that can only fail.
func TestNobodyBuildsOnABrokenChain(t *testing.T) {
	for name, breakIt := range map[string]func(*Queue, *Queued){
		"the first fails": func(q *Queue, first *Queued) { q.Remove(first, false) },
		"it is overtaken": func(q *Queue, first *Queued) { q.Overtake(first.Writes) },
		"it succeeds against the odds": func(q *Queue, first *Queued) {
			first.Doubtful = true
			q.Remove(first, true)
		},
	} {
		var q Queue
		first := enqueue(&q, "1", "a")
		enqueue(&q, "2", "a", "b")
		last := enqueue(&q, "3", "b")
		enqueue(&q, "x", "z")
		breakIt(&q, first)
		require.Equal(t, []string{"", "", "x"}, []string{newest(&q, "a"), newest(&q, "b"), newest(&q, "z")}, name)
		require.Same(t, last, q.Writer([]byte("b"), 0), name)

		enqueue(&q, "4", "b")
		q.Remove(last, false)
		require.Equal(t, "4", newest(&q, "b"), "an expected failure spoils nothing")
	}
}

func TestOnlyBlindPartsUnderOneAnchorArePreparedTogether(t *testing.T) {
	for name, c := range map[string]struct {
		change func(first, second *Queued)
		waits  bool
	}{
		"both blind":             {func(_, _ *Queued) {}, false},
		"the first reads":        {func(first, _ *Queued) { first.Blind = false }, true},
		"the second reads":       {func(_, second *Queued) { second.Blind = false }, true},
		"other anchors":          {func(first, _ *Queued) { first.ID.Anchor = []byte("b") }, true},
		"the first has no parts": {func(first, second *Queued) { first.Crosses, second.Blind = false, false }, false},
	} {
		var q Queue
		first, second := enqueue(&q, "1", "a"), enqueue(&q, "2", "a")
		first.Crosses, first.Blind, second.Crosses, second.Blind = true, true, true, true
		c.change(first, second)
		require.Equal(t, c.waits, q.AheadOfPrepares(second, 0) != nil, name)
	}
}

// X8.
func TestOnlyAnEarlyReadSeesWhatIsNotDurable(t *testing.T) {
	var s Scheduler
	key := []byte("m")
	read := func(early bool) string {
		switch row, wait := s.LockingRead(key, early, 0); {
		case wait != nil:
			return "waits"
		case row == nil:
			return "stored"
		default:
			return string(row.Value)
		}
	}
	both := func() []string { return []string{read(true), read(false)} }
	require.Equal(t, []string{"stored", "stored"}, both())
	proposed := inFlight("proposed", 10)
	s.Intents.Add(proposed)
	require.Equal(t, []string{"proposed", "waits"}, both())
	queued := enqueue(&s.Queue, "queued", "m")
	require.Equal(t, []string{"queued", "waits"}, both())
	s.Intents.Delete(proposed)
	require.Equal(t, []string{"queued", "waits"}, both())

	queued.Writes[0].Value = make([]byte, wire.MaxEarlyBytes+1)
	require.Equal(t, "waits", read(true))
	s.Queue.Clear()
	part := prepared(1, 1)
	s.Intents.Add(part)
	require.Equal(t, "waits", read(true))
	s.Intents.Delete(part)

	for i := range uint64(MaxChain) {
		require.NotEqual(t, "waits", read(true))
		s.Intents.Add(inFlight("proposed", 20+i))
	}
	require.Equal(t, "waits", read(true))
}

// X10.
func TestWhoGivesWayToALock(t *testing.T) {
	updating := func(lockOwner uint64, claim *wire.Claim) *wire.Txn {
		return &wire.Txn{Reads: reading("m", "").Reads, Writes: writing("m").Writes, LockOwner: lockOwner, Claim: claim}
	}
	for name, c := range map[string]struct {
		txn       *wire.Txn
		conflicts uint32
		want      string
	}{
		"its owner":                     {txn: updating(aged(5).ID, aged(5).Claim), want: "goes"},
		"a younger run":                 {txn: updating(0, aged(6).Claim), want: "fails"},
		"an older run":                  {txn: updating(0, aged(4).Claim), want: "goes"},
		"one that cannot queue":         {txn: updating(0, nil), want: "goes"},
		"the same, once the owner lost": {txn: updating(0, nil), conflicts: 1, want: "fails"},
		"a blind write":                 {txn: writing("m"), want: "waits"},
		"a counter":                     {txn: adding("m", 1), want: "waits"},
		"a reader":                      {txn: reading("m", ""), want: "goes"},
		"another key":                   {txn: writing("n"), want: "goes"},
	} {
		var s Scheduler
		owner := aged(5)
		owner.Claim.Conflicts = c.conflicts
		s.Locks.Acquire([]byte("m"), owner, 0)
		party, got := &Party{Owner: Owner{ID: max(c.txn.LockOwner, 1), Claim: c.txn.Claim}}, "goes"
		if s.AwaitLocks(party, plan(t, c.txn), 0) != nil {
			got = "waits"
		} else if s.Contested(party, plan(t, c.txn), 0) != nil {
			got = "fails"
		}
		require.Equal(t, c.want, got, name)
	}
}

// X9.
func TestBlindPartsShareAKeyAndAreWrittenInTimestampOrder(t *testing.T) {
	var table Table
	part := func(vote uint64) *Intent {
		in := inFlight("", vote)
		in.Part = &command.Part{Id: &wire.TxnID{Anchor: []byte("a")}, Attempt: &wire.Attempt{Nonce: vote, Born: vote}}
		table.Add(in)
		return in
	}
	blocked := func(txn *wire.Txn, anchor string) bool {
		p := plan(t, txn)
		p.Anchor = []byte(anchor)
		return table.Blocker(p) != nil
	}
	first := part(10)
	require.False(t, blocked(writing("m"), "a"))
	require.True(t, blocked(writing("m"), "b"))
	require.True(t, blocked(adding("m", 1), "a"))

	second, third := part(20), part(40)
	table.Decide(first, 30)
	require.Same(t, second, table.Before(first))
	changed := watch(second.Changed())
	table.Decide(second, 25)
	require.True(t, closed(changed))
	require.Same(t, second, table.Before(first))
	require.Nil(t, table.Before(second))
	table.Resolve(second)
	require.Nil(t, table.Before(first))
	table.Decide(third, 50)
	require.Same(t, first, table.Before(third))
}

func TestClipKeepsWhatLiesInBounds(t *testing.T) {
	bounds := span.Span{Start: []byte("c"), End: []byte("p")}
	txn := &wire.Txn{Reads: reading("m", "").Reads, Writes: append(writing("m").Writes, writing("z").Writes...)}
	clipped, blind := plan(t, txn).Clip(bounds)
	require.True(t, blind)
	require.Len(t, clipped.Writes, 1)
	txn.Reads = reading("a", "n").Reads
	clipped, blind = plan(t, txn).Clip(bounds)
	require.False(t, blind)
	require.Equal(t, reading("c", "n").Reads, clipped.Reads)
}

// X10.
func TestOnlyYoungerPartsGiveWayToOneThatWaits(t *testing.T) {
	var s Scheduler
	part := prepared(9, 9)
	under := func(anchor string, txn *wire.Txn) *Plan {
		p := plan(t, txn)
		p.Anchor = []byte(anchor)
		return p
	}
	givesWay := func(since uint64, p *Plan, now time.Duration) bool {
		yields, _ := s.GivesWay(&Party{Owner: aged(since)}, p, false, now)
		return yields
	}
	waits := &Party{Owner: aged(10)}
	waits.Leaves = time.Second
	s.AwaitPart(waits, under("b", writing("m")), part, 0)
	require.True(t, givesWay(20, under("a", writing("m")), 0), "the other anchor's attempt must get its turn")
	require.True(t, givesWay(20, under("a", reading("m", "")), 0))
	require.False(t, givesWay(5, under("a", writing("m")), 0))
	require.False(t, givesWay(20, under("b", writing("m")), 0), "it can share the key")
	require.False(t, givesWay(20, under("a", writing("n")), 0))
	require.False(t, givesWay(20, under("a", writing("m")), waits.Leaves))

	_, turn := s.GivesWay(&Party{Owner: aged(20)}, under("a", writing("m")), true, 0)
	next := watch(turn)
	s.AwaitPart(waits, under("b", writing("m")), part, StuckTime)
	require.True(t, closed(next), "a part that is stuck holds up only those that need its own keys")
}

// The scheduler runs under the holder's lock, for which the store's loop waits too. So its work for a large
// transaction must not grow with the product of its reads and the locks that others have.
func TestLargeCommitBesideManyLocksTakesLittleTime(t *testing.T) {
	const rows, locked = 200_000, 5_000
	var s Scheduler
	whole := &wire.Txn{ReadTimestamp: 1, Claim: &wire.Claim{Since: 1}}
	for i := range rows {
		key := fmt.Appendf(nil, "account/%07d", i)
		whole.Reads, whole.Writes = append(whole.Reads, &wire.Span{Start: key}), append(whole.Writes, &wire.Write{Key: key})
		if i >= rows-locked {
			require.Nil(t, s.Locks.Acquire(key, Owner{ID: 2, Claim: &wire.Claim{Since: 2}}, 0))
		}
	}
	plan, err := NewPlan(whole)
	require.NoError(t, err)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := threadTime(t)
	require.Nil(t, s.AwaitLocks(&Party{Owner: Owner{ID: 1, Claim: whole.Claim}}, plan, 0))
	require.Less(t, threadTime(t)-began, 2*time.Second)
}

// threadTime is the CPU time that the caller's thread has used, which leaves out its waits for a core.
func threadTime(t *testing.T) time.Duration {
	var used unix.Timespec
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used))
	return time.Duration(used.Nano())
}

// X10: an attempt that waits for its parts may be one that it waits for in the queue.
func TestQueuedCommitCountsAsOlderThanThoseAhead(t *testing.T) {
	var q Queue
	first, second, third, apart := enqueue(&q, "1", "a"), enqueue(&q, "2", "a", "b"), enqueue(&q, "3", "b"), enqueue(&q, "x", "z")
	first.Since, second.Since, third.Since, apart.Since = 10, 20, 30, 40
	require.Zero(t, q.Eldest(first, 0))
	require.Zero(t, q.Eldest(apart, 0))
	require.EqualValues(t, 9, q.Eldest(third, 0))
	q.Remove(first, true)
	require.EqualValues(t, 19, q.Eldest(third, 0), "an endless chain must not keep its first's age")
}
