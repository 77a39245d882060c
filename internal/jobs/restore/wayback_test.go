package restore_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// Bug 2304, I9.
func TestAbortIsLeftForTheLastReleaseUntilTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*cluster){
		"after a backup": func(c *cluster) { c.backUp() },
		"in storage that is far away": func(c *cluster) {
			c.backUp()
			c.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
				if call.Op == blobtest.OpPutIfAbsent {
					pace.Sleep(ctx, 500*time.Millisecond)
				}
				return ctx.Err()
			})
		},
		"during the first backup": func(c *cluster) {
			writing := c.gate(1, func(call blobtest.Call) bool {
				return call.Op != blobtest.OpList && strings.Contains(call.Name, chain.ObjectsPrefix)
			})
			require.NoError(c.t, failureOf(c.db.StartBackup(c.t.Context(), chainURL, waybill.BackupOptions{})))
			writing.await(c.t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, 1, beforeUpgrade)
			prepare(c)
			id := c.hold(state{"m/1": "v"})
			require.NoError(t, c.db.AbortImport(t.Context(), id))
			marker, err := c.store(chainURL).Get(t.Context(), fmt.Sprint("aborted/", id))
			require.NoError(t, err)
			var outcome chainpb.Outcome
			require.NoError(t, chain.Decode(marker, &outcome))
			require.EqualValues(t, id, outcome.Import)
			require.NotZero(t, outcome.GetAborted())
		})
	}
}

func TestStorageThatHangsFailsNoAbortDuringAnUpgrade(t *testing.T) {
	c := seeded(t, 1, beforeUpgrade)
	c.backUp()
	id := c.hold(state{"m/1": "v"})
	saved := c.copyDisks(0)
	marking := c.gate(1, func(call blobtest.Call) bool { return strings.Contains(call.Name, "aborted/") })
	began := time.Now()
	require.NoError(t, c.db.AbortImport(c.patience(), id))
	require.Less(t, time.Since(began), 5*time.Second)
	marking.await(t)

	c.putBack(saved)
	require.ErrorIs(t, failureOf(c.db.CommitImport(c.patience(), id)), waybill.ErrRefused)
	require.Empty(t, c.scan("m/"))
}
