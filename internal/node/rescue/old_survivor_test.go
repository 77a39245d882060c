package rescue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/test/known"
)

// A plan may leave a range's only replica on any survivor, so none may give its store up once the plan is carried out.
func TestRecoveryKeepsTheStoreOfASurvivorWithAnOldDisk(t *testing.T) {
	const givenUp = "a survivor gave its store up after the plan was carried out"
	if known.Issue(t, "A survivor with an old disk can stop a recovery for good", givenUp) {
		return
	}
	c := start(t, 5)
	require.NoError(t, c.db.SetReplicas(c.ctx, waybill.Span{}, 5))
	c.awaitHealth()
	store, old := c.Node(0).Store(), c.CopyDisk(0)
	time.Sleep(5 * time.Second) // The second node hears of later writes to that disk, and stores that.
	for i := range c.Endpoints() {
		c.Stop(i)
	}
	c.SetDisk(0, old)
	surveys := []*rescue.Survey{must(server.Survey(c.Disk(0), servertest.Dir)), must(server.Survey(c.Disk(1), servertest.Dir))}
	c.apply(c.plan(surveys, 3, 4, 5), 0, 1)
	c.Launch(0)
	c.Launch(1)
	time.Sleep(time.Minute)
	require.Equal(t, store, c.Node(0).Store(), givenUp)
}
