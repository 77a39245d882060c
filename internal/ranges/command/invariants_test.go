package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestStateFromAStaleCopyIsNoSuccessor(t *testing.T) {
	whole := &State{Range: &wire.Descriptor{Id: 1, Start: []byte("a"), End: []byte("z")}, LostUntil: 5}
	left, right := whole.Split([]byte("m"), 2, false)
	require.NoError(t, whole.checkSuccessor(left))
	require.NoError(t, left.checkSuccessor(left.Absorb(right)))
	require.ErrorContains(t, left.checkSuccessor(whole), "generation fell")
	require.ErrorContains(t, whole.checkSuccessor(right), "became range 2")
	require.ErrorContains(t, whole.checkSuccessor(&State{Range: whole.Range}), "lost_until fell")
}
