package share

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// N5. In a whole cluster, the index may happen to end before the range serves.
func TestChangedRangeAwaitsOnlyTheIndexesOverItsRows(t *testing.T) {
	awaited := func(prefix string) *wire.Index {
		w := work{Share: &Share{Indexes: []*wire.Index{{Id: 1, Prefix: []byte(prefix)}}}, now: 5}
		m := command.NewMachine(&command.State{Range: &wire.Descriptor{Start: keys.User([]byte("m")), End: keys.User([]byte("t"))}}, 1)
		w.outdateIndexes(&m)
		return m.State.Outdated()
	}
	require.NotNil(t, awaited("s/"))
	require.Nil(t, awaited("a/"))
}
