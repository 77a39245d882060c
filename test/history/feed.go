package history

// Feed says that Rows, in the order received, were versions of Span after Since. If Resolved is set, they were
// all of them up to that time.
type Feed struct {
	Span
	Since, Resolved uint64
	Rows            []Row `json:",omitempty"`
}

// checkFeed checks that a change feed gave each commit of its period once, in its key's order, and nothing else. It
// may leave out the deletion of a key that was absent.
func (c *checker) checkFeed(op *Op) {
	feed := op.Feed
	if feed == nil {
		return
	}
	if op.Outcome == OK && (feed.Resolved == 0 || feed.Resolved < feed.Since) {
		c.violate("P4", "feed", evidence(op), "a feed went back from %d to %d, or ended with no error where it should not", feed.Since, feed.Resolved)
		return
	}
	given := map[string][]Row{}
	for i, row := range feed.Rows {
		if i > 0 && row.Key < feed.Rows[i-1].Key {
			c.violate("P4", "feed", evidence(op), "the changes after %d have %q behind %q", feed.Since, row.Key, feed.Rows[i-1].Key)
			return
		}
		given[row.Key] = append(given[row.Key], row)
	}
	until := feed.Resolved
	if until == 0 {
		until = ^uint64(0)
	}
	for _, key := range c.model.in(feed.Span) {
		t, rows := c.model.timelines[key], given[key]
		for n, end := t.upTo(feed.Since), t.upTo(until); n < end && (len(rows) > 0 || feed.Resolved != 0); n++ {
			switch v := t[n]; {
			case len(rows) > 0 && rows[0].Timestamp == v.at && v.meets(rows[0]):
				c.checkWriter(op, rows[0], v)
				rows = rows[1:]
			case v.live || t.newest(n).live:
				c.violate(promiseOf(op, promiseOf(v.op, "P4")), "feed", evidence(op, v.op), "the changes of %q after %d lack the version at %d", key, feed.Since, v.at)
				return
			}
		}
		given[key] = rows
	}
	for _, rows := range given {
		if len(rows) > 0 {
			refused := c.model.refused[rows[0].Value]
			c.violate(promiseOf(refused, "P4"), "feed", evidence(op, refused), "the changes after %d have %+v twice, out of place, or from no commit", feed.Since, rows[0])
			return
		}
	}
}

// checkWriter checks that a version names the job that wrote it, and that a transaction's names none.
func (c *checker) checkWriter(op *Op, row Row, v version) {
	byJob := v.op.Kind != Txn
	if !byJob && row.Job != "" || byJob && v.op.TxnID != "" && row.Job != v.op.TxnID {
		c.violate("P6", "writer", evidence(op, v.op), "the version %+v names the wrong job", row)
	}
}
