package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// P2, X8: a replay reads a commit early, which then lands above a write that the replay has missed. No timestamp has that state.
func TestRunThatSawOnlyTheLaterOfTwoCommitsIsThrownAway(t *testing.T) {
	hot, other := []byte("a"), []byte("b") // In one range, their commits are ordered whatever the clocks say.
	for name, end := range map[string]func(*waybill.Tx) error{
		"it writes":     func(tx *waybill.Tx) error { return tx.Put(hot, []byte("wrong")) },
		"it only reads": func(*waybill.Tx) error { return nil },
		"it fails":      func(*waybill.Tx) error { return errors.New("wrong") },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, 3, func(s stage) {
				s.spread("a", "m", "z")
				ctx, writer := s.within(patience), s.handles(1)[0]
				write := func(value string, keys ...[]byte) waybill.Timestamp {
					at, err := writer.Update(ctx, func(tx *waybill.Tx) (err error) {
						for _, key := range keys {
							err = tx.Put(key, []byte(value))
						}
						return err
					})
					assert.NoError(s.t, err)
					return at
				}
				write("old", hot, other)
				s.network.slow(s.pathsOf(s.node(3)), 50*time.Millisecond)
				var saw []string
				slowCommit := make(chan waybill.Timestamp, 1)
				_, err := s.db.Update(ctx, func(tx *waybill.Tx) error {
					first, _ := tx.Get(hot) // A failure would fail the next call too.
					second, err := tx.Get(other)
					require.NoError(s.t, err)
					switch saw = append(saw, string(first)+" "+string(second)); len(saw) {
					case 1: // It conflicts, so that a replay follows.
						write("old", hot)
						go func() { slowCommit <- write("new", hot, []byte("z")) }()
						time.Sleep(20 * time.Millisecond)
						return tx.Put(hot, nil)
					case 2:
						require.LessOrEqual(s.t, write("new", other), <-slowCommit)
						return end(tx)
					}
					return nil
				})
				require.NoError(s.t, err)
				require.Equal(s.t, []string{"old old", "new old", "new new"}, saw)
			})
		})
	}
}
