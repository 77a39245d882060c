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

// afterAnAdd returns a scheduler in which a run has read a queued commit that added, and the run's transaction, which does the same.
func afterAnAdd() (*Scheduler, *Queued, *wire.Txn) {
	s := &Scheduler{}
	c := &Queued{ID: &wire.TxnID{Anchor: hotKey, Born: 1, Nonce: 1}, Keys: [][]byte{hotKey}, Writes: []*command.Version{{Key: hotKey}},
		Adds: [][]byte{totalKey}, Counters: [][]byte{totalKey}, Expires: time.Hour}
	s.Queue.Add(c)
	s.Locks.Acquire(hotKey, Owner{ID: 1}, 0)
	source, _ := s.Show(&wire.Row{Key: hotKey}, 0)
	return s, c, &wire.Txn{Conditions: []*wire.Condition{{Key: hotKey, Early: true, Source: source}},
		Writes: []*wire.Write{{Key: hotKey}, {Key: totalKey, Kind: wire.Write_ADD, Delta: 1, Commutes: true}}}
}

// X8
func TestWhichAddsAreAssumed(t *testing.T) {
	other := []byte("uother")
	for name, c := range map[string]struct {
		change  func(*wire.Txn, *Scheduler, *Queued)
		assumes bool
	}{
		"the same add":               {func(*wire.Txn, *Scheduler, *Queued) {}, true},
		"the last add found room":    {func(_ *wire.Txn, s *Scheduler, c *Queued) { s.Decided(c, true) }, true},
		"the last add found little":  {func(_ *wire.Txn, s *Scheduler, c *Queued) { s.Decided(c, false) }, false},
		"another counter":            {func(t *wire.Txn, _ *Scheduler, _ *Queued) { t.Writes[1].Key = other }, false},
		"a large add":                {func(t *wire.Txn, _ *Scheduler, _ *Queued) { t.Writes[1].Delta = wire.MaxSharedDelta }, false},
		"it read another key":        {func(t *wire.Txn, _ *Scheduler, _ *Queued) { t.Reads = []*wire.Span{{Start: other}} }, false},
		"it has a get":               {func(t *wire.Txn, _ *Scheduler, _ *Queued) { t.Gets = [][]byte{other} }, false},
		"it built on another commit": {func(t *wire.Txn, _ *Scheduler, _ *Queued) { t.Conditions[0].Source = &wire.Source{Timestamp: 1} }, false},
	} {
		s, last, txn := afterAnAdd()
		c.change(txn, s, last)
		whole := plan(t, txn)
		whole.Share()
		require.Equal(t, c.assumes, s.Assumes(whole), name)
	}
}

// X8: a queue that never empties would otherwise carry the assumption until the counter overflows.
func TestCommitsBehindOneThatFoundLittleRoomShowNoCounter(t *testing.T) {
	s, first, _ := afterAnAdd()
	s.Queue.Add(&Queued{ID: &wire.TxnID{Anchor: hotKey, Born: 1, Nonce: 2}, Keys: first.Keys, Writes: first.Writes, Counters: first.Counters, Expires: time.Hour})
	require.Empty(t, s.Decided(first, false))
	_, counters := s.Show(&wire.Row{Key: hotKey}, 0)
	require.Empty(t, counters)
}

// X8
func TestCommitThatAssumesAgreesWithNoOtherRead(t *testing.T) {
	for _, assumes := range []bool{false, true} {
		s, c, txn := afterAnAdd()
		c.Assumes, c.Origin = assumes, s.Queue.OriginOf(c.ID, plan(t, txn))
		_, wait := s.Agrees(hotKey, &wire.Beside{Keys: []uint32{wire.KeyHash([]byte("uother"))}})
		require.Equal(t, assumes, wait != nil)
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
