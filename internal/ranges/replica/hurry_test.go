package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/holder"
)

func TestATickEndsUrgencyOnlyAfterAHandoff(t *testing.T) {
	const self, other = 1, 2
	staysUrgent := func(hinted wire.StoreID, serving *holder.Holder) bool {
		r := &Replica{env: &Env{}}
		r.env.Store, r.hint.Holder, r.election.leaving = self, hinted, hinted == 0
		r.serving.Store(serving)
		r.urgent.Store(true)
		r.Tick(0)
		return r.Urgent()
	}
	require.True(t, staysUrgent(0, nil))
	require.True(t, staysUrgent(self, nil))
	require.False(t, staysUrgent(self, &holder.Holder{}))
	require.False(t, staysUrgent(other, nil))
}
