package rescue_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// poll is how often a test looks for what it waits for.
const poll = 20 * time.Millisecond

type cluster struct {
	*servertest.Cluster
	t   *testing.T
	ctx context.Context
	db  *waybill.DB
	// whole makes rescue choose the revert.
	whole bool

	supplies supplies
}

func start(t *testing.T, nodes int, options ...func(*server.Config)) *cluster {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*servertest.Patience)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx, supplies: supplies{}}
	c.Cluster = servertest.Start(t, nodes, append(slices.Clip(options), c.supplies.connect)...)
	var err error
	c.db, err = waybill.Open(ctx, c.Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { c.db.Close() })
	return c
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func key(i int) []byte { return fmt.Appendf(nil, "k/%04d", i) }

func (c *cluster) put(k []byte, value string) { must(c.db.Put(c.ctx, k, []byte(value))) }

func (c *cluster) sum() waybill.Fingerprint {
	return must(c.db.Fingerprint(c.ctx, waybill.Span{}))
}

func (c *cluster) holdImport(prefix string) waybill.JobID {
	return must(c.db.ImportRows(c.ctx, func(yield func(waybill.Row, error) bool) {
		for i := 0; i < 500 && yield(waybill.Row{Key: fmt.Appendf(nil, "%s/%s", key(i), prefix)}, nil); {
			i++
		}
	}, waybill.ImportOptions{Hold: true})).Job
}

// plan says where the lost nodes were, since the power may have failed before a survivor had saved that.
func (c *cluster) plan(surveys []*rescue.Survey, lost ...uint32) *rescue.Plan {
	plan := must(rescue.NewPlan(surveys, lost))
	plan.LostAt = map[uint32]string{}
	for _, node := range lost {
		plan.LostAt[node] = c.Endpoints()[node-1]
	}
	return plan
}

// rescue cuts the power of all nodes, and starts again all but those with the given numbers.
func (c *cluster) rescue(lost ...uint32) *rescue.Plan {
	var survivors []int
	var surveys []*rescue.Survey
	for i := range c.Endpoints() {
		c.cutPower(i)
	}
	for i := range c.Endpoints() {
		if !slices.Contains(lost, uint32(i+1)) {
			survivors, surveys = append(survivors, i), append(surveys, must(server.Survey(c.Disk(i), servertest.Dir)))
		}
	}
	plan := c.plan(surveys, lost...)
	if c.whole {
		require.NoError(c.t, plan.ChooseWhole())
	}
	for _, i := range survivors {
		require.NoError(c.t, server.Apply(c.ctx, plan, c.Disk(i), servertest.Dir))
		c.Crash(i)
	}
	if len(survivors) == 1 {
		c.SetAlone(survivors[0])
	}
	for _, i := range survivors {
		c.Launch(i)
	}
	for _, i := range survivors {
		c.AwaitReady(i)
	}
	return plan
}

func (c *cluster) awaitHealth() {
	for status, err := c.db.Status(c.ctx); !status.Healthy; status, err = c.db.Status(c.ctx) {
		require.NoError(c.t, c.ctx.Err(), "%v %v", status.Problems, err)
		time.Sleep(50 * time.Millisecond)
	}
}

// With node 3 down, node 1 has every acknowledged write in its log, though few in its engine.
func TestASurvivorThatWasInStepLosesNothing(t *testing.T) {
	c := start(t, 3)
	require.NoError(t, c.db.Split(c.ctx, key(100), key(200), key(300)))
	require.NoError(t, c.db.Merge(c.ctx, key(200)))
	c.Stop(2)
	require.NoError(t, c.db.Split(c.ctx, key(50), key(400), key(450)))
	require.NoError(t, c.db.AbortImport(c.ctx, c.holdImport("aborted")))
	must(c.db.CommitImport(c.ctx, c.holdImport("committed")))
	held := c.holdImport("held")
	for i := range 100 {
		must(c.db.Exec(c.ctx, waybill.NewTxn().Put(key(rand.N(500)), key(i)).Put(key(500+i), key(i))))
	}
	before := c.sum()

	require.Len(t, c.rescue(2, 3).Changes, 9)
	require.Equal(t, before, c.sum())
	c.Wipe(1)
	c.Wipe(2)
	c.Admit(1, 2)
	c.AwaitReady(1)
	c.AwaitReady(2)
	c.awaitHealth()
	c.Stop(0)
	require.Equal(t, before, c.sum())
	require.NoError(t, c.db.Split(c.ctx, key(250)))
	_, err := c.db.CommitImport(c.ctx, held)
	require.ErrorIs(t, err, waybill.ErrRefused, "the lost nodes may have had its abort")
	require.Equal(t, before, c.sum())
	must(c.db.CommitImport(c.ctx, c.holdImport("held")))
	require.Equal(t, before.Rows+500, c.sum().Rows)
}

