package rescue_test

import (
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// Bug 4013, in all of this file.

// tellPolicy has a copy of a disk hear of the present policy, and of nothing else.
func (c *cluster) tellPolicy(disk *crashfs.FS) {
	store := must(server.OpenStopped(disk, servertest.Dir))
	heard := must(store.LoadMembers())
	heard.Policy = must(policy.Read(c.ctx, c.KV(0), noGossip{}))
	require.NoError(c.t, member.Save(disk, store.Members, heard))
	require.NoError(c.t, store.Close())
}

func TestSurvivorThatMissedAStandbysStartTakesNoWrite(t *testing.T) {
	c := start(t, 3)
	c.awaitHealth()
	behind := c.CopyDisk(0)
	c.follow(c.startPrimary())
	c.tellPolicy(behind)
	c.SetDisk(0, behind)
	require.True(t, c.rescue(2, 3).Following())

	_, err := c.db.Put(c.ctx, key(1), []byte("the standby's own"))
	require.ErrorIs(t, err, waybill.ErrReadOnly)
	_, err = c.db.Get(c.ctx, key(1))
	require.ErrorIs(t, err, waybill.ErrNotCovered, "the primary has this row")
}

func TestNoRangeGoesOnFromAReplicaThatMissedARejoin(t *testing.T) {
	c := start(t, 3)
	p := c.startPrimary()
	c.follow(p)
	must(c.db.PromoteStandby(c.ctx, waybill.PromoteOptions{Mode: waybill.Drill}))
	c.put(key(1), "drill")
	behind := c.CopyDisk(0)
	must(c.db.Rejoin(c.ctx, p.url, waybill.RejoinOptions{Save: discard}))
	c.awaitApplied(must(p.Backup(c.ctx, p.url, waybill.BackupOptions{})))
	c.tellPolicy(behind)
	following := must(server.Survey(c.CopyDisk(0), servertest.Dir))
	must(c.db.PromoteStandby(c.ctx, waybill.PromoteOptions{Mode: waybill.Drill}))
	promoted := must(server.Survey(c.CopyDisk(0), servertest.Dir))

	outdated := must(server.Survey(behind, servertest.Dir))
	_, err := rescue.NewPlan([]*rescue.Survey{outdated}, []uint32{2, 3})
	require.ErrorContains(t, err, "has missed a standby's rejoin", "the own IDs have no other replica")

	ofUsers := func(r *rescue.Replica) bool { return keys.Users.Covers(r.Range().Span()) }
	for name, survey := range map[string]*rescue.Survey{"a standby": following, "a primary": promoted} {
		require.False(t, slices.ContainsFunc(c.plan([]*rescue.Survey{survey}, 2, 3).Changes, isEmpty), name)
		survey.Replicas[slices.IndexFunc(survey.Replicas, ofUsers)] = outdated.Replicas[slices.IndexFunc(outdated.Replicas, ofUsers)]
		plan := c.plan([]*rescue.Survey{survey}, 2, 3)
		require.Equal(t, keys.Users, plan.Changes[slices.IndexFunc(plan.Changes, isEmpty)].Span, name)
		require.Contains(t, strings.Join(plan.Advice(hlc.Format), "\n"), "has missed a rejoin", name)
	}
}

func isEmpty(c rescue.Change) bool { return c.From == nil }

func discard(givenUp iter.Seq2[waybill.Event, error]) error {
	for _, err := range givenUp {
		if err != nil {
			return err
		}
	}
	return nil
}
