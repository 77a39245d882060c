package dev

import (
	"cmp"
	"context"
	"net"

	"github.com/tallowmere/waybill"
)

// Contact is what any process needs to connect a client to a cluster.
type Contact struct {
	Endpoints []string
	// Listen has the address at which each node listens, by the one that it advertises.
	Listen   map[string]string
	CertsDir string
}

// Contact returns the way to the cluster.
func (c *Cluster) Contact() Contact {
	contact := Contact{Endpoints: c.Endpoints(), Listen: map[string]string{}, CertsDir: c.access.certsDir}
	for _, n := range c.Nodes {
		contact.Listen[n.Address] = n.listen
	}
	return contact
}

// Open connects a client. It goes around the proxies, so it pays nothing for them, and it still
// reaches a node that is cut off: such a node must refuse, rather than answer from old data.
func (c Contact) Open(ctx context.Context) (*waybill.DB, error) {
	access, err := newAccess(c.CertsDir)
	if err != nil {
		return nil, err
	}
	return waybill.Open(ctx, c.Endpoints, waybill.WithTLS(access.tls), waybill.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", cmp.Or(c.Listen[address], address))
	}))
}
