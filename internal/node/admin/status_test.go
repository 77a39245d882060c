package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/jobs/backup"
)

func healthy() findings {
	return findings{
		settings: policy.Defaults(),
		nodes:    []*api.Node{{Id: 1, Live: true}, {Id: 2, Live: true}, {Id: 3, Live: true}},
		ranges: []*wire.Route{{Holder: 1, Current: []wire.StoreID{1, 2, 3}, Range: &wire.Descriptor{
			Id: 7, Start: keys.User([]byte("k")), Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}},
		}}},
	}
}

func TestEachFaultIsOneProblem(t *testing.T) {
	require.Empty(t, healthy().judge().Problems)
	for want, spoil := range map[string]func(*findings){
		"Node 2's clock": func(f *findings) { f.nodes[1].ClockBad = true },
		`No node serves 1 range: range 7 from "k"`:     func(f *findings) { f.ranges[0].Holder = 0 },
		"Fewer than 3 live nodes hold 1 range":         func(f *findings) { f.nodes[2].Life = 1 },
		"hold 1 range: range 7":                        func(f *findings) { f.ranges[0].Range.Replicas[2].Role = wire.Replica_LEARNER },
		"Node 3 is behind or out of touch in 1 range":  func(f *findings) { f.ranges[0].Current = []wire.StoreID{1, 2} },
		"Node 2 has restarted, and is not vouched for": func(f *findings) { f.nodes[1].Unvouched = true },
		"Nodes 2 and 3 are not in touch":               func(f *findings) { f.nodes[2].UnheardNodes = []uint32{2} },
		"its chain may not continue": func(f *findings) {
			f.backups, f.now = []*backup.Health{{URL: "s3://b/p", End: 1}}, hlc.Add(1, 169*time.Hour)
		},
		"Not all ranges could be checked": func(f *findings) { f.rangesErr = api.Errorf(api.Code_UNAVAILABLE, "away") },
	} {
		f := healthy()
		spoil(&f)
		problems := f.judge().Problems
		require.Len(t, problems, 1)
		require.Contains(t, problems[0], want)
	}
}

func TestUndecidedImportsAndBackupAgeAreNoted(t *testing.T) {
	f := healthy()
	f.jobs = []*api.Job{{Id: 9, Kind: "import", State: api.Job_HELD}}
	f.backups, f.now = []*backup.Health{{URL: "s3://b/p", End: 1}}, hlc.Add(1, time.Hour)
	status := f.judge()
	require.Empty(t, status.Problems)
	notes := strings.Join(status.Notes, "\n")
	require.Contains(t, notes, "waybill import abort 9")
	require.Contains(t, notes, "s3://b/p is 1h0m0s old")
}

func TestManySilentNodesAreSummedUp(t *testing.T) {
	f := healthy()
	for id := range uint32(100) {
		f.nodes = append(f.nodes, &api.Node{Id: 4 + id})
	}
	problems := f.judge().Problems
	require.Len(t, problems, maxExamples+1)
	require.Contains(t, problems[maxExamples], "100 of 103 nodes do not answer")
}

// Bug 4027. Each range has the three live voters that it should have, and would lose its majority with one of them.
func TestVoterOfAnEarlierLifeIsAProblemBesideEnoughOthers(t *testing.T) {
	for _, role := range []wire.Replica_Role{wire.Replica_VOTER, wire.Replica_INCOMING, wire.Replica_OUTGOING, wire.Replica_LEARNER} {
		f := healthy()
		f.nodes = append(f.nodes, &api.Node{Id: 4, Life: 1, Live: true})
		d := f.ranges[0].Range
		d.Replicas = append(d.Replicas, &wire.Replica{Store: 4, Role: role})
		status := f.judge()
		if role == wire.Replica_LEARNER {
			require.Empty(t, status.Problems)
			continue
		}
		require.Len(t, status.Problems, 1, role)
		require.Contains(t, status.Problems[0], "still counts toward the majority of 1 range: range 7")
		require.EqualValues(t, 1, status.UnderReplicatedRanges)
	}
}
