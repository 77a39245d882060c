//go:build clients

package clients

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/network/auth"
	goclient "github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// TestAuthorsCost prints the nodes' CPU time for a transaction of the ledger mix, with and without a name in the client's certificate.
// The clusters run at the same time on the same cores, so that the machine's moods touch all alike. The two without a name show the noise.
func TestAuthorsCost(t *testing.T) {
	measuring(t)
	const rate = 14_000 // the transactions among 200,000 requests
	config := ledger.Config{Prefix: "cost/", Seed: rand.Uint64(), Shipments: 50_000, Ranges: 24, Mix: ledger.Mix{Post: 5.5 / 7, HandOver: 1.5 / 7}}
	sides := []struct {
		author string
		*cluster
		ledger *ledger.Ledger
		stop   func() ledger.Result
		used   float64
	}{{}, {}, {author: "billing-service"}}
	order := rand.Perm(len(sides))
	for _, i := range order {
		s, certs := &sides[i], t.TempDir()
		t.Setenv("WAYBILL_CERTS_DIR", certs)
		command(t, "cert", "create")
		_, err := auth.Issue(certs, certs, auth.Subject{Name: s.author, Role: auth.Admin, Lifetime: time.Hour})
		require.NoError(t, err)
		s.cluster = startCluster(t, 3, "--certs-dir", certs)
		secure, err := waybill.LoadCerts(certs)
		require.NoError(t, err)
		db, err := waybill.Open(t.Context(), s.Endpoints, waybill.WithTLS(secure))
		require.NoError(t, err)
		t.Cleanup(func() { db.Close() })
		s.ledger = ledger.New(goclient.New(db), config)
		s.spreadLeases(t, s.load(t, s.ledger))
	}
	for _, i := range order {
		sides[i].stop = sides[i].ledger.Start(t.Context(), rate).Stop
	}
	for _, wait := range []int{2, *seconds} { // The first only warms up.
		time.Sleep(time.Duration(wait) * time.Second)
		for i, s := range sides {
			sides[i].used = s.coreSeconds(t) - s.used
		}
	}
	for _, s := range sides {
		tally := s.stop().Calm
		fmt.Printf("%s: %.1f us, p99 %v\n", strconv.Quote(s.author), s.used*1e6/float64(rate**seconds), tally.Txn(99))
		count, findings := s.ledger.Violations()
		require.Zero(t, count, findings)
		require.NoError(t, tally.FirstMiss)
	}
}
