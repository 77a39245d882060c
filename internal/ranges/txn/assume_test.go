package txn

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

var hotKey, totalKey = []byte("uhot"), []byte("utotal")

// provenAt is when the chain's counter is known to have had room.
const provenAt = 100

// afterAnAdd returns a scheduler in which a run has read a queued commit that added, and the run's transaction, which does the same.
func afterAnAdd() (*Scheduler, *Queued, *wire.Txn) {
	s, total := &Scheduler{}, [][]byte{totalKey}
	c := &Queued{ID: &wire.TxnID{Anchor: hotKey, Born: 1, Nonce: 1}, Keys: [][]byte{hotKey}, Writes: []*command.Version{{Key: hotKey}},
		Adds: total, Proof: Proof{Counters: total, At: provenAt}, Expires: time.Hour}
	s.Queue.Add(c)
	s.Locks.Acquire(hotKey, Owner{ID: 1}, 0)
	source, _ := s.Show(&wire.Row{Key: hotKey}, 1, nil, 0)
	return s, c, &wire.Txn{LockOwner: 1, Conditions: []*wire.Condition{{Key: hotKey, Early: true, Source: source}},
		Writes: []*wire.Write{{Key: hotKey}, {Key: totalKey, Kind: wire.Write_ADD, Delta: 1, Commutes: true}}}
}

// X8
func TestWhichAddsAreAssumed(t *testing.T) {
	other := []byte("uother")
	replay := func(then func(*wire.Txn, *Scheduler)) func(*wire.Txn, *Scheduler, *Queued) {
		return func(t *wire.Txn, s *Scheduler, _ *Queued) {
			t.Reads, t.ReadTimestamp, t.Conditions[0].Chain = []*wire.Span{{Start: other}}, provenAt, s.Queue.Chain()
			then(t, s)
		}
	}
	for name, c := range map[string]struct {
		change  func(*wire.Txn, *Scheduler, *Queued)
		assumes bool
	}{
		"the same add": {func(*wire.Txn, *Scheduler, *Queued) {}, true},
		"no add":       {func(t *wire.Txn, _ *Scheduler, _ *Queued) { t.Writes = t.Writes[:1] }, true},
		"no add, after many such": {func(t *wire.Txn, s *Scheduler, _ *Queued) {
			t.Writes, s.Locks.find(hotKey).basis.untried = t.Writes[:1], maxUntried
		}, false},
		"a put of the counter":                  {func(t *wire.Txn, _ *Scheduler, _ *Queued) { t.Writes[1] = &wire.Write{Key: totalKey} }, false},
		"the last add found room":               {func(_ *wire.Txn, s *Scheduler, c *Queued) { s.Decided(c, c.Proof, c.Adds, c.Adds, provenAt+1) }, true},
		"the last add found little":             {func(_ *wire.Txn, s *Scheduler, c *Queued) { s.Decided(c, c.Proof, c.Adds, nil, provenAt+1) }, false},
		"another counter":                       {func(t *wire.Txn, _ *Scheduler, _ *Queued) { t.Writes[1].Key = other }, false},
		"a large add":                           {func(t *wire.Txn, _ *Scheduler, _ *Queued) { t.Writes[1].Delta = wire.MaxSharedDelta }, false},
		"it read another key":                   {func(t *wire.Txn, _ *Scheduler, _ *Queued) { t.Reads = []*wire.Span{{Start: other}} }, false},
		"it has a get":                          {func(t *wire.Txn, _ *Scheduler, _ *Queued) { t.Gets = [][]byte{other} }, false},
		"it built on another commit":            {func(t *wire.Txn, _ *Scheduler, _ *Queued) { t.Conditions[0].Source = &wire.Source{Timestamp: 1} }, false},
		"a replay":                              {replay(func(*wire.Txn, *Scheduler) {}), true},
		"a replay of another chain":             {replay(func(t *wire.Txn, _ *Scheduler) { t.Conditions[0].Chain++ }), false},
		"a replay that read before the proof":   {replay(func(t *wire.Txn, _ *Scheduler) { t.ReadTimestamp-- }), false},
		"a replay that was not shown the proof": {replay(func(t *wire.Txn, _ *Scheduler) { t.LockOwner++ }), false},
		"a replay with a row from after the proof": {replay(func(_ *wire.Txn, s *Scheduler) {
			s.Show(&wire.Row{Key: hotKey}, 1, &wire.Beside{Newest: provenAt + 1}, 0)
		}), false},
	} {
		s, last, txn := afterAnAdd()
		c.change(txn, s, last)
		require.Equal(t, c.assumes, len(s.Inherited(plan(t, txn)).Counters) > 0, name)
	}
}

