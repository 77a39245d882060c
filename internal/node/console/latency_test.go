package console

import (
	"context"
	"html"
	"iter"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/node/monitor"
	"github.com/tallowmere/waybill/test/bubble"
)

const hostile = `<img src=x>`

// troubled describes 120 nodes. Node 77 stalled 50 minutes ago, an import ran 30 minutes ago, and a caller was greedy 10 minutes ago.
func troubled() Config {
	cfg := broken()
	ago := func(minutes int) hlc.Timestamp { return cfg.Now() - hlc.Timestamp(time.Duration(minutes)*time.Minute) }
	var hours []*wire.HourResponse
	for node := range uint32(120) {
		answer := &wire.HourResponse{Node: node + 1, AgeMs: 30 * node, Callers: []string{"ledger", hostile}}
		for age := range uint32(monitor.Steps) {
			s := &wire.HourStep{LengthMs: 10_000, ReadP99Us: 400 + age*node%300, CommitP99Us: 4000, Callers: []uint32{0, 1}, Calls: []uint32{50_000, 100}}
			switch minute := age / 6; {
			case minute == 50 && answer.Node == 77:
				s.ReadP99Us, s.StalledMs, s.LongestStallMs, s.DiskMs = 240_000, 7500, 250, 260
			case minute == 30:
				s.CommitP99Us = 40_000
			case minute == 10:
				s.ReadP99Us, s.Calls[1] = 9000, 400_000
			}
			answer.Steps = append(answer.Steps, s)
		}
		hours = append(hours, answer)
	}
	cfg.Hour = func(context.Context) ([]*wire.HourResponse, []uint32) { return hours, nil }
	cfg.Unfinished = func(context.Context) ([]*api.Job, error) { return nil, nil }
	cfg.Older = func(context.Context, uint64, int) iter.Seq2[*wire.JobRecord, error] {
		return func(yield func(*wire.JobRecord, error) bool) {
			yield(&wire.JobRecord{Job: &api.Job{
				Id: 9, Kind: "import", State: api.Job_SUCCEEDED, Author: "ada", Description: hostile, Created: ago(31), Finished: ago(30),
			}}, nil)
		}
	}
	cfg.Events = func(_ context.Context, since, until hlc.Timestamp, limit int) (events []*api.ClusterEvent, _ error) {
		for minutes := range 150 {
			if at := ago(minutes); at > since && at <= until && len(events) < limit {
				events = append(events, &api.ClusterEvent{Timestamp: at, Kind: "order", Author: "grace" + hostile, Message: hostile})
			}
		}
		return events, nil
	}
	return cfg
}

func TestEachPastSlowdownHasItsOwnCause(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		get := open(t, troubled())
		page := get("/latency")
		require.NotContains(t, page, hostile)
		rows := strings.Split(html.UnescapeString(page), `<tr id="at`)[1:]
		require.Len(t, rows, 3)
		for i, cause := range []string{
			"Caller " + hostile + " made up to 4,800,000 requests a second, and usually makes 1,200.",
			"Job 9 (import by ada) began at 09:29:00 and succeeded at 09:30:00: " + hostile,
			"Node 77 stood still for at least 45s in all, and 250 ms at a stretch.",
		} {
			require.Contains(t, rows[i], cause)
			require.Equal(t, 1, strings.Count(rows[i], `class="exact"`), rows[i])
		}
		require.Regexp(t, `node 77</span></small>\s*<svg[^\n]*class="failed"`, page)
		require.Contains(t, page, "109 others")
		require.Less(t, len(page), 50_000)
		require.Contains(t, get("/latency?minutes=10"), "None in what the nodes have recorded")
	})
}

func TestLatencySaysWhatItLacks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		page := open(t, broken())("/latency")
		for _, lack := range []string{"No answer from node 2, 3", "the jobs cannot be read", "the events cannot be read"} {
			require.Contains(t, page, lack)
		}
	})
}

func TestALongStallFillsItsWholeTime(t *testing.T) {
	h := &lastHour{}
	h.place(&wire.HourResponse{Steps: []*wire.HourStep{{LengthMs: 10_000}, {LengthMs: 41_000, StalledMs: 35_000, LongestStallMs: 35_000}, {LengthMs: 10_000}}})
	var classes []string
	for _, s := range h.nodes[0].steps[:7] {
		classes = append(classes, classOfStep(s))
	}
	require.Equal(t, []string{"", "failed", "failed", "failed", "failed", "", "uncovered"}, classes)
	require.Contains(t, h.slowdowns(monitor.Steps)[0].Causes[0], "for at least 35s in all")
}

func TestEventsArePagedWithTheirAuthors(t *testing.T) {
	get := open(t, troubled())
	first := get("/events")
	second := get("/events" + regexp.MustCompile(`\?before=\d+`).FindString(first))
	require.Equal(t, []int{100, 50}, []int{strings.Count(first, "grace"), strings.Count(second, "grace")})
	require.NotContains(t, first, hostile)
	require.NotContains(t, second, "Older")
}

func TestSetupShowsWhatWasDeclared(t *testing.T) {
	cfg := broken()
	cfg.Indexes = func(context.Context) ([]*api.Index, error) {
		return []*api.Index{{Name: "by-city", Prefix: []byte(hostile), Fields: []string{"to.city", hostile}, Job: 12}}, nil
	}
	cfg.Callers = func(context.Context) ([]*api.CallerRule, error) {
		return []*api.CallerRule{{Name: hostile, Priority: api.CallerRule_LOW, Rate: 2500}}, nil
	}
	cfg.Replicas = func(context.Context) ([]*api.SpanReplicas, error) {
		return []*api.SpanReplicas{{To: []byte("m"), Replicas: 3}, {From: []byte("m"), Replicas: 5}}, nil
	}
	page := open(t, cfg)("/setup")
	require.NotContains(t, page, hostile)
	page = html.UnescapeString(page)
	for _, text := range []string{"by-city", "to.city", "not ready", "job 12", "<td>low<td>2,500", `"m" to end`} {
		require.Contains(t, page, text)
	}
	require.NotContains(t, page, "start to")
}
