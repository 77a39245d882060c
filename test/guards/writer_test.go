//go:build linux

package guards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// The Go client joins reads that overlap, but the node, which cuts each read at every range's bound, must not rely on that.
func TestCommitThatRepeatsAWideReadStaysWithinTheCap(t *testing.T) {
	c := startCluster(t, 1)
	db := c.open()
	var bounds [][]byte
	for i := range 200 {
		bounds = append(bounds, fmt.Appendf(nil, "k%03d", i))
	}
	require.NoError(t, db.Split(t.Context(), bounds...))
	now, err := db.Now(t.Context())
	require.NoError(t, err)

	anchor := keys.User([]byte("a"))
	txn := &wire.Txn{ReadTimestamp: uint64(now), Reads: slices.Repeat([]*wire.Span{wire.NewSpan(keys.Users)}, 100_000)}
	commit := &wire.Commit{Id: &wire.TxnID{Anchor: anchor, Born: uint64(now), Nonce: 1}, Txn: txn}
	stream, got := c.stream(within(t, 30*time.Second), nil), &wire.ResponseBatch{}
	for err = stream.Send(&wire.RequestBatch{Requests: []*wire.Request{{Id: 1, Key: anchor, Commit: commit}}}); err == nil && len(got.Responses) == 0; {
		err = stream.Recv(got)
	}
	require.NoError(t, err)
}
