package holder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// X4: a call may outlast a lease, and the write that it waited for may have been lost with that.
func TestCommitConflictsWithAWriteThatItWaitedForOnlyIfThatIsDurable(t *testing.T) {
	key := []byte("um")
	plan, err := txn.NewPlan(&wire.Txn{ReadTimestamp: 10, Reads: []*wire.Span{{Start: key}}})
	require.NoError(t, err)
	for durable, want := range map[bool][]byte{true: key, false: nil} {
		h := committer{core: &core{env: &Env{DiskFull: func(wire.StoreID) bool { return false }}}}
		h.open(rangeOf(7, "uc", "up"), &granted{})
		c := &Call{Request: &wire.Request{Key: key}, overtaker: &txn.Intent{Timestamp: 20, Writes: []*command.Version{{Key: key}}, Durable: durable}}
		e, v := h.enter(c, plan, nil, nil, 30)
		require.False(t, v.stops())
		require.Equal(t, want, e.contested)
	}
}

// X4, X15: if it waited for the round that stores the part, its own other parts would be in others' way as long.
func TestCommitConflictsWithAPartAsSoonAsThatIsWritten(t *testing.T) {
	key := []byte("um")
	plan, err := txn.NewPlan(&wire.Txn{ReadTimestamp: 10, Reads: []*wire.Span{{Start: key}}})
	require.NoError(t, err)
	h := committer{core: &core{env: &Env{DiskFull: func(wire.StoreID) bool { return false }, Mono: func() time.Duration { return 0 }}}}
	h.open(rangeOf(7, "uc", "up"), &granted{})
	part := h.addPart(&command.Part{Vote: 20, Attempt: &wire.Attempt{}, Writes: []*command.Version{{Key: key}}})
	c := &Call{Request: &wire.Request{Key: key}}
	_, v := h.enter(c, plan, nil, nil, 30)
	require.True(t, v.stops())

	h.txns.Intents.Decide(part, 20)
	h.txns.Intents.Resolve(part)
	e, v := h.enter(c, plan, nil, nil, 30)
	require.False(t, v.stops())
	require.Equal(t, key, e.contested)
}
