package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
)

func (s stage) setReplicas(in waybill.Span, replicas int) {
	require.NoError(s.t, s.db.SetReplicas(s.within(patience), in, replicas))
	require.NoError(s.t, s.awaitHealth())
}

func (s stage) requireReplicas(key string, want int) {
	s.t.Helper()
	require.NoError(s.t, await(func() error {
		if have := s.rangeOf(key).Replicas; len(have) != want {
			return fmt.Errorf("%q is on nodes %v", key, have)
		}
		return nil
	}))
}

// outlive crashes some nodes under transactions, writes under own IDs and reads, none of which may fail. It then starts them again.
func (s stage) outlive(ranges []string, dead ...*machine) {
	const soon = 4 * time.Second
	calls, counter := 0, fmt.Appendf(nil, "%s/sum%s", ranges[0], number())
	stop := keepCalling(50*time.Millisecond, func(context.Context) {
		calls++
		_, err := rewrite(s.within(soon), s.db, ranges[2*calls%len(ranges)], 0, ranges[(2*calls+1)%len(ranges)])
		assert.NoError(s.t, err)
		_, err = s.db.Exec(s.within(soon), waybill.NewTxn().WithID(string(number())).Add(counter, 1))
		assert.NoError(s.t, err)
		sum, err := s.db.Get(s.within(soon), counter)
		assert.NoError(s.t, err)
		assert.Equal(s.t, fmt.Sprint(calls), string(sum))
	})
	time.Sleep(200 * time.Millisecond)
	for _, m := range dead {
		m.crash()
	}
	time.Sleep(2500 * time.Millisecond)
	stop()
	status := s.status()
	require.Zero(s.t, status.UnavailableRanges, status.Problems)
	for _, m := range dead {
		m.start(0)
	}
	require.NoError(s.t, s.awaitHealth())
}

func TestNoRequestFailsWhenAnyTwoOfNineDie(t *testing.T) {
	onPreparedStage(t, 9, inThreeZones, func(s stage) {
		ranges := numbered(12)
		s.deal(ranges)
		s.setReplicas(waybill.Span{}, 5)
		for i, a := range s.machines {
			for _, b := range s.machines[:i] {
				s.outlive(ranges, a, b)
			}
		}
	})
}

func TestNoRequestFailsWhenAZoneOfFiveAndANodeDie(t *testing.T) {
	inFiveZones := func(s stage) {
		for i, m := range s.machines {
			m.zone = fmt.Sprint(i % 5)
		}
	}
	onPreparedStage(t, 10, inFiveZones, func(s stage) {
		s.setReplicas(waybill.Span{}, 5)
		ranges := numbered(48)
		s.deal(ranges)
		require.Equal(s.t, []int{5}, s.zonesOf(ranges), "ranges are dealt with all their voters")
		for zone := range 5 {
			s.outlive(ranges, s.machines[zone], s.machines[zone+5], s.machines[zone+1])
		}
	})
}

func TestSpanKeepsItsFiveVotersThroughSplitsMergesAndDepartures(t *testing.T) {
	onPreparedStage(t, 6, inThreeZones, func(s stage) {
		s.set("merge_after", "5s")
		s.setReplicas(waybill.Between("b", "f"), 5)
		s.setReplicas(waybill.Between("d", "z"), 3)
		list, err := s.db.Replicas(s.within(patience))
		require.NoError(s.t, err)
		require.Equal(s.t, []waybill.SpanReplicas{
			{Span: waybill.Span{To: []byte("b")}, Replicas: 3}, {Span: waybill.Between("b", "d"), Replicas: 5}, {Span: waybill.Span{From: []byte("d")}, Replicas: 3},
		}, list)
		s.deal([]string{"c"})
		require.NoError(s.t, s.db.Merge(s.within(patience), []byte("b")))
		require.ErrorContains(s.t, s.db.Merge(s.within(patience), []byte("b")), "is to have 5 replicas")
		time.Sleep(time.Minute)
		require.Equal(s.t, waybill.Between("b", "d"), s.rangeOf("c").Span)
		for key, want := range map[string]int{"a": 3, "c": 5, "e": 3} {
			s.requireReplicas(key, want)
		}
		require.Len(s.t, s.systemRange(keys.Systems.Start).Replicas, 5)

		require.NoError(s.t, s.db.Decommission(s.within(patience), 6, func(string) {}))
		s.requireReplicas("c", 5)
		require.NoError(s.t, s.db.Decommission(s.within(patience), 5, func(string) {}))
		s.requireReplicas("c", 3)
		require.Regexp(s.t, "have three until the cluster has five nodes", s.status().Notes)
		err = s.db.SetReplicas(s.within(patience), waybill.Span{}, 5)
		require.True(s.t, api.HasCode(err, api.Code_REFUSED), "%v", err)
		s.addMachine().start(0)
		s.requireReplicas("c", 5)
	})
}

func TestLeasesGoBackToTheirZone(t *testing.T) {
	onPreparedStage(t, 6, inThreeZones, func(s stage) {
		ranges := numbered(24)
		s.deal(ranges)
		s.set("lease_zones", "b, bb")
		require.Regexp(s.t, `names "bb", and no node`, s.status().Notes)
		requireHome := func() {
			time.Sleep(time.Minute)
			for _, key := range ranges {
				require.Equal(s.t, "b", s.node(s.rangeOf(key).Leaseholder).zone)
			}
		}
		requireHome()
		s.timeTransactions(ranges, func() { s.loseZone(s.node(2)) })
		requireHome()
	})
}

// Five voters make no seals. With three, such a range goes on by itself.
func TestCrashBesideALostZoneMakesFiveVotersWaitForAnOperator(t *testing.T) {
	onPreparedStage(t, 5, inThreeZones, func(s stage) {
		s.setReplicas(waybill.Span{}, 5)
		s.node(1).crash()
		s.node(4).crash()
		time.Sleep(15 * time.Second)
		require.NoError(s.t, s.put("k"))
		s.terminate(s.node(3))
		s.node(3).start(0)
		require.NoError(s.t, s.put("after a clean stop"))
		s.node(2).crash()
		s.node(2).start(0)
		require.Error(s.t, s.put("after a crash"))
		require.Regexp(s.t, "waybill node abandon 1", s.status().Problems)
		require.NoError(s.t, s.db.Abandon(s.within(patience), 1))
		require.NoError(s.t, s.put("k"))
	})
}
