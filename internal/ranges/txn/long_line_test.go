package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// Thousands of adds may meet a full line, under the lock that its parts need to be written. A look at any part but the last two panics here.
func TestAddThatMeetsAFullLineLooksOnlyAtItsEnd(t *testing.T) {
	var table Table
	counter := []byte("ucounter")
	adder := func(anchor string) *Plan {
		p := plan(t, &wire.Txn{Writes: []*wire.Write{{Key: counter, Kind: wire.Write_ADD, Delta: 1, Commutes: true}}})
		p.Anchor = []byte(anchor)
		p.Share()
		return p
	}
	for i := range uint64(wire.MaxSharers) {
		p := adder(fmt.Sprint("uanchor", i%2))
		table.Add(&Intent{Timestamp: 1 + i, Writes: p.Writes, Part: &command.Part{Id: &wire.TxnID{Anchor: p.Anchor}, Attempt: &wire.Attempt{Nonce: 1 + i}, Adds: p.Adds}})
	}
	line := table.sharers.of(counter)
	unwritten, aborted := line[len(line)-2], line[len(line)-1]
	table.Resolve(aborted)
	clear(line[:len(line)-2])
	require.NotPanics(t, func() {
		require.Same(t, unwritten, table.Blocker(adder("uanother")))
		require.Same(t, unwritten, table.Past(anyTime).PreparedWriter(counter, nil, anyTime))
		require.True(t, table.Shared(adder("uanother")))
	})
}
