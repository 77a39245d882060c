package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

func TestOnlyProblemsOfNodesAndReplicasKeepANodeFromStopping(t *testing.T) {
	require.True(t, healthy().judge().NodeMayStop)
	away := api.Errorf(api.Code_UNAVAILABLE, "away")
	oldBackup := func(f *findings) {
		f.backups, f.now = []*backup.Health{{URL: "s3://b/p", End: 1}}, hlc.Add(1, 169*time.Hour)
	}
	wantFive := func(f *findings) {
		f.nodes = append(f.nodes, &api.Node{Id: 4, Live: true}, &api.Node{Id: 5, Live: true})
		f.voters = balance.VotersOf(&wire.Policy{ClusterVersion: protocol.Newest}, []string{"a", "b", "c", "d", "e"}, true)
		f.ranges[0].Range.Start, f.ranges[0].Range.End = keys.Systems.Start, keys.Systems.End
	}
	for name, c := range map[string]struct {
		spoil   func(*findings)
		mayStop bool
	}{
		"an old backup":     {oldBackup, true},
		"a failing purge":   {func(f *findings) { f.purges = []string{"It fails."} }, true},
		"a stopped standby": {func(f *findings) { f.standby = &api.StandbyStatus{Problem: api.AsError(away)} }, true},
		"a fence": {func(f *findings) {
			f.stop = &wire.Stop{Phase: wire.Stop_FENCED, Word: &chainpb.Word{Kind: chainpb.Word_FENCE}}
		}, true},
		"three of five": {wantFive, true},

		"two of five":                {func(f *findings) { wantFive(f); f.ranges[0].Range.Replicas[2].Role = wire.Replica_LEARNER }, false},
		"three of five, one behind":  {func(f *findings) { wantFive(f); f.ranges[0].Current = []wire.StoreID{1, 2} }, false},
		"a silent node":              {func(f *findings) { f.nodes[2].Live = false }, false},
		"an old backup, and a clock": {func(f *findings) { oldBackup(f); f.nodes[1].ClockBad = true }, false},
		"replicas that differ":       {func(f *findings) { f.mismatches = []string{"They differ."} }, false},
		"unreadable tables":          {func(f *findings) { f.tablesErr = away }, false},
	} {
		f := healthy()
		c.spoil(&f)
		status := f.judge()
		require.NotEmpty(t, status.Problems, name)
		require.Equal(t, c.mayStop, status.NodeMayStop, "%s: %q", name, status.Problems)
	}
}
