package rpc

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// lookupTimeout bounds the wait for a name, and for the family of addresses in which its nodes listen.
const lookupTimeout = 2 * time.Second

// Lookup returns a name's IP addresses.
type Lookup func(ctx context.Context, host string) ([]netip.Addr, error)

// LooksUp reports whether an address has a name that a resolver gives its meaning, which may change. localhost is always this machine.
// The names of another network than the system's are its dialer's affair.
func (o Options) LooksUp(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil || host == "" || host == "localhost" || o.Dial != nil && o.Lookup == nil {
		return false
	}
	_, err = netip.ParseAddr(host)
	return err != nil
}

// lookUp returns, sorted, an address with each of its host's IP addresses in place of the name.
func (o Options) lookUp(ctx context.Context, address string) (v4, v6 []string, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, nil, err
	}
	var ips []netip.Addr
	if o.Lookup != nil {
		ips, err = o.Lookup(ctx, host)
	} else if o.Dial == nil {
		ips, err = net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	}
	for _, ip := range slices.Compact(slices.SortedFunc(slices.Values(ips), netip.Addr.Compare)) {
		if ip = ip.Unmap(); ip.Is4() {
			v4 = append(v4, net.JoinHostPort(ip.String(), port))
		} else {
			v6 = append(v6, net.JoinHostPort(ip.String(), port))
		}
	}
	return v4, v6, err
}

// Aliases returns an address with each of its host's IP addresses in place of the name.
func (o Options) Aliases(ctx context.Context, address string) []string {
	v4, v6, _ := o.lookUp(ctx, address) // A name that does not resolve has none.
	return append(v4, v6...)
}

// List is what a list of nodes stands for at one moment.
type List struct {
	// Addresses has one for each node, in the list's order. The name of one machine stays as it is.
	Addresses []string
	// Unresolved are those of them whose lookup failed, so that each may stand for any number of nodes.
	Unresolved []string

	options Options
	nameOf  map[string]string
}

// Resolve looks up a list of nodes, in which a name stands for all its addresses. Nodes are known by their certificates'
// role, and not by a host's name, so TLS works with each of those.
func (o Options) Resolve(ctx context.Context, listed []string) List {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	found := make([][]string, len(listed))
	var lookups sync.WaitGroup
	for i, address := range listed {
		if found[i] = []string{address}; o.LooksUp(address) {
			lookups.Go(func() { found[i] = o.nodesAt(ctx, address) })
		}
	}
	lookups.Wait()
	l := List{options: o, nameOf: map[string]string{}}
	for i, addresses := range found {
		if len(addresses) == 0 {
			addresses, l.Unresolved = listed[i:i+1], append(l.Unresolved, listed[i])
		}
		for _, address := range addresses {
			if _, repeated := l.nameOf[address]; !repeated {
				l.Addresses, l.nameOf[address] = append(l.Addresses, address), listed[i]
			}
		}
	}
	return l
}

// Aliases is [Options.Aliases], with the name that led to an address.
func (l List) Aliases(ctx context.Context, address string) []string {
	if name := l.nameOf[address]; name != "" && name != address {
		return []string{name}
	}
	return l.options.Aliases(ctx, address)
}

// nodesAt returns nothing if the lookup fails. As many IPv6 addresses as IPv4 ones are those of the same machines, whose nodes
// may listen in one family only. The other's would pass for nodes that are silent.
func (o Options) nodesAt(ctx context.Context, name string) []string {
	switch v4, v6, err := o.lookUp(ctx, name); {
	case err != nil || len(v4)+len(v6) == 0:
		return nil
	case len(v4) <= 1 && len(v6) <= 1:
		return []string{name}
	case len(v4) != len(v6):
		return append(v4, v6...)
	case o.anyAccepts(ctx, v4) || !o.anyAccepts(ctx, v6):
		return v4
	default:
		return v6
	}
}

func (o Options) anyAccepts(ctx context.Context, addresses []string) bool {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout/8)
	defer cancel()
	var accepted atomic.Bool
	var tries sync.WaitGroup
	for _, address := range addresses {
		tries.Go(func() {
			if conn, err := o.dial(ctx, address); err == nil {
				accepted.Store(true)
				cancel()
				_ = conn.Close() // Nothing was sent.
			}
		})
	}
	tries.Wait()
	return accepted.Load()
}