func TestBackupsFollowASurvivorThatWasBehind(t *testing.T) {
	c := start(t, 3)
	endpoint, _ := s3test.Serve(t)
	url := "s3://backups/ledger?endpoint=" + endpoint
	c.put(key(1), "kept")
	c.Stop(1)
	c.put(key(2), "kept")
	first := must(c.db.Backup(c.ctx, url, waybill.BackupOptions{}))
	c.Restart(1)
	c.Stop(0)
	c.put(key(1), "lost")
	c.put(key(3), "lost")
	require.NoError(t, c.db.Split(c.ctx, key(2)))
	whole, second := c.sum(), must(c.db.Backup(c.ctx, url, waybill.BackupOptions{}))

	c.rescue(2, 3)
	require.Equal(t, "kept", string(must(c.db.Get(c.ctx, key(1)))))
	require.EqualValues(t, 2, c.sum().Rows)
	must(c.db.Backup(c.ctx, url, waybill.BackupOptions{}))
	chain := must(waybill.OpenArchive(c.ctx, url))
	require.Equal(t, c.sum(), must(chain.Fingerprint(c.ctx, waybill.Latest, nil)))
	require.Equal(t, c.sum(), must(chain.Fingerprint(c.ctx, first.End, nil)))
	require.Equal(t, whole, must(chain.Fingerprint(c.ctx, second.End, nil)))

	// The two lost nodes were a majority, and must not be one again.
	c.Admit(1, 2)
	c.awaitHealth()
	for _, n := range must(c.db.Nodes(c.ctx))[1:] {
		require.Equal(t, 1, n.Life)
	}
	require.EqualValues(t, 2, c.sum().Rows)
}

func TestARangeWithNoReplicaLeftComesBackEmptyForARestore(t *testing.T) {
	c := start(t, 6)
	endpoint, _ := s3test.Serve(t)
	url := "s3://backups/ledger?endpoint=" + endpoint
	var bounds [][]byte
	for i := range 24 {
		c.put(key(i), "v")
		bounds = append(bounds, key(i))
	}
	require.NoError(t, c.db.Split(c.ctx, bounds...))
	must(c.db.Exec(c.ctx, waybill.NewTxn().WithID("payment").Put(key(0), nil)))
	before, link := c.sum(), must(c.db.Backup(c.ctx, url, waybill.BackupOptions{}))
	c.awaitHealth()

	plan := c.loseARange()
	var emptied span.Set
	for _, change := range plan.Changes {
		if s := waybill.Between(keys.Bare(change.Span.Start), keys.Bare(change.Span.End)); change.From == nil {
			emptied = append(emptied, change.Span)
			_, err := c.db.AsOf(link.End).Fingerprint(c.ctx, s)
			require.ErrorIs(t, err, waybill.ErrNotCovered)
			must(c.db.Restore(c.ctx, url, waybill.RestoreOptions{AsOf: link.End, Span: &s}))
		}
	}
	require.NotEmpty(t, emptied)
	require.Equal(t, waybill.TxnUnknown, must(c.db.TxnStatus(c.ctx, "payment")).State)
	_, err := c.db.Revert(c.ctx, waybill.Span{}, link.End, waybill.RevertUnproven)
	require.ErrorIs(t, err, waybill.ErrNotCovered)
	for _, s := range emptied.Gaps(keys.Users) {
		must(c.db.Revert(c.ctx, waybill.Between(keys.Bare(s.Start), keys.Bare(s.End)), link.End, waybill.RevertUnproven))
	}
	require.Equal(t, before, c.sum())
	must(c.db.Backup(c.ctx, url, waybill.BackupOptions{Full: true}))
	require.Equal(t, before, must(must(waybill.OpenArchive(c.ctx, url)).Fingerprint(c.ctx, waybill.Latest, nil)))
}

// loseARange stops the cluster, and rescues it without three nodes that alone hold some users' range.
func (c *cluster) loseARange() *rescue.Plan {
	for {
		var surveys []*rescue.Survey
		for i := range c.Endpoints() {
			c.Stop(i)
		}
		for i := range c.Endpoints() {
			surveys = append(surveys, must(server.Survey(c.Disk(i), servertest.Dir)))
		}
		for range 200 {
			rand.Shuffle(len(surveys), func(i, j int) { surveys[i], surveys[j] = surveys[j], surveys[i] })
			lost := []uint32{wire.NodeOf(surveys[0].Store), wire.NodeOf(surveys[1].Store), wire.NodeOf(surveys[2].Store)}
			plan, err := rescue.NewPlan(surveys[3:], lost)
			if err == nil && slices.ContainsFunc(plan.Changes, func(c rescue.Change) bool { return c.From == nil }) {
				return c.rescue(lost...)
			}
		}
		// The ranges have yet to spread out.
		for i := range c.Endpoints() {
			c.Launch(i)
		}
		c.awaitHealth()
		time.Sleep(2 * time.Second)
	}
}

func TestAStoreThatIsRunningOrHasRunSinceItsSurveyIsLeftAlone(t *testing.T) {
	c := start(t, 3)
	_, err := server.Survey(c.Disk(0), servertest.Dir)
	require.ErrorContains(t, err, "may be running")
	_, err = server.Survey(c.Disk(0), "/elsewhere")
	require.ErrorContains(t, err, "not a node's store")
	c.Stop(0)
	plan := must(rescue.NewPlan([]*rescue.Survey{must(server.Survey(c.Disk(0), servertest.Dir))}, []uint32{2, 3}))
	c.Restart(0)
	c.Stop(1)
	c.put(key(1), "v")
	c.Stop(0)
	require.ErrorContains(t, server.Apply(c.ctx, plan, c.Disk(0), servertest.Dir), "not as its survey has it")
}
