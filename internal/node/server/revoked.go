package server

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/member"
)

// heedSavedRevocations comes before the node listens, so that it never admits what it once knew to be revoked (W4).
func (n *Node) heedSavedRevocations() {
	saved, _ := member.Load(n.cfg.FS, n.dir.Store().Members) // The store's start deals with a failure.
	n.cfg.refuseRevoked(saved.GetPolicy())
}

// heedRevocations has the node refuse the certificates that the newest policy that it knows of lists (W4).
func (inc *incarnation) heedRevocations() { inc.cfg.refuseRevoked(inc.members.Policy()) }

func (c *Config) refuseRevoked(p *wire.Policy) {
	if c.Certs == nil {
		return
	}
	var serials []string
	for _, r := range p.GetRevocations() {
		serials = append(serials, r.Serial)
	}
	c.Certs.Revoke(serials)
}

func (inc *incarnation) keepHeedingRevocations(ctx context.Context) {
	for inc.cfg.Certs != nil && ctx.Err() == nil {
		changed := inc.members.Changed()
		inc.heedRevocations()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
