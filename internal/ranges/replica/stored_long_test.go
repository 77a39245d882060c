package replica

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// An earlier release could commit such a state, so a log may have one.
func TestStateThatIsLongerThanAValueOfTheEngineApplies(t *testing.T) {
	engine, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Dir: "engine", CacheBytes: 1 << 20, MemTableBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer engine.Close()
	apply := func(state *command.State) (pieces int) {
		require.NoError(t, WriteStopped(t.Context(), engine, command.NewMachine(state, 1), &command.Command{State: state}))
		require.NoError(t, DropSparePieces(engine))
		require.NoError(t, engine.Flush())
		m, err := Load(engine.Local, state.Range.Id)
		require.NoError(t, err)
		require.True(t, string(command.Encode(state)) == string(command.Encode(m.State)), "the state reads back changed") //nolint:testifylint // A diff would have 128 MiB.
		require.NoError(t, engine.Locals([]byte{piecePrefix}, func(_, _ []byte) error { pieces++; return nil }))
		return pieces
	}
	d := &wire.Descriptor{Id: 5, Start: []byte("a"), End: []byte("z")}
	long, bounds := &command.State{Range: d}, []*wire.Span{{Start: make([]byte, api.MaxKeyBytes), End: make([]byte, api.MaxKeyBytes)}}
	for id := range uint64(entry.MaxBytes / (2 * api.MaxKeyBytes)) {
		long.Imports = append(long.Imports, &command.Import{Id: id, Spans: bounds})
	}
	require.Positive(t, apply(long))
	require.Zero(t, apply(&command.State{Range: d}))
}
