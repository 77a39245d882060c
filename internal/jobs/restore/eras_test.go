package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// usesOf makes every kind of request that builds on what a reader saw, who has a time and a cursor.
func (c *cluster) usesOf(at waybill.Timestamp, cursor waybill.Cursor) map[string]error {
	ctx := c.patience()
	load := func(key string, o waybill.ImportOptions) error {
		o.OnExisting, o.UnchangedSince, o.ReadIn = waybill.ReplaceExisting, at, c.db.Cluster()
		return failureOf(c.db.ImportRows(ctx, func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: []byte(key)}, nil) }, o))
	}
	follow := func(o waybill.FeedOptions) error {
		o.Follow = true
		for _, err := range c.db.Feed(ctx, waybill.Span{}, o) {
			return err
		}
		return nil
	}
	return map[string]error{
		"changes since the time":   failureOf(c.resume(at)),
		"changes from the cursor":  failureOf(c.resume(cursor)),
		"follow from the time":     follow(startAt(at)),
		"follow from the cursor":   follow(startAt(cursor)),
		"commit":                   c.commitOn(c.db, at, "a"),
		"commit across ranges":     c.commitOn(c.db, at, "b", "y"),
		"import":                   load("c", waybill.ImportOptions{}),
		"dry run of an import":     load("d", waybill.ImportOptions{DryRun: true}),
		"replacement of some keys": load("e", waybill.ImportOptions{ReplaceSpan: new(waybill.Prefix("e"))}),
	}
}

// S11, F2, F5. Each loss is given what a reader does in the history to be lost, and returns the cluster that goes on.
func TestEveryUseOfALostTimeIsRefusedAfterEveryKindOfLoss(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(t *testing.T, read func(*cluster)) *cluster{
		"a recovery": func(t *testing.T, read func(*cluster)) *cluster {
			c := seeded(t, 3)
			lose := c.lag(2)
			read(c)
			lose()
			return c
		},
		"the disks of some ranges": func(t *testing.T, read func(*cluster)) *cluster {
			c := apart(t)
			saved := ofUsers(c.coldCopy())
			read(c)
			c.awaitGossipOfRuns()
			c.putBack(saved)
			return c
		},
		"all disks": func(t *testing.T, read func(*cluster)) *cluster {
			c := seeded(t, 1)
			saved := c.coldCopy()
			read(c)
			c.putBack(saved)
			return c
		},
		"all disks, as a backup has found": func(t *testing.T, read func(*cluster)) *cluster {
			c := seeded(t, 1)
			saved := c.copyDisks(0)
			read(c)
			c.backUp()
			c.putBack(saved)
			c.backUp()
			return c
		},
		"a primary": func(t *testing.T, read func(*cluster)) *cluster {
			primary := seeded(t, 1)
			primary.backUp()
			c := start(t, 1, primary.blobs)
			read(primary)
			c.takeOver(t.Context())
			c.declareAlone()
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			var at waybill.Timestamp
			var cursor waybill.Cursor
			c := lose(t, func(c *cluster) {
				c.write(state{"m": "lost"})
				at, cursor = c.bare(), c.scanned()
			})
			require.Empty(t, c.scan("m"))
			c.split("x")
			for use, err := range c.usesOf(at, cursor) {
				assert.True(t, api.HasCode(err, api.Code_NOT_COVERED) || api.HasCode(err, api.Code_CONFLICT), "%s: %v", use, err)
			}
			if name != "all disks" { // Only there does nothing but the stop of all nodes tell.
				assert.ErrorIs(t, failureOf(c.resume(unproven(at))), waybill.ErrNotCovered)
			}

			// A range doubts a moment beyond the finding of its loss too.
			c.eventually("a time of the new history", func() bool {
				at, cursor = c.now("").at, c.scanned()
				return failureOf(c.resume(at)) == nil
			})
			for use, err := range c.usesOf(at, cursor) {
				assert.NoError(t, err, use)
			}
		})
	}
}

// S11: a library before protocol 6 does not say whether its feed has a cursor.
func TestEarlierLibrarysFeedIsRefusedATimeThatWasPutBack(t *testing.T) {
	c := seeded(t, 1)
	saved := c.coldCopy()
	lost := c.bare()
	c.putBack(saved)
	old, err := route.Open(t.Context(), c.Endpoints(), rpc.Options{Protocol: protocol.Versions{Oldest: protocol.V5, Newest: protocol.V5}})
	require.NoError(t, err)
	defer old.Close()
	follow := func(since waybill.Timestamp) error {
		export := &wire.Export{Start: uint64(since), End: uint64(c.now("").at), ChangesOnly: true, Authors: true}
		return failureOf(old.Do(c.patience(), &wire.Request{Key: keys.Users.Start, End: keys.Users.End, Export: export}))
	}
	require.NoError(t, follow(c.bare()))
	require.ErrorContains(t, follow(lost), "all nodes were down", "the feed went on from lost history")
}

func TestImportSinceALostTimeIsRefusedAtOnceAfterARecovery(t *testing.T) {
	c := seeded(t, 3)
	lose := c.lag(2)
	at := c.now("").at
	lose()
	c.scan("m")
	began := time.Now()
	_, err := c.db.ImportRows(c.patience(), func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: []byte("m")}, nil) },
		waybill.ImportOptions{OnExisting: waybill.ReplaceExisting, UnchangedSince: at})
	require.ErrorIs(t, err, waybill.ErrNotCovered)
	require.Less(t, time.Since(began), 25*time.Second)
}
