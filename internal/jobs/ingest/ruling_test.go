package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

const decidedAt = 10

// signs are the raw facts from which evidence is made.
type signs struct {
	lostUntil           hlc.Timestamp
	restarted, newOwner bool
	word                Testimony
	found               findings
}

func allSigns() (all []signs) {
	times, someKeys := []hlc.Timestamp{0, decidedAt - 1, decidedAt, decidedAt + 1}, []span.Span{{}}
	for n := range 1 << 11 {
		bit := func(i int) int { return n >> i & 1 }
		all = append(all, signs{
			lostUntil: times[n&3], restarted: bit(4) == 1, newOwner: bit(5) == 1,
			word:  Testimony{Aborted: times[n>>2&3], Unread: "?"[:bit(6)]},
			found: findings{shown: hlc.Timestamp(bit(7)), forgotten: someKeys[:bit(8)], promised: someKeys[:bit(9)], fenced: bit(10) == 1},
		})
	}
	return all
}

// The next three are the conditions of the release 72cf4eef, in the order in which it met them between its calls.

func (s signs) releasedResume() ruling {
	asked := s.restarted || s.newOwner
	if asked && s.word.Aborted != 0 || s.word.Unread != "" && s.restarted && s.newOwner || s.lostUntil != 0 {
		return giveUp
	}
	return goOn
}

func (s signs) releasedMend() ruling {
	if s.lostUntil == 0 && !s.found.fenced && len(s.found.promised) == 0 {
		return goOn
	}
	return giveUp
}

func (s signs) releasedReview() (_ ruling, askedRanges bool) {
	doubted := s.restarted || s.lostUntil >= decidedAt
	if !doubted && !s.newOwner {
		return goOn, false
	}
	unread, until := doubted && s.word.Unread != "", max(s.lostUntil, s.word.Aborted)
	switch {
	case decidedAt > until && !unread:
		return goOn, false
	case s.found.shown != 0:
		return goOn, true
	case unread && (decidedAt > until || len(s.found.forgotten) > 0):
		return wait, true
	case len(s.found.forgotten) > 0 && decidedAt > s.word.Aborted:
		return inPart, true
	}
	return giveUp, true
}

// evidence has the backups' word only if the history calls for it.
func (s signs) evidence(h history, decided hlc.Timestamp) evidence {
	if h == intact {
		return evidence{decided: decided}
	}
	return evidence{history: h, decided: decided, backups: s.word}
}

// I8, I9.
func TestRulingsAreThoseOfTheLastReleaseInEveryCase(t *testing.T) {
	t.Parallel()
	seen := map[ruling]bool{}
	for _, s := range allSigns() {
		require.Equal(t, s.releasedResume(), s.evidence(historyOfJob(s.lostUntil != 0, s.restarted, s.newOwner), 0).rule(), "running: %+v", s)
		require.Equal(t, s.releasedMend(), evidence{history: historyOfJob(s.lostUntil != 0, false, false), ranges: &s.found}.rule(), "held: %+v", s)

		want, askedRanges := s.releasedReview()
		e := s.evidence(historyOfDecision(decidedAt, s.lostUntil, s.restarted, s.newOwner), decidedAt)
		require.Equal(t, askedRanges, e.rule() == askRanges, "decided: %+v", s)
		e.ranges = &s.found
		require.Equal(t, want, e.rule(), "decided: %+v", s)
		seen[want] = true
	}
	require.Len(t, seen, 4)
}
