package proxy

import (
	"context"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// Link is a party's connection to the network, whose rate all its connections share.
type Link struct {
	party   Party
	in, out *rate.Limiter
	// In and Out count the bytes that have crossed it.
	In, Out atomic.Int64
}

// Throttle lets a party receive so many bytes a second, and send as many. It replaces the last call's link.
func (n *Network) Throttle(party Party, bytesPerSecond int) *Link {
	l := &Link{party: party, in: rate.NewLimiter(rate.Limit(bytesPerSecond), chunkBytes), out: rate.NewLimiter(rate.Limit(bytesPerSecond), chunkBytes)}
	n.link.Store(l)
	return l
}

// carry waits until the link has had time for a chunk.
func (l *Link) carry(ctx context.Context, flow Flow, bytes int) {
	switch {
	case l == nil || flow.From == flow.To:
	case flow.To == l.party:
		_ = l.in.WaitN(ctx, bytes) // fails only once the connection has ended
		l.In.Add(int64(bytes))
	case flow.From == l.party:
		_ = l.out.WaitN(ctx, bytes)
		l.Out.Add(int64(bytes))
	}
}
