package permit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/test/known"
)

// A book that is off sends no notes, so the other store never takes back that it is deaf. A holder recalls no follower that is unheard.
func TestStoreIsHeardAgainThoughTheBookWasTurnedOffWhileItWasDeaf(t *testing.T) {
	if known.Issue(t, "Turning `quick_failover` off during a one-way cut can leave a replica behind", "the store stays unheard") {
		return
	}
	withStore(t, func(s *store) {
		s.Receive(other, &wire.PermitNote{Deaf: true}, false)
		s.Watch(other, nil, func(bool) {})
		time.Sleep(time.Second)
		require.True(t, s.Unheard(other))
		s.Set(false)
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			s.Heard(other)
		}
		require.False(t, s.Unheard(other), "the store stays unheard")
	})
}
