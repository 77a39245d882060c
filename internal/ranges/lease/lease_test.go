package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

type fakePeer struct {
	grant          liveness.Grant
	epoch          uint64
	ended, current hlc.Timestamp
}

func (p *fakePeer) Grant() liveness.Grant                    { return p.grant }
func (p *fakePeer) Supported() uint64                        { return p.epoch }
func (p *fakePeer) Lost() bool                               { return false }
func (p *fakePeer) Ceilings() (ended, current hlc.Timestamp) { return p.ended, p.current }

// peers holds stores 1 to 5, each supported in epoch 1.
type peers map[wire.StoreID]*fakePeer

func newPeers() peers {
	all := peers{}
	for id := range wire.StoreID(5) {
		all[id+1] = &fakePeer{epoch: 1}
	}
	return all
}

func (p peers) find(id wire.StoreID) Peer { return p[id] }

// replicas puts the n-th role on store n.
func replicas(roles ...wire.Replica_Role) *wire.Descriptor {
	d := &wire.Descriptor{}
	for i, role := range roles {
		d.Replicas = append(d.Replicas, &wire.Replica{Store: wire.StoreID(i + 1), Role: role})
	}
	return d
}

const (
	voter    = wire.Replica_VOTER
	learner  = wire.Replica_LEARNER
	incoming = wire.Replica_INCOMING
	outgoing = wire.Replica_OUTGOING
)

func bound(b *Backing) bool {
	_, is := b.Bound()
	return is
}

// L2, L3, L10.
func TestBackingEndsOnlyWithItsEpochOrItsLease(t *testing.T) {
	lease := ID{Holder: 1, Term: 5}
	for name, c := range map[string]struct {
		event func(*Backing, peers)
		ends  bool
	}{
		"lapse":                      {func(_ *Backing, p peers) { p[1].epoch = 0 }, true},
		"lapse, then support again":  {func(_ *Backing, p peers) { p[1].epoch = 2 }, true},
		"release":                    {func(b *Backing, _ peers) { b.Released(lease) }, true},
		"release of an earlier term": {func(b *Backing, _ peers) { b.Released(ID{1, 4}) }, false},
		"release by another store":   {func(b *Backing, _ peers) { b.Released(ID{2, 6}) }, false},
		"a later lease":              {func(b *Backing, _ peers) { b.Superseded(6) }, true},
		"its own record":             {func(b *Backing, _ peers) { b.Superseded(5) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPeers()
			b := NewBacking(p.find)
			require.False(t, bound(&b))
			require.EqualValues(t, 1, b.Back(lease))
			c.event(&b, p)
			require.Equal(t, c.ends, !bound(&b))
			require.Equal(t, c.ends, b.Back(ID{2, 7}) != 0, "a rival is backed only once the promise has ended")
		})
	}
}

// L3, L10: a claim that comes late brings back neither a released term nor an unsupported leader.
func TestLateClaimIsNotBacked(t *testing.T) {
	p := newPeers()
	b := NewBacking(p.find)
	require.NotZero(t, b.Back(ID{1, 5}))
	require.NotZero(t, b.Back(ID{1, 6}))
	require.Zero(t, b.Back(ID{1, 5}))
	b.Released(ID{1, 6})
	require.Zero(t, b.Back(ID{1, 6}))
	p[2].epoch = 0
	require.Zero(t, b.Back(ID{2, 7}))
}

// L9: a report covers all that was granted under the lease, however late, and nothing granted since.
func TestReportCoversTheLastCeilingOfTheLease(t *testing.T) {
	p, lease := newPeers(), ID{1, 5}
	b := NewBacking(p.find)
	*p[1] = fakePeer{epoch: 2, ended: 10, current: 20}
	require.Equal(t, Report{Lease: lease, Ceiling: 10}, b.Report(lease), "it may have been backed before a restart")

	b.Back(lease)
	b.Back(ID{1, 6})
	p[1].current = 30
	require.Equal(t, Report{Lease: lease, Ceiling: 30}, b.Report(lease))

	*p[1] = fakePeer{epoch: 3, ended: 40, current: 50}
	b.Back(ID{1, 7})
	require.Equal(t, Report{Lease: lease, Ceiling: 40}, b.Report(lease))

	b.Summarised(lease, 25)
	b.Summarised(ID{1, 4}, 5)
	b.Summarised(ID{1, 7}, 0)
	require.Equal(t, Report{Lease: lease, Ceiling: 25, Exact: true}, b.Report(lease))
}

// L12, L14.
func TestReportOnARevokedLeaseIsThatOfItsPermits(t *testing.T) {
	p, lease := newPeers(), ID{1, 5}
	b := NewBacking(p.find)
	*p[1] = fakePeer{epoch: 2, current: 100}
	b.Back(lease)
	require.False(t, b.Revoke(revoking(20)), "it has not said that it needs permits")
	b.Permits(lease, 30)
	require.True(t, b.Revoke(revoking(20)))
	require.False(t, bound(&b))
	require.Equal(t, hlc.Timestamp(30), b.Report(lease).Ceiling)

	b.Back(lease)
	require.Equal(t, hlc.Timestamp(100), b.Report(lease).Ceiling)
	require.True(t, b.Revoke(revoking(40)))
	require.Equal(t, hlc.Timestamp(40), b.Report(lease).Ceiling)
}

func revoking(ceiling hlc.Timestamp) func(_, _ uint64) (hlc.Timestamp, bool) {
	return func(_, _ uint64) (hlc.Timestamp, bool) { return ceiling, true }
}

