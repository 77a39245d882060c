package reactor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEventsDoNotReachGosPollerOnceARunnerHasWoken(t *testing.T) {
	for name, sleep := range map[string]func(*poller){
		"by an event":     func(p *poller) { p.ring(); p.park(time.Hour) },
		"at its deadline": func(p *poller) { p.park(5 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			p, err := newPoller()
			require.NoError(t, err)
			defer p.close()
			gate, err := p.gate.SyscallConn()
			require.NoError(t, err)
			for range 2 {
				sleep(p)
				p.ring()
				require.NoError(t, gate.Control(func(fd uintptr) { require.Zero(t, look(int(fd), &events{})) }))
				require.Equal(t, 1, look(p.fd, &events{}))
			}
		})
	}
}
