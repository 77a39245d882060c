package clustertime

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// TestScenarios plays each file in testdata. Members go by their place in the store's ring of referees, where 0 is the store itself.
//
//	members N         begins anew, in a cluster of N with right clocks
//	skew A-B D        sets the clocks of places A to B off by the duration D
//	answering N       has only the places up to N answer
//	run D [CHECK...]  lets D pass, and checks after each second
//	expect CHECK...   checks now
//
// A check is NAME=VALUE, with a name from scenario.facts.
func TestScenarios(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(file)
			require.NoError(t, err)
			s := &scenario{t: t}
			for i, line := range strings.Split(string(text), "\n") {
				line, _, _ = strings.Cut(line, "#")
				if words := strings.Fields(line); len(words) > 0 {
					s.line = fmt.Sprintf("%s:%d", file, i+1)
					s.play(words[0], words[1:])
				}
			}
		})
	}
}

type scenario struct {
	t     *testing.T
	line  string
	q     *questioner
	ring  []wire.StoreID
	skews map[wire.StoreID]time.Duration
}

func (s *scenario) play(verb string, args []string) {
	switch verb {
	case "members":
		s.q, s.skews = newQuestioner(1, uint32(s.number(args[0]))), map[wire.StoreID]time.Duration{}
		s.ring = append([]wire.StoreID{s.q.self}, inRingOrder(s.q.self, s.q.members)...)
	case "skew":
		first, last, _ := strings.Cut(args[0], "-")
		for _, id := range s.ring[s.number(first) : s.number(last)+1] {
			s.skews[id] = s.duration(args[1])
		}
	case "answering":
		s.q.silent = s.ring[s.number(args[0])+1:]
	case "run":
		for range s.duration(args[0]) / time.Second {
			s.q.hear(time.Second, func(id wire.StoreID) time.Duration { return s.skews[id] })
			s.check(args[1:])
		}
	case "expect":
		s.check(args)
	default:
		s.t.Fatalf("%s: unknown verb %q", s.line, verb)
	}
}

func (s *scenario) facts() map[string]any {
	_, counted := s.q.readings(s.q.now())
	return map[string]any{
		"clock-ok":        s.q.ClockOK(),
		"confirmed-ahead": s.q.confirmedAhead(),
		"referees":        len(s.q.referees.chosen),
		"counted":         counted,
	}
}

func (s *scenario) check(checks []string) {
	for _, check := range checks {
		name, want, _ := strings.Cut(check, "=")
		require.Equal(s.t, want, fmt.Sprint(s.facts()[name]), "%s: %s", s.line, name)
	}
}

func (s *scenario) number(word string) int {
	n, err := strconv.Atoi(word)
	require.NoError(s.t, err, s.line)
	return n
}

func (s *scenario) duration(word string) time.Duration {
	d, err := time.ParseDuration(word)
	require.NoError(s.t, err, s.line)
	return d
}
