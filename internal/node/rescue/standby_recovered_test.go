package rescue_test

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/test/known"
)

// S7, in all of this file.

func (c *cluster) awaitApplied(link waybill.Link) {
	for status := must(c.db.Standby(c.ctx)); status.Applied < link.End; status = must(c.db.Standby(c.ctx)) {
		require.NotErrorIs(c.t, status.Problem, waybill.ErrRefused, "the standby has stopped: %v", status.Problem)
		time.Sleep(poll)
	}
}

// lagAsStandby makes it seem that the first node's replica of a key has got no link since a time, nor that key.
func (c *cluster) lagAsStandby(missed []byte, shown waybill.Timestamp) {
	missed = keys.User(missed)
	c.lag(missed, shown)
	c.alter(span.Key(missed), func(store *server.Stopped, m command.Machine) {
		m.State = m.State.WithStandby(func(s *command.Standby) { s.Complete, s.Shown = uint64(shown), uint64(shown) })
		require.NoError(c.t, store.Engine.Remove(span.Key(missed), replica.Locals(m)...))
	})
}

func TestRecoveredStandbyIsPromotedOnlyOnceItHasAddedKeysAgain(t *testing.T) {
	var down atomic.Bool
	c := start(t, 3, func(cfg *server.Config) {
		cfg.Blobs = func(ctx context.Context, url string) (blob.Store, error) {
			if down.Load() {
				return nil, waybill.ErrPermissionDenied
			}
			return blob.Open(ctx, url)
		}
	})
	p := c.startPrimary()
	c.stopThird()
	first := must(p.Backup(c.ctx, p.url, waybill.BackupOptions{Span: new(waybill.Prefix("always"))}))
	must(c.db.StartStandby(c.ctx, p.url))
	c.awaitApplied(first)
	must(p.Exec(c.ctx, payment(2)))
	must(p.Backup(c.ctx, p.url, waybill.BackupOptions{Span: &waybill.Span{}}))
	for err := error(nil); !errors.Is(err, waybill.ErrNotCovered); time.Sleep(poll) {
		require.NoError(t, c.ctx.Err())
		_, err = c.db.AsOf(first.End).Get(c.ctx, key(2))
	}
	ordered := must(policy.Read(c.ctx, c.KV(0), noGossip{}))
	ordered.Revision, ordered.Standby.Order = ordered.Revision+1, &api.PromoteStandbyRequest{Order: math.MaxInt64, AsApplied: true} // Its number is from after any stop.
	c.lagAsStandby(key(2), first.End)
	// The order is there when the job wakes.
	store := must(server.OpenStopped(c.Disk(0), servertest.Dir))
	heard := must(store.LoadMembers())
	heard.Policy = ordered
	require.NoError(t, member.Save(c.Disk(0), store.Members, heard))
	require.NoError(t, store.Close())
	down.Store(true)
	c.rescue(2, 3)

	for must(policy.Read(c.ctx, c.KV(0), noGossip{})).Standby.Refusal == nil {
		time.Sleep(poll)
	}
	require.NotContains(t, []string{"promoting", "promoted"}, must(c.db.Standby(c.ctx)).State)
	down.Store(false)
	c.awaitApplied(must(p.Backup(c.ctx, p.url, waybill.BackupOptions{})))
	must(c.db.PromoteStandby(c.ctx, waybill.PromoteOptions{Mode: waybill.Drill, AsApplied: true}))
	require.Equal(t, must(p.Fingerprint(c.ctx, waybill.Span{})), c.sum())
}

func TestRecoveredStandbyGoesOnFollowing(t *testing.T) {
	c := start(t, 3)
	p := c.startPrimary()
	c.follow(p)
	first := must(c.db.Standby(c.ctx)).Applied
	must(p.Exec(c.ctx, payment(2)))
	c.awaitApplied(must(p.Backup(c.ctx, p.url, waybill.BackupOptions{})))
	c.lagAsStandby(key(2), first)
	c.rescue(2, 3)

	must(p.Exec(c.ctx, payment(3)))
	c.awaitApplied(must(p.Backup(c.ctx, p.url, waybill.BackupOptions{})))
	must(c.db.PromoteStandby(c.ctx, waybill.PromoteOptions{Mode: waybill.Drill}))
	require.Equal(t, must(p.Fingerprint(c.ctx, waybill.Span{})), c.sum())
}

func TestStandbyThatLostAWholeRangeGoesOnFollowing(t *testing.T) {
	c := start(t, 3)
	p := c.startPrimary()
	require.NoError(t, c.db.Split(c.ctx, key(1)))
	c.follow(p)
	c.Stop(0)
	c.dropReplica(0, key(1))
	c.rescue(2, 3)
	_, err := c.db.Put(c.ctx, key(1), []byte("the standby's own"))
	require.ErrorIs(t, err, waybill.ErrReadOnly)

	must(p.Put(c.ctx, key(0), []byte("later")))
	c.awaitApplied(must(p.Backup(c.ctx, p.url, waybill.BackupOptions{})))
	must(c.db.PromoteStandby(c.ctx, waybill.PromoteOptions{Mode: waybill.Drill}))
	require.Equal(t, must(p.Fingerprint(c.ctx, waybill.Span{})), c.sum())
}

func TestStandbyThatIsLeftWithHalfOfAFirstLoadGoesOnFollowing(t *testing.T) {
	if known.Issue(t, "A recovered standby does not go on from an unfinished first load or promotion", `the standby has stopped: .*is not where job`) {
		return
	}
	c := start(t, 3)
	p := c.startPrimary()
	require.NoError(t, c.db.Split(c.ctx, key(1)))
	c.follow(p)
	c.Stop(0)
	unused := span.Key(keys.User(key(2)))
	c.alter(unused, func(store *server.Stopped, m command.Machine) {
		m.State = m.State.WithStandby(func(s *command.Standby) { s.Complete, s.Shown = 0, 0 })
		require.NoError(t, store.Engine.Remove(unused, replica.Locals(m)...))
	})
	c.rescue(2, 3)
	c.awaitApplied(must(p.Backup(c.ctx, p.url, waybill.BackupOptions{})))
}

// The survivor's replica of one range had begun a promotion, which that of the cluster's own tables never heard of.
func TestStandbyThatIsLeftWithHalfOfAPromotionGoesOnFollowing(t *testing.T) {
	if known.Issue(t, "A recovered standby does not go on from an unfinished first load or promotion", `the standby has stopped: .*is not where job`) {
		return
	}
	c := start(t, 3)
	p := c.startPrimary()
	require.NoError(t, c.db.Split(c.ctx, key(1)))
	c.follow(p)
	c.Stop(0)
	unused := span.Key(keys.User(key(2)))
	c.alter(unused, func(store *server.Stopped, m command.Machine) {
		m.State = m.State.WithStandby(func(s *command.Standby) { s.Phase = command.Standby_REWINDING })
		require.NoError(t, store.Engine.Remove(unused, replica.Locals(m)...))
	})
	c.rescue(2, 3)
	must(p.Exec(c.ctx, payment(2)))
	c.awaitApplied(must(p.Backup(c.ctx, p.url, waybill.BackupOptions{})))
}
