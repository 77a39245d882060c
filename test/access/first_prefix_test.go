package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/test/known"
)

// Bug 1546.
func TestRepeatAfterARestartWithAFirstPrefix(t *testing.T) {
	if known.Issue(t, "A repeat applies again if its program restarted with a certificate that gained or lost prefixes", "the repeat has applied") {
		return
	}
	c := startCluster(t, 1)
	for _, subject := range []auth.Subject{{Name: team.Name, Role: auth.Write}, team} {
		result, err := c.issue(subject).db().Exec(t.Context(), waybill.NewTxn().Add([]byte("own/n"), 1).WithID("order-1"))
		require.NoError(t, err)
		require.Equal(t, "1", string(result.Counters[0].Value), "the repeat has applied")
	}
}
