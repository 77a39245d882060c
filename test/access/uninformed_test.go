package access

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/test/known"
)

// K25: a request that the node took now could apply as soon as a peer is back, before gossip has brought the revocation.
func TestNodeThatMayHaveMissedARevocationTakesNoClients(t *testing.T) {
	t.Parallel()
	const returning = 2
	c := startCluster(t, 3)
	leaked := c.issue(auth.Subject{Name: "leaked", Role: auth.Write})
	c.Stop(returning)
	c.must(c.admin.db().RevokeCertificate(t.Context(), leaked.serial(), "leaked"))
	c.Stop(0)
	c.Stop(1)
	c.Launch(returning)

	read := &wire.RequestBatch{Requests: []*wire.Request{{Id: 1, Key: keys.User([]byte("k")), Get: &wire.Get{}}}}
	require.ErrorContains(t, ask(t, leaked.stream(returning), read).Err(), "which certificates are revoked")
	status, answer := leaked.post("/v1/txn", `{"then":[{"put":{"key":"k","value":"v"}}]}`)
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, answer, "which certificates are revoked")
	nodes, err := c.servers.db().Nodes(t.Context())
	require.NoError(t, err, "operators must see why a node is alone")
	require.Len(t, nodes, 3)

	c.Launch(0)
	c.Launch(1)
	c.AwaitReady(returning)
	status, _ = fetch(t, leaked.web(), "https://"+c.https[len(c.https)-3]+"/ready", "")
	require.Zero(t, status)
}

func TestNodeThatLosesAllItsPeersHangsUpOnItsClients(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	stream := c.issue(team).stream(2)
	c.Crash(0)
	c.Crash(1)
	require.Eventually(t, func() bool { return stream.Send(&wire.RequestBatch{}) != nil }, time.Minute, 50*time.Millisecond)
}

// Bug 2113.
func TestNodeThatHasMissedARevocationTakesNoOperatorsCall(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leaked := c.issue(auth.Subject{Name: "leaked", Role: auth.Admin})
	c.Stop(2)
	c.must(c.admin.db().RevokeCertificate(t.Context(), leaked.serial(), "leaked"))
	c.Stop(0)
	c.Stop(1)
	c.Launch(2)
	requireDistrusted(t, leaked, 2)
}

// Bug 2113: the two hear each other, but not half of the members.
func TestNodesThatHaveMissedARevocationTogetherTakeNoCall(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, func(cfg *server.Config) { cfg.Limits.ThreeVoters = true }) // Two nodes must lack the tables.
	leaked := c.issue(auth.Subject{Name: "leaked", Role: auth.Admin})
	tables, err := c.KV(0).Router().Do(t.Context(), &wire.Request{Key: keys.Systems.Start, Describe: &wire.Describe{}})
	require.NoError(t, err)
	var pair []int
	for i := range 5 {
		if len(pair) < 2 && tables.Routes[0].Range.ReplicaOn(c.Node(i).Store()) == nil {
			pair = append(pair, i)
			c.Stop(i)
		}
	}
	c.must(c.admin.db().RevokeCertificate(t.Context(), leaked.serial(), "leaked"))
	for i := range 5 {
		c.Stop(i)
	}
	c.Launch(pair[0])
	c.Launch(pair[1])
	status, err := api.NewAdminClient(c.servers.dial(pair[1])).Status(t.Context(), &api.StatusRequest{})
	require.NoError(t, err, "operators must see why a node is out of touch")
	require.NotEmpty(t, status.Problems)
	requireDistrusted(t, leaked, pair[1])
}

// requireDistrusted is for the node that was started last.
func requireDistrusted(t *testing.T, leaked *caller, node int) {
	const reason = "which certificates are revoked"
	_, err := api.NewAdminClient(leaked.dial(node)).ListNodes(t.Context(), &api.ListNodesRequest{})
	require.ErrorContains(t, err, reason)
	read := &wire.RequestBatch{Requests: []*wire.Request{{Id: 1, Key: keys.User([]byte("k")), Get: &wire.Get{}}}}
	require.ErrorContains(t, ask(t, leaked.stream(node), read).Err(), reason)
	_, page := fetch(t, leaked.web(), "https://"+leaked.http+"/", "")
	require.Contains(t, page, reason)
}

// K26: the thief founds a cluster of its own, where a client looks for the true one.
func TestClientWithoutTheListMeetsAStolenNodesCertificate(t *testing.T) {
	t.Parallel()
	if known.Assumption(t, "A client has the file `revoked` once a node's key is stolen", "the thief has taken the write") {
		return
	}
	c := startCluster(t, 1)
	stolen := c.issue(auth.Subject{Role: auth.Node})
	c.must(c.admin.db().RevokeCertificate(t.Context(), stolen.serial(), "stolen"))
	thief := servertest.Start(t, 1, func(cfg *server.Config) { cfg.Certs = stolen.load() })
	db, err := waybill.Open(t.Context(), thief.Endpoints(), waybill.WithTLS(c.admin.tls()))
	if err == nil {
		defer db.Close()
		_, err = db.Put(t.Context(), []byte("k"), nil)
	}
	require.Error(t, err, "the thief has taken the write")
}
