package rescue_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/keys"
)

// P9, U7: the cluster grows again at the lost nodes' addresses, and is off when the copy starts.
func TestCopyOfTheOnlySurvivorServesNothingOld(t *testing.T) {
	c := start(t, 3)
	c.rescue(2, 3)
	c.put(key(1), "old")
	copied := c.CopyDisk(0)
	c.Wipe(1)
	c.Wipe(2)
	c.Admit(1, 2)
	c.awaitHealth()
	c.put(key(1), "acknowledged")
	c.Stop(1)
	c.Stop(2)
	c.SetDisk(0, copied)
	c.Launch(0)
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	row, err := c.KV(0).Get(ctx, keys.User(key(1)), 0)
	require.Error(t, err, "it read %q", row.GetValue())

	c.Launch(1)
	c.Launch(2)
	c.awaitHealth()
	require.Equal(t, "acknowledged", string(must(c.db.Get(c.ctx, key(1)))))
}
