package rpc

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

// Bug 2112.
func TestNameStandsForEachOfItsMachinesOnce(t *testing.T) {
	const both = "10.0.0.1 10.0.0.2 fd00::1 fd00::2"
	for name, c := range map[string]struct{ ips, listening, want string }{
		"several":                 {"10.0.0.2 10.0.0.1 10.0.0.2", "", "10.0.0.1:1 10.0.0.2:1"},
		"one":                     {"10.0.0.1", "", "n:1"},
		"one in both families":    {"10.0.0.1 fd00::1", "", "n:1"},
		"listening in IPv4":       {both, "10.0.0.2:1", "10.0.0.1:1 10.0.0.2:1"},
		"listening in IPv6":       {both, "[fd00::1]:1", "[fd00::1]:1 [fd00::2]:1"},
		"all off":                 {both, "", "10.0.0.1:1 10.0.0.2:1"},
		"machines of each family": {"10.0.0.1 10.0.0.2 fd00::3", "", "10.0.0.1:1 10.0.0.2:1 [fd00::3]:1"},
		"unresolved":              {"", "", "n:1"},
	} {
		options := Options{
			Lookup: func(_ context.Context, host string) (ips []netip.Addr, _ error) {
				if host != "n" {
					t.Errorf("%s was looked up", host)
				}
				for ip := range strings.FieldsSeq(c.ips) {
					ips = append(ips, netip.MustParseAddr(ip))
				}
				return ips, nil
			},
			Dial: func(_ context.Context, address string) (net.Conn, error) {
				if address != c.listening {
					return nil, errors.New("refused")
				}
				conn, _ := net.Pipe()
				return conn, nil
			},
		}
		list := options.Resolve(t.Context(), []string{"localhost:1", "n:1", "[::1]:1", "n:1"})
		require.Equal(t, "localhost:1 "+c.want+" [::1]:1", strings.Join(list.Addresses, " "), name)
		require.Equal(t, c.ips == "", len(list.Unresolved) > 0, name)
	}
}

// at is a connection to some address.
type at struct {
	net.Conn
	address string
}

func (a at) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(a.address)) }

// Bug 2129.
func TestLastAddressStandsInOnlyWhileLookupsFail(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ip, delay := "10.0.0.1", time.Duration(0)
		lookUp := func(context.Context, string) ([]netip.Addr, error) {
			ip := ip
			time.Sleep(delay)
			if ip == "" {
				return nil, &net.DNSError{Err: "no such host"}
			}
			return []netip.Addr{netip.MustParseAddr(ip)}, nil
		}
		options := Options{Last: &LastAddresses{}, Lookup: lookUp, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if strings.HasPrefix(address, "10.") {
				return at{address: address}, nil
			}
			ips, err := lookUp(ctx, address)
			if err != nil {
				return nil, err
			}
			return at{address: ips[0].String() + ":1"}, nil
		}}
		reaches := func(want string, failing bool) {
			conn, err := options.dial(t.Context(), "n:1")
			require.NoError(t, err)
			require.Equal(t, want, conn.RemoteAddr().String())
			require.Equal(t, failing, options.Last.Failure("n:1") != nil)
			time.Sleep(time.Minute)
			synctest.Wait()
		}
		reaches("10.0.0.1:1", false)
		ip = ""
		reaches("10.0.0.1:1", true)
		_, err := options.dial(t.Context(), "never:1")
		require.Equal(t, err, options.Last.Failure("never:1"))
		ip = "10.0.0.2"
		reaches("10.0.0.2:1", false)
		ip, delay = "10.0.0.3", 5*time.Second
		reaches("10.0.0.2:1", true)
		reaches("10.0.0.3:1", false)
	})
}
