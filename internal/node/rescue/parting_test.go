package rescue_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// partition parts the nodes at some addresses from the other nodes. While it is deaf, they take no new connection from anyone.
type partition struct {
	apart atomic.Pointer[[]string]
	deaf  atomic.Bool
	open  sync.Map // net.Conn to its two addresses
}

func (p *partition) isApart(address string) bool {
	apart := p.apart.Load()
	return apart != nil && slices.Contains(*apart, address)
}

func (p *partition) option(cfg *server.Config) {
	own := cfg.Listener.Addr().String()
	cfg.Listener = deafListener{cfg.Listener, func() bool { return p.deaf.Load() && p.isApart(own) }}
	cfg.Limits.NoLevelling, cfg.Limits.ThreeVoters = true, true
	cfg.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if p.isApart(own) != p.isApart(address) {
			return nil, errors.New("cut off")
		}
		conn, err := socket.Dial(ctx, address)
		if err == nil {
			p.open.Store(conn, [2]string{own, address})
		}
		return conn, err
	}
}

func (p *partition) set(addresses ...string) {
	p.apart.Store(&addresses)
	for conn, ends := range p.open.Range {
		if ends := ends.([2]string); p.isApart(ends[0]) != p.isApart(ends[1]) {
			conn.(net.Conn).Close()
		}
	}
}

type deafListener struct {
	net.Listener
	deaf func() bool
}

func (l deafListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || !l.deaf() {
			return conn, err
		}
		conn.Close()
	}
}

// cutOffTwo parts two voters of the users' range from the other nodes, stops those, and plans to go on without the two.
func (c *cluster) cutOffTwo(p *partition) (plan *rescue.Plan, lost, survivors []int) {
	c.awaitHealth()
	c.put(key(1), "before")
	d := must(c.KV(0).Router().Do(c.ctx, &wire.Request{Key: keys.User(key(1)), Describe: &wire.Describe{}})).Routes[0].Range
	lost = []int{int(d.Replicas[1].Store) - 1, int(d.Replicas[2].Store) - 1}
	p.set(c.Endpoints()[lost[0]], c.Endpoints()[lost[1]])
	var surveys []*rescue.Survey
	for i := range c.Endpoints() {
		if !slices.Contains(lost, i) {
			c.Stop(i)
			survivors, surveys = append(survivors, i), append(surveys, c.survey(i))
		}
	}
	return c.plan(surveys, uint32(lost[0]+1), uint32(lost[1]+1)), lost, survivors
}

func (c *cluster) applyUnheard(p *partition, plan *rescue.Plan, survivors ...int) {
	p.deaf.Store(true)
	defer p.deaf.Store(false)
	for _, i := range survivors {
		c.apply(plan, i)
	}
}

func (c *cluster) putAt(i int, k []byte, value string) error {
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	_, err := c.KV(i).Put(ctx, keys.User(k), []byte(value))
	return err
}

func (c *cluster) getAt(i int, k []byte) string {
	return string(must(c.KV(i).Get(c.ctx, keys.User(k), 0)).Value)
}

func (c *cluster) nameAt(i int) string { return c.KV(i).Router().Node().Cluster }

// Bug 2105, R21.
func TestNodesThatAreOnlyCutOffStopBeforeMostMembersGoOn(t *testing.T) {
	var p partition
	c := start(t, 5, p.option)
	name := c.nameAt(0)
	plan, lost, survivors := c.cutOffTwo(&p)
	require.NoError(t, plan.CheckLostNodesStop())
	c.applyUnheard(&p, plan, survivors...)
	require.NoError(t, c.putAt(lost[0], key(2), "the two have a majority of the range"))

	c.launch(survivors...)
	c.awaitUnready(survivors[0], "even if they are only cut off")
	c.AwaitReady(survivors[0])
	for _, i := range lost {
		require.ErrorContains(t, c.Node(i).Ready(), "half of the members")
	}
	require.Error(t, c.putAt(lost[0], key(1), "lost"))
	require.Equal(t, "before", c.getAt(survivors[0], key(1)))
	require.Equal(t, name, c.nameAt(survivors[0]))
}

