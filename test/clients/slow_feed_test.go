//go:build clients

package clients

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/known"
)

// Bug 1930. The failure is expected once for each language.
func TestFeedWaitsForAResponseThatIsSlowToArrive(t *testing.T) {
	if known.Issue(t, "Python's and Java's feeds ask again for a response that is slow to arrive", `(?s)the feed asked again.*the feed asked again`) {
		return
	}
	playScenes(t, []language{python, java}, time.Second, map[string]func(*stage){"slow feed": slowFeed})
}

// slowFeed has one row arrive steadily over half a minute. The link turns quick if the client asks again.
func slowFeed(s *stage) {
	cursor := s.ok("cursor", s.key(""))[0]
	s.store("a", make([]byte, 1<<20))
	var asked atomic.Int32
	s.net.setFilter(func(l *link, request bool, data []byte) bool {
		if request {
			asked.Add(int32(bytes.Count(data, []byte(cursor))))
			return true
		}
		for piece := range slices.Chunk(data, 1<<10) {
			_, _ = l.client.Write(piece) // Its other direction sees the end.
			if asked.Load() == 1 {
				time.Sleep(30 * time.Millisecond)
			}
		}
		return false
	})
	rows := 0
	_, err := s.start("changes", s.key(""), cursor, 0).end(func([]string) { rows++ })
	require.NoError(s, err)
	require.Equal(s, 1, rows)
	require.NotZero(s, asked.Load())
	require.EqualValues(s, 1, asked.Load(), "the feed asked again")
}
