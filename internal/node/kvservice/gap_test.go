package kvservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/network/reactor"
)

func TestOnlyABusyNodeWithManyRoutersAsksForGaps(t *testing.T) {
	var m gapMeter
	var now time.Duration
	after := func(routers, perSecond int) time.Duration {
		periods := make([]int64, routers)
		for i := range perSecond {
			now += time.Second / time.Duration(perSecond)
			m.note(now, &periods[i%routers], 1, false, func(reactor.Rest, time.Duration) {})
		}
		return m.wanted()
	}
	require.Zero(t, after(1, 100_000))
	require.Equal(t, 3*time.Millisecond, after(12, 50_000))
	require.Equal(t, longestGap, after(16, 50_000))
	require.False(t, m.crowded.Load())
	require.Equal(t, longestGap, after(200, 50_000))
	require.True(t, m.crowded.Load())
	require.Zero(t, after(200, 1000))
	require.False(t, m.crowded.Load())
}

func TestReactorRestsAsItsRoutersSend(t *testing.T) {
	for name, c := range map[string]struct {
		// Each batch has one request, and so many more.
		routers, perSecond, more int
		steady                   bool
		wanted                   reactor.Rest
	}{
		"a lone caller":                   {routers: 1, perSecond: 3000, wanted: reactor.Asleep},
		"callers that wait":               {routers: 1, perSecond: 12_000, wanted: reactor.Polling},
		"many callers that wait":          {routers: 1, perSecond: 12_000, more: 2, wanted: reactor.Asleep},
		"callers with a router each":      {routers: 12, perSecond: 12_000, wanted: reactor.Polling},
		"routers that leave gaps":         {routers: 9, perSecond: 9000, steady: true, wanted: reactor.Asleep},
		"some slow routers":               {routers: 40, perSecond: 12_000, wanted: reactor.Asleep},
		"many slow routers":               {routers: 300, perSecond: 12_000, wanted: reactor.InRounds},
		"many routers that send together": {routers: 64, perSecond: 16_000, steady: true, wanted: reactor.Asleep},
		"many routers and little to do":   {routers: 300, perSecond: 3000, wanted: reactor.Asleep},
	} {
		var m gapMeter
		var rest reactor.Rest
		periods := make([]int64, c.routers)
		for i := range c.perSecond {
			now := time.Duration(i) * time.Second / time.Duration(c.perSecond)
			m.note(now, &periods[i%c.routers], 1+c.more, c.steady, func(r reactor.Rest, _ time.Duration) { rest = r })
		}
		require.Equal(t, c.wanted, rest, name)
	}
}
