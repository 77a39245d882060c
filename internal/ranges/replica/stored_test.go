package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Any bytes are either refused, or give a state and an entry that apply without lowering the floor, and
// leave a state that reads back the same.
func FuzzStateAndCommand(f *testing.F) {
	state := &command.State{Range: &wire.Descriptor{Id: 5, Start: []byte("a"), End: []byte("z"), Replicas: []*wire.Replica{{Store: 1, Serial: 1}}}}
	progress := &command.Progress{Index: 9, Term: 2, LeaseTerm: 2, Floor: 100}
	left, right := state.Split([]byte("k"), 6, false)
	for _, c := range []*command.Command{
		{Sequence: 1, Timestamp: 101, Fresh: true, Writes: []*command.Version{{Key: []byte("m")}}, Records: []*command.Record{{Key: []byte("m")}}},
		{Sequence: 1, State: left, Right: right},
		{Sequence: 1, Ingest: &command.Ingest{Import: 1, Span: wire.NewSpan(left.Range.Span())}},
		{Sequence: 1, Ingest: &command.Ingest{Import: 1}},
		{Acquire: &command.Acquire{Holder: 1, PriorTerm: 2}},
	} {
		f.Add(command.Encode(state), command.Encode(progress), command.Encode(c), false)
	}
	f.Fuzz(func(t *testing.T, state, progress, data []byte, wrapped bool) {
		m, err := Decode(state, progress)
		if err != nil {
			require.True(t, api.HasCode(err, api.Code_DAMAGED) || api.HasCode(err, api.Code_REFUSED), err)
			return
		}
		entry := raftlog.Entry{Data: data}
		if wrapped {
			entry.Type = raftpb.EntryConfChangeV2
		}
		c, err := consensus.Decode(entry)
		if err != nil {
			return
		}
		floor := m.Progress.Floor
		m.Apply(10, 2, c)
		require.GreaterOrEqual(t, m.Progress.Floor, floor)
		locals := Locals(m)
		again, err := Decode(locals[0].Value, locals[1].Value)
		require.NoError(t, err)
		require.Equal(t, locals, Locals(again))
	})
}
