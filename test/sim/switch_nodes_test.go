package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// S12 and S13, in all of this file: the nodes of a primary do not differ for long on whether it is fenced.

// One node keeps the run alive through a takeover, so the others do not start as a whole cluster does.
func TestNodesThatJoinTheRunOfAFencedPrimaryTakeNoWrite(t *testing.T) {
	for name, c := range map[string]struct {
		survivorLooks bool
		blobDelay     time.Duration
	}{
		"a_peer_has_seen_the_fence": {survivorLooks: true},
		"they_look_themselves":      {},
		// Otherwise their regular look may come before their first write by chance.
		"they_look_at_slow_storage": {blobDelay: 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			onTwoSites(t, func(primary, site stage) {
				primary.withWriters(site, func(w *writers) {
					time.Sleep(15 * time.Second)
					survivor, others := primary.node(1), []*machine{primary.node(2), primary.node(3)}
					survivor.process.denied.Store(true)
					for _, m := range others {
						m.crash()
					}
					site.promote(waybill.PromoteOptions{AsApplied: true})
					tookOver := time.Now()
					survivor.process.denied.Store(!c.survivorLooks)
					time.Sleep(5 * time.Second)
					for _, m := range others {
						m.start(0)
						m.process.denied.Store(c.survivorLooks)
						m.process.blobDelay.Store(int64(c.blobDelay))
					}
					primary.awaitReport("is fenced")
					time.Sleep(10 * time.Second)
					for _, a := range w.acknowledged(false) {
						require.Less(t, a.at, waybill.At(tookOver), "the old primary has taken %s", a.name)
					}
				})
			})
		})
	}
}

// switchBesideCutOffNode leaves a node of the primary's that has seen the fence, and knows nothing of what its peers do.
func (s stage) switchBesideCutOffNode(site stage) (heal func()) {
	s.link(waybill.BackupOptions{})
	site.follow()
	time.Sleep(5 * time.Second)
	heal = s.network.block(s.pathsOf(s.node(1)))
	time.Sleep(5 * time.Second)
	require.NoError(s.t, await(func() error { return errorOf(site.tryPromote(switching)) }))
	time.Sleep(8 * time.Second)
	return heal
}

// requireWritesAtFirstNode moves a lease there, since a node's gate counts only for those.
func (s stage) requireWritesAtFirstNode() {
	s.t.Helper()
	time.Sleep(30 * time.Second)
	require.NoError(s.t, await(func() error { return s.db.TransferLease(s.within(patience), []byte("k"), 1) }))
	require.NoError(s.t, s.put("k"))
}

func TestNodeThatReturnsAfterTheSwitchBackStopsNoWrites(t *testing.T) {
	onTwoSites(t, func(a, b stage) {
		heal := a.switchBesideCutOffNode(b)
		b.linkAt(secondURL)
		a.rejoin(secondURL)
		a.promote(switching)
		require.NoError(t, a.put("k"))
		time.Sleep(30 * time.Second) // The node begins another pass over the ranges.
		heal()
		a.requireWritesAtFirstNode()
	})
}

func TestNodeThatReturnsAfterAnUnfenceNeedsNoStorageToTakeWrites(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		heal := primary.switchBesideCutOffNode(site)
		site.crashAll()
		primary.denyStorage(true)
		primary.unfence()
		time.Sleep(25 * time.Second)
		heal()
		primary.requireWritesAtFirstNode()
	})
}