// Bug 2105, R21: the operator's word is false.
func TestSurvivorsOfHalfOrFewerBecomeAnotherCluster(t *testing.T) {
	var p partition
	c := start(t, 3, p.option)
	plan, lost, survivors := c.cutOffTwo(&p)
	survivor := survivors[0]
	require.ErrorContains(t, plan.CheckLostNodesStop(), "--lost-are-off")
	plan.TakeLostForOff()
	require.NoError(t, plan.CheckLostNodesStop())
	c.applyUnheard(&p, plan, survivor)
	c.SetAlone(survivor)
	c.Restart(survivor)
	require.Equal(t, clusterid.Name(plan.NewCluster()), c.nameAt(survivor))
	require.NotEqual(t, c.nameAt(lost[0]), c.nameAt(survivor))
	require.NoError(t, c.putAt(survivor, key(1), "survivor"))
	require.NoError(t, c.putAt(lost[0], key(1), "cut off"))

	require.Equal(t, "cut off", c.getAt(lost[1], key(1)))
	_, err := waybill.Open(c.ctx, c.Endpoints())
	require.ErrorContains(t, err, c.nameAt(survivor), "a client must choose")

	// Bug 4014.
	p.set()
	for _, i := range lost {
		require.ErrorContains(t, c.AwaitExit(i), "goes on as cluster "+c.nameAt(survivor))
	}
	time.Sleep(20 * time.Second)
	require.Equal(t, "survivor", c.getAt(survivor, key(1)))
	_, err = server.Start(c.Config(lost[0]))
	require.ErrorContains(t, err, "may have the only copy of some writes")

	for _, i := range lost {
		c.Wipe(i)
	}
	c.Admit(lost...)
	c.db.Close()
	c.db = must(waybill.Open(c.ctx, c.Endpoints()))
	c.awaitHealth()
	require.Equal(t, "survivor", string(must(c.db.Get(c.ctx, key(1)))))
}

// One survivor has taken the new ID, and the other has lost its plan.
func TestPlanCompletesOneThatHasRenamedSomeSurvivors(t *testing.T) {
	var p partition
	c := start(t, 4, p.option)
	first, lost, survivors := c.cutOffTwo(&p)
	for _, i := range lost {
		c.Stop(i)
	}
	unplanned := c.CopyDisk(survivors[1])
	first.TakeLostForOff()
	c.applyUnheard(&p, first, survivors...)
	c.launch(survivors...)
	require.Eventually(t, func() bool { return c.Node(survivors[0]).Store() != 0 }, servertest.Patience, time.Millisecond)
	c.Stop(survivors[0])
	c.SetDisk(survivors[1], unplanned)

	surveys := []*rescue.Survey{c.survey(survivors[0]), c.survey(survivors[1])}
	require.NotEqual(t, surveys[0].Cluster, surveys[1].Cluster)
	second := c.plan(surveys, uint32(lost[0]+1), uint32(lost[1]+1))
	second.TakeLostForOff()
	c.applyUnheard(&p, second, survivors...)
	c.launch(survivors...)
	for _, i := range survivors {
		c.AwaitReady(i)
		require.Equal(t, clusterid.Name(second.NewCluster()), c.nameAt(i))
		require.Equal(t, "before", c.getAt(i, key(1)))
	}
}

// U7
func TestSurvivorStartsThoughItsJoinListLeadsOnlyToTheOldCluster(t *testing.T) {
	var p partition
	c := start(t, 4, p.option)
	plan, lost, survivors := c.cutOffTwo(&p)
	plan.TakeLostForOff()
	c.applyUnheard(&p, plan, survivors...)
	c.launch(survivors...)
	c.AwaitReady(survivors[0])
	p.set()

	c.Stop(survivors[0])
	cfg := c.Config(survivors[0])
	cfg.Join = []string{c.Endpoints()[lost[0]], c.Endpoints()[lost[1]]}
	node := must(server.Start(cfg))
	defer node.Close()
	require.Eventually(t, func() bool { return node.Ready() == nil }, servertest.Patience, poll)
	for _, i := range lost {
		require.ErrorContains(t, c.AwaitExit(i), "goes on as cluster")
	}
}
