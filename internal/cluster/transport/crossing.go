package transport

import (
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// lookAtCrossing is how often an append that waits for another leader's entries looks whether it still should.
const lookAtCrossing = 100 * time.Millisecond

var errCrossing = errors.New("the entries are on their way from another leader")

// cross notes that an append's entries are being fetched, until end is called. It reports false if the same may be on their way
// already: when a lease moves, the old leader and the new both announce the last entries. A range that waits for this
// follower cannot afford to wait for those, since it may be the old leader's link that is slow.
func (t *Transport) cross(m *wire.RangeMessage) (end func(), goes bool) {
	id := m.Range
	if last, taken := t.crossing.LoadOrStore(id, m.Withheld.LastIndex); taken {
		return func() {}, m.Awaited || last.(uint64) <= m.Index
	}
	return func() { t.crossing.Delete(id) }, true
}

// awaited reports whether a later append says that its range waits for this follower.
func (b *backlog) awaited(id uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.byRange[id], (*wire.RangeMessage).GetAwaited)
}
