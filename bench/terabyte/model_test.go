package terabyte

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// These ratios do not depend on the store's size. Its cache is half above proportion, since more of a small tree is in its upper runs.
func TestWorkFollowsWhatChanged(t *testing.T) {
	const share = 100
	m, err := Load(Options{TB: 1.0 / share, Scale: 32, CacheBytes: 12 << 30 / share})
	require.NoError(t, err)
	var d Day
	for range 3 {
		d, err = m.Run(t.Context())
		require.NoError(t, err)
	}
	get, timeline, err := m.ColdReads(3000)
	require.NoError(t, err)
	t.Logf("%+v, %.2f reads a get, %.2f a timeline", d, get, timeline)
	require.Less(t, d.Space, 1.15)
	require.Less(t, d.Written, 15.0)
	require.Less(t, (d.CollectionGB+d.SamplesGB)/d.StoredGB, 0.15)
	require.Less(t, get, 1.2)
	require.Less(t, timeline, 2.0)
	start, err := m.Restart(t.Context())
	require.NoError(t, err)
	require.Less(t, start.Get, 1.2)
	require.NoError(t, m.Close())
}
