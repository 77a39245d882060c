package server

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/node/serving"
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

const (
	// A node whose policy may be older than askPolicyAfter reads it from the cluster's table, and at informedFor it stops taking clients.
	askPolicyAfter = 2 * time.Second
	informedFor    = 5 * time.Second
	informedTick   = 500 * time.Millisecond
)

// informed reports whether the node can have missed no revocation for long (W4).
func (inc *incarnation) informed() bool {
	return inc.cfg.Certs == nil || inc.informedWithin(informedFor) || len(inc.members.Stores()) < 2
}

func (inc *incarnation) informedWithin(d time.Duration) bool {
	at := inc.informedAt.Load()
	return at != nil && time.Since(*at) < d
}

func (inc *incarnation) noteInformed() {
	if !inc.informedWithin(askPolicyAfter) {
		inc.heedRevocations() // before any client is let in
	}
	inc.informedAt.Store(new(time.Now()))
}

// keepInformed hangs up on all clients when the node has lost touch. Their requests could otherwise apply once a peer is
// back, and before gossip has brought what was revoked meanwhile.
func (inc *incarnation) keepInformed(ctx context.Context) {
	for was := false; inc.cfg.Certs != nil && ctx.Err() == nil; pace.Sleep(ctx, informedTick) {
		if len(inc.members.Stores()) < 2 || !inc.informedWithin(askPolicyAfter) && inc.readsPolicy(ctx) {
			inc.noteInformed()
		}
		is := inc.may(serving.TrustCallers) == nil || inc.informedAt.Load() == nil // It has let nobody in yet.
		if was && !is {
			inc.cfg.Certs.HangUpOnClients()
		}
		was = is
	}
}

// readsPolicy is for a node that can serve with no peer, as the only voter of the cluster's tables can.
func (inc *incarnation) readsPolicy(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, informedTick)
	defer cancel()
	p, err := policy.Read(ctx, inc.db, inc.members)
	inc.members.SetPolicy(p)
	return err == nil
}
