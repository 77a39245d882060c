package access

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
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
	nodes, err := c.issue(auth.Subject{Role: auth.Admin}).db().Nodes(t.Context())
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

// K25
func TestNodeThatHasMissedARevocationTakesNoOperatorsCall(t *testing.T) {
	t.Parallel()
	if known.Issue(t, "A node that is alone takes operators' calls from a certificate that was revoked meanwhile", "it has listed the nodes") {
		return
	}
	c := startCluster(t, 3)
	leaked := c.issue(auth.Subject{Name: "leaked", Role: auth.Admin})
	c.Stop(2)
	c.must(c.admin.db().RevokeCertificate(t.Context(), leaked.serial(), "leaked"))
	c.Stop(0)
	c.Stop(1)
	c.Launch(2)
	db, err := waybill.Open(t.Context(), c.Endpoints()[2:], waybill.WithTLS(leaked.tls()))
	if err == nil {
		defer db.Close()
		_, err = db.Nodes(t.Context())
	}
	require.Error(t, err, "it has listed the nodes")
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
