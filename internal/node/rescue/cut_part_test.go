package rescue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// Bug 1001: node 1 misses two splits, and has a part that writes between them and has read beyond the second.
func TestPartOfACutRangeKeepsOnlyItsReadsInThatRange(t *testing.T) {
	c := start(t, 3)
	c.awaitHealth()
	c.Stop(0)
	require.NoError(t, c.db.Split(c.ctx, key(1), key(2)))
	c.Stop(1)
	c.Stop(2)
	c.dropReplica(1, key(1))
	between := span.Span{Start: keys.User(key(1)), End: keys.User(key(2))}
	part := &command.Part{
		Key: between.Start, Id: &wire.TxnID{Anchor: between.End}, Attempt: &wire.Attempt{Nonce: 1}, Vote: 2,
		Reads: []*wire.Span{{Start: between.Start, End: keys.User(key(3))}}, Writes: []*command.Version{{Key: between.Start}},
	}
	name := command.PartRecord(part)
	c.alter(between, func(store *server.Stopped, _ command.Machine) {
		batch := store.Engine.NewBatch()
		defer batch.Close()
		batch.SetRecord(name.Kind, name.Key, name.Id, command.Encode(part))
		require.NoError(t, batch.Commit())
	})
	require.NoError(t, server.Apply(c.ctx, c.planFor(3), c.Disk(0), servertest.Dir))
	require.NoError(t, carryOut(c.ctx, c.Cluster))

	var kept command.Part
	c.alter(between, func(store *server.Stopped, _ command.Machine) {
		require.NoError(t, kept.UnmarshalVT(must(store.Engine.Record(name.Kind, name.Key, name.Id))))
	})
	require.Len(t, kept.Writes, 1)
	require.Len(t, kept.Reads, 1)
	require.Equal(t, between, kept.Reads[0].Span())
}
