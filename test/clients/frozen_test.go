//go:build clients

package clients

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 2967. A client leaves the node after a fifth of the timeout, and a slow machine may take the rest.
func TestTransactionLeavesAFrozenNodeSoon(t *testing.T) {
	const nodeTimeout = 5 * time.Second
	playScenes(t, allLanguages, nodeTimeout, map[string]func(*stage){"frozen node": func(s *stage) {
		s.store("a", marked)
		for node := range s.net.endpoints {
			s.net.heal()
			s.patience(nodeTimeout)
			s.ok("get", s.key("a"), "-") // The client learns the key's node.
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