// queueBehind adds a commit of the hot key with the same proof as the first.
func queueBehind(s *Scheduler, first *Queued, inherits bool) *Queued {
	c := &Queued{ID: &wire.TxnID{Anchor: hotKey, Born: 1, Nonce: uint64(len(s.Queue.arrived)) + 1}, Keys: first.Keys, Writes: first.Writes,
		Proof: first.Proof, Inherits: inherits, Expires: time.Hour}
	s.Queue.Add(c)
	return c
}

// X8: a queue that never empties would otherwise carry the assumption until the counter overflows.
func TestCommitsBehindOneThatFoundLittleRoomShowNoCounter(t *testing.T) {
	s, first, _ := afterAnAdd()
	queueBehind(s, first, true)
	require.Empty(t, s.Decided(first, first.Proof, first.Adds, nil, provenAt+1).Counters)
	_, proof := s.Show(&wire.Row{Key: hotKey}, 1, nil, 0)
	require.Empty(t, proof.Counters)
}

// X8: a commit that did not build on the proof may have read what came after it.
func TestProofAdvancesOnlyAlongItsChain(t *testing.T) {
	s, first, _ := afterAnAdd()
	heir, stranger, last := queueBehind(s, first, true), queueBehind(s, first, false), queueBehind(s, first, true)
	require.EqualValues(t, provenAt+1, s.Decided(first, first.Proof, first.Adds, first.Adds, provenAt+1).At)
	require.Equal(t, []uint64{provenAt + 1, provenAt, provenAt}, []uint64{heir.Proof.At, stranger.Proof.At, last.Proof.At})
	require.EqualValues(t, provenAt+1, s.Decided(heir, heir.Proof, nil, nil, provenAt+2).At, "a commit with no add proves nothing")
}

// X8
func TestCommitThatAssumesAgreesOnlyWithRowsOfItsProof(t *testing.T) {
	for name, c := range map[string]struct {
		provenAt, newest uint64
		agrees           bool
	}{
		"a row from before the proof": {provenAt, provenAt, true},
		"a row from after it":         {provenAt, provenAt + 1, false},
		"a proof with no time":        {0, 0, false},
	} {
		s, queued, txn := afterAnAdd()
		queued.Origin = s.Queue.OriginOf(queued.ID, plan(t, txn))
		queued.Inherit(Proof{Counters: queued.Adds, At: c.provenAt})
		until, wait := s.Agrees(hotKey, &wire.Beside{Keys: []uint32{wire.KeyHash([]byte("uother"))}, Newest: c.newest})
		require.Equal(t, c.agrees, wait == nil, name)
		require.LessOrEqual(t, until, c.provenAt, name)
	}
}

// X8: that an add fitted does not show that the next will.
func TestWhichSumsLeaveRoom(t *testing.T) {
	for before, roomy := range map[int64]bool{0: true, wire.MaxSharedSum - 2: true, wire.MaxSharedSum - 1: false, -wire.MaxSharedSum - 1: false} {
		p := plan(t, &wire.Txn{Writes: []*wire.Write{{Key: totalKey, Kind: wire.Write_ADD, Delta: 1, Commutes: true}}})
		_, err := p.Run(func([]byte) (*wire.Row, error) { return &wire.Row{Value: strconv.AppendInt(nil, before, 10)}, nil })
		require.NoError(t, err)
		require.Equal(t, roomy, len(p.Roomy()) == 1, before)
	}
}
