package job_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// Its caller tries another node after UNAVAILABLE, and would give up at CONFLICT.
func TestSubmissionThatItsNodeStopsBetweenTwoTriesIsUnavailable(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	m, read, other := manager(t, c, runner{}), keys.System("read", nil), keys.User([]byte("other"))
	err := m.SubmitAfter(t.Context(), job.Request{ID: api.NewJobID(), Kind: kind}, func(tx *kv.Tx) {
		_, _ = tx.Get(read)
		for _, key := range [][]byte{read, other} {
			_, err := c.KV(0).Put(t.Context(), key, nil)
			assert.NoError(t, err)
		}
		_, err := tx.GetForUpdate(other)
		assert.True(t, api.HasCode(err, api.Code_CONFLICT), "%v", err)
		m.Close()
	})
	require.Equal(t, api.Code_UNAVAILABLE, api.AsError(err).Code, "%v", err)
}
