//go:build clients

package clients

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/known"
)

// Bug 2967. A slow machine only makes the wait longer, so the test fails as expected there too.
func TestTransactionLeavesAFrozenNodeSoon(t *testing.T) {
	if known.Issue(t, "A thin client's transaction waits out `node_timeout` at a frozen node", "the transaction waited for the frozen node") {
		return
	}
	const nodeTimeout = 2 * time.Second
	playScenes(t, []language{typescript}, nodeTimeout, map[string]func(*stage){"frozen node": func(s *stage) {
		for node := range s.net.endpoints {
			s.net.setFilter(func(l *link, _ bool, _ []byte) bool {
				if l.node == node {
					l.kept.Store(true) // It has lost bytes, so it stays silent.
				}
				return !l.kept.Load()
			})
			began := time.Now()
			_, err := s.transact("update", func(r *run) error {
				if _, err := r.read("get", s.key("a")); err != nil {
					return err
				}
				return r.Put(s.key("a"), marked)
			})
			require.NoError(s, err)
			require.Less(s, time.Since(began), nodeTimeout*9/10, "the transaction waited for the frozen node")
		}
	}})
}
