package auth

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

type chatty struct{ net.Conn }

func (chatty) Read(b []byte) (int, error)  { return len(b), nil }
func (chatty) Write(b []byte) (int, error) { return len(b), nil }
func (chatty) Close() error                { return nil }

// Bug 1791. The first check stands still, as in a process that is paused or short of CPU.
func TestConnectionWhoseCheckIsLateIsJudgedBeforeItsUse(t *testing.T) {
	for _, use := range []func(*Conn, []byte) (int, error){(*Conn).Read, (*Conn).Write} {
		for found, carried := range map[standing]int{sound: 1, aging: 1, lapsed: 0, revoked: 0} {
			bubble.Test(t, func(t *testing.T) {
				conn := NewConn(chatty{})
				defer conn.Close()
				var begun atomic.Bool
				conn.watch(func() standing {
					if !begun.Swap(true) {
						<-conn.open.Done()
					}
					return found
				})
				time.Sleep(5*time.Second - staleFiles)
				n, err := use(conn, []byte{0})
				require.Equal(t, carried, n)
				require.Equal(t, carried == 0, err != nil)
			})
		}
	}
}
