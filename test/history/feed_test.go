package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFeedMustGiveEachCommitOnceAndInOrder(t *testing.T) {
	first, second, aborted := Row{Key: "k", Value: "1", Timestamp: 10}, Row{Key: "k", Value: "2", Timestamp: 20}, Row{Key: "k", Value: "3", Timestamp: 25}
	for name, c := range map[string]struct {
		feed  Feed
		sound bool
	}{
		"whole":           {Feed{Resolved: 30, Rows: []Row{first, second}}, true},
		"resumed":         {Feed{Since: 10, Resolved: 20, Rows: []Row{second}}, true},
		"interrupted":     {Feed{Rows: []Row{first}}, true},
		"ended silently":  {Feed{Rows: []Row{first}}, false},
		"resolved early":  {Feed{Resolved: 20, Rows: []Row{first}}, false},
		"with a gap":      {Feed{Rows: []Row{second}}, false},
		"out of order":    {Feed{Resolved: 30, Rows: []Row{second, first}}, false},
		"repeated":        {Feed{Since: 10, Resolved: 30, Rows: []Row{first, second}}, false},
		"ahead":           {Feed{Resolved: 15, Rows: []Row{first, second}}, false},
		"going back":      {Feed{Since: 20, Resolved: 15}, false},
		"naming a job":    {Feed{Resolved: 10, Rows: []Row{{Key: "k", Value: "1", Timestamp: 10, Job: "7"}}}, false},
		"an aborted row":  {Feed{Resolved: 30, Rows: []Row{first, second, aborted}}, false},
		"an invented key": {Feed{Since: 20, Resolved: 30, Rows: []Row{{Key: "x", Timestamp: 25}}}, false},
	} {
		c.feed.Span = Span{"a", "z"}
		outcome := OK
		if c.feed.Resolved == 0 && name != "ended silently" {
			outcome = Failed
		}
		report := Check(&Record{Ops: []*Op{
			{Kind: Txn, Call: 1, Return: 2, Reply: Reply{Outcome: OK, Timestamp: 10}, Writes: []Write{{Verb: Put, Key: "k", Value: "1"}}},
			{Kind: Txn, Call: 3, Return: 4, Reply: Reply{Outcome: OK, Timestamp: 20}, Writes: []Write{{Verb: Put, Key: "k", Value: "2"}}},
			{Kind: Import, Call: 5, Return: 6, Reply: Reply{Outcome: Failed}, Writes: []Write{{Verb: Put, Key: "k", Value: "3"}}},
			{Kind: Changes, Call: 7, Return: 8, Reply: Reply{Outcome: outcome}, Feed: &c.feed},
		}})
		require.Equal(t, c.sound, report.Err() == nil, "%s: %v", name, report.Err())
	}
}
