package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// X8: a run has read the key other, which was written at 10. May it see a commit of the key hot that is under way?
func TestWhichChainsAgreeWithOtherReads(t *testing.T) {
	hot, other, third := []byte("uhot"), []byte("uother"), []byte("uthird")
	beside := &wire.Beside{Keys: []uint32{wire.KeyHash(other)}, Newest: 10}
	for name, c := range map[string]struct {
		change func(*wire.Txn, *Queue)
		agrees bool
	}{
		"a replay":                {func(*wire.Txn, *Queue) {}, true},
		"a blind write":           {func(t *wire.Txn, _ *Queue) { t.Reads, t.Conditions = nil, nil }, true},
		"it writes that key":      {func(t *wire.Txn, _ *Queue) { t.Writes = append(t.Writes, &wire.Write{Key: other}) }, false},
		"it read an older state":  {func(t *wire.Txn, _ *Queue) { t.ReadTimestamp = 9 }, false},
		"it has a condition":      {func(t *wire.Txn, _ *Queue) { t.Conditions = []*wire.Condition{{Key: third}} }, false},
		"it built on another key": {func(t *wire.Txn, _ *Queue) { t.Conditions[0].Key = third }, false},
		"it built on a failure": {func(_ *wire.Txn, q *Queue) {
			failed := &Queued{ID: &wire.TxnID{Nonce: 2}}
			q.Add(failed)
			q.Remove(failed, false)
		}, false},
	} {
		var s Scheduler
		txn := &wire.Txn{ReadTimestamp: 10, Reads: []*wire.Span{{Start: third}}, Writes: []*wire.Write{{Key: hot}},
			Conditions: []*wire.Condition{{Key: hot, Early: true, Chain: s.Queue.Chain()}}}
		c.change(txn, &s.Queue)
		id := &wire.TxnID{Anchor: hot, Born: 1, Nonce: 1}
		s.Queue.Add(&Queued{ID: id, Keys: [][]byte{hot}, Origin: s.Queue.OriginOf(id, plan(t, txn)), Expires: time.Hour})
		_, wait := s.Agrees(hot, beside)
		require.Equal(t, c.agrees, wait == nil, name)
	}
	here := []*command.Version{{Key: hot}}
	for i, everywhere := range [][]*command.Version{here, {{Key: hot}, {Key: other}}, nil} {
		var s Scheduler
		s.Intents.Add(&Intent{Timestamp: 5, Writes: here, Everywhere: everywhere})
		_, wait := s.Agrees(hot, beside)
		require.Equal(t, i == 0, wait == nil, "in the log, with %v", everywhere)
	}
}

// In a queue that is over a second long, every call is sent back at least once.
func TestChainOutlastsTheSendingBackOfALink(t *testing.T) {
	const leaves = time.Second
	var q Queue
	hot := []byte("uhot")
	link := func(nonce uint64, leaves time.Duration) *Queued {
		c := &Queued{ID: &wire.TxnID{Nonce: nonce}, Keys: [][]byte{hot}, Origin: Origin{key: hot}, Leaves: leaves, Expires: leaves + LockTime}
		q.Add(c)
		return c
	}
	first, second := link(1, leaves), link(2, time.Hour)
	require.Same(t, first, q.Ahead(second, leaves+LockTime/2))
	require.False(t, second.Doubtful)
	require.Nil(t, q.Ahead(second, leaves+LockTime), "its caller has gone")
}