// L14: the claim was sent before an earlier run of this store gave its last permits.
func TestReportCoversThePermitsOfEarlierRuns(t *testing.T) {
	p, lease := newPeers(), ID{1, 5}
	b := NewBacking(p.find)
	*p[1] = fakePeer{epoch: 2, ended: 50, current: 100}
	b.Back(lease)
	b.Permits(lease, 30)
	require.True(t, b.Revoke(revoking(0)))
	require.Equal(t, hlc.Timestamp(50), b.Report(lease).Ceiling)
}

// L14: the replica was in a later term when it was vouched for, and so never backed its voucher.
func TestReportCoversWhatAVoucherHadServed(t *testing.T) {
	p, lease := newPeers(), ID{1, 5}
	b := NewBacking(p.find)
	*p[1] = fakePeer{epoch: 2, ended: 10, current: 100}
	b.Back(ID{3, 4})
	b.Answer(lease, 70)
	b.Superseded(6)
	b.SkipTo(6)
	b.Back(ID{2, 6})
	require.Equal(t, hlc.Timestamp(70), b.Report(lease).Ceiling)
}

func TestLeaseThatWasNeverBackedWasAllowedNothing(t *testing.T) {
	p := newPeers()
	b := NewBacking(p.find)
	*p[1] = fakePeer{epoch: 2, ended: 10, current: 100}
	b.SkipTo(4)
	b.Back(ID{1, 4})
	require.Equal(t, hlc.Timestamp(10), b.Report(ID{1, 3}).Ceiling, "an earlier run may have backed that")
	b.Superseded(7)
	b.SkipTo(7)
	b.Back(ID{2, 7})
	require.Equal(t, hlc.Timestamp(100), b.Report(ID{1, 4}).Ceiling)
	require.Zero(t, b.Report(ID{1, 6}).Ceiling)
}

// L3, L4.
func TestCoverIsWhatAMajorityGrantedInTheEpochsThatBackIt(t *testing.T) {
	p := newPeers()
	tenure := NewTenure(ID{1, 5}, p.find)
	for id, peer := range p {
		peer.grant = liveness.Grant{Epoch: 1, Until: time.Duration(10 * id), Ceiling: hlc.Timestamp(100 * id)}
	}
	three := replicas(voter, voter, voter, learner)
	require.True(t, tenure.Backed(3, 1))
	require.False(t, tenure.Backed(3, 1))
	tenure.Backed(4, 1)
	require.Zero(t, tenure.Quorum(three).Cover(), "a learner's backing does not count")

	tenure.Backed(1, 1)
	tenure.Backed(2, 1)
	require.Equal(t, Cover{Until: 20, Ceiling: 200}, tenure.Quorum(three).Cover())
	require.Equal(t, Cover{Until: 20, Ceiling: 200}, tenure.Quorum(replicas(outgoing, voter, voter, incoming)).Cover(), "the lower half counts")
	require.Equal(t, Cover{Until: 20, Ceiling: 200}, tenure.Quorum(replicas(voter, voter, voter, voter, voter)).Cover())

	quorum := tenure.Quorum(three)
	p[2].grant.Epoch = 2
	require.Equal(t, Cover{Until: 10, Ceiling: 100}, quorum.Cover())
	require.False(t, tenure.Backs(2, 0))
	require.True(t, tenure.Backs(3, 29))
	require.False(t, tenure.Backs(3, 30))
}

func TestCoverEndsAtItsTimeAndAboveItsCeiling(t *testing.T) {
	cover := Cover{Until: 10, Ceiling: 100}
	require.True(t, cover.Allows(9, 100))
	require.False(t, cover.Allows(10, 100))
	require.False(t, cover.Allows(9, 101))
}

// L9.
func TestFloorWaitsForAMajorityOfReportsOrASummary(t *testing.T) {
	prior := ID{1, 4}
	for name, c := range map[string]struct {
		d        *wire.Descriptor
		ceilings map[wire.StoreID]hlc.Timestamp
		floor    hlc.Timestamp
	}{
		"minority":            {replicas(voter, voter, voter), map[wire.StoreID]hlc.Timestamp{2: 20}, 0},
		"with a learner":      {replicas(voter, voter, voter, learner), map[wire.StoreID]hlc.Timestamp{2: 20, 4: 40}, 0},
		"majority":            {replicas(voter, voter, voter), map[wire.StoreID]hlc.Timestamp{2: 20, 3: 30}, 30},
		"one far ahead":       {replicas(voter, voter, voter), map[wire.StoreID]hlc.Timestamp{1: 999, 2: 20, 3: 30}, 30},
		"one half of a joint": {replicas(outgoing, voter, voter, incoming), map[wire.StoreID]hlc.Timestamp{2: 20, 4: 40}, 0},
		"both halves":         {replicas(outgoing, voter, voter, incoming), map[wire.StoreID]hlc.Timestamp{1: 50, 2: 20, 4: 40}, 50},
	} {
		t.Run(name, func(t *testing.T) {
			tenure := NewTenure(ID{2, 5}, newPeers().find)
			tenure.Ask(prior)
			tenure.Reported(3, Report{Lease: ID{1, 3}, Ceiling: 1, Exact: true})
			require.Equal(t, prior, tenure.Question(3), "a report on another lease is no answer")
			for store, ceiling := range c.ceilings {
				tenure.Reported(store, Report{Lease: prior, Ceiling: ceiling})
				require.Zero(t, tenure.Question(store))
			}
			floor, _, ok := tenure.Floor(c.d)
			require.Equal(t, c.floor, floor)
			require.Equal(t, c.floor != 0, ok)

			tenure.Reported(1, Report{Lease: prior, Ceiling: 7, Exact: true})
			floor, about, again := tenure.Floor(c.d)
			require.Equal(t, !ok, again, "a floor is given once")
			if again {
				require.EqualValues(t, 7, floor)
				require.Equal(t, prior, about)
			}
		})
	}
}
