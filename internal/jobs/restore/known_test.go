package restore_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// B14, in all of this file.

func TestStatusNamesDamageUntilItIsMendedOrExpired(t *testing.T) {
	c := seeded(t, 1)
	c.threeLinks()
	first := c.catalog().Links()[0]
	putBack := c.spoil(first.Root[0].Object)
	require.ErrorIs(t, c.verify(), waybill.ErrDamaged)
	var last waybill.Link
	for range 3 {
		last = c.backUpInFull()
	}
	awaitNamed := func(want bool) {
		c.eventually(fmt.Sprint("damage in the status: ", want), func() bool {
			problems, notes := c.health()
			return strings.Contains(problems+notes, "An earlier chain") == want
		})
	}
	awaitNamed(true)
	putBack()
	require.NoError(t, c.verify())
	awaitNamed(false)
	c.lose(first.Name())
	awaitNamed(true)
	c.expire(last.End, true)
	awaitNamed(false)
}

func TestVerifySaysIfItCouldLeaveNoNote(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	c.spoil(c.catalog().Links()[0].Root[0].Object)
	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpPut {
			return waybill.ErrPermissionDenied
		}
		return nil
	})
	err := c.verify()
	require.Equal(t, api.Code_DAMAGED, api.AsError(err).Code)
	require.ErrorContains(t, err, "no note of this could be left")
}

func TestLostLastLinkStaysKnownAfterTheNextFullBackup(t *testing.T) {
	c := seeded(t, 1)
	within := c.threeLinks()
	last := c.catalog()[0].Last()
	putBack := c.lose(last.Name())
	c.remove(last.ID().HeadName())
	c.backUpInFull()

	require.ErrorContains(t, c.verify(), last.Name())
	c.requireRestores(within[2], c.at("the latest", waybill.Latest))
	putBack()
	require.NoError(t, c.verify())
}

func TestStatusNamesALostLastLinkAfterTwoFullBackups(t *testing.T) {
	c := seeded(t, 1)
	c.threeLinks()
	last := c.catalog()[0].Last()
	c.remove(last.Name(), last.ID().HeadName())
	c.backUpInFull()
	c.backUpInFull()

	problems, notes := c.health()
	require.ErrorContains(t, c.verify(), last.Name())
	require.Contains(t, problems+notes, "An earlier chain", "status names no damage")
}
