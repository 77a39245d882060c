package route

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
)

// otherTries is how often a round looks for another node, before it settles for the last one.
const otherTries = 3

// A Round gives one caller another node at each try, since one that answers may be cut off from the rest.
// A node's own router always gives that node.
type Round struct {
	router *Router
	// last is the node of the last try, and at is how far the round has come. They differ after a node that was down.
	last, at wire.StoreID
	tries    int
}

// Round begins a round, at a node that is known to answer.
func (r *Router) Round() *Round { return &Round{router: r} }

// Same returns a connection to the last node while that answers, and else to the next.
func (o *Round) Same(ctx context.Context) (grpc.ClientConnInterface, error) {
	if o.last != 0 {
		if l := o.router.link(o.last); l.up() != nil {
			return nodeConn{l}, nil
		}
	}
	return o.Next(ctx)
}

// Next returns a connection, as Conn does, to the next node that answers. It waits until one does.
func (o *Round) Next(ctx context.Context) (grpc.ClientConnInterface, error) {
	r := o.router
	defer func() { o.tries++ }()
	if r.node != nil {
		return r.Conn(ctx, r.node.Self)
	}
	for tries := 0; ; tries++ {
		l, err := o.advance(ctx), error(nil)
		if l == nil {
			l, err = r.anyLink(o.tries + tries)
		}
		if err == nil && (l.store != o.last || tries >= otherTries) {
			if o.last = l.store; o.at == 0 {
				o.at = l.store
			}
			return nodeConn{l}, nil
		}
		if err == nil {
			continue
		}
		if r.ended(ctx) != nil || !Soon.Wait(ctx, tries+1) {
			return nil, err
		}
	}
}

// advance moves on by one node, unless the round has yet to begin, and returns its link if it answers.
func (o *Round) advance(ctx context.Context) *link {
	stores := o.router.Stores()
	if o.at == 0 || len(stores) == 0 {
		return nil
	}
	i, _ := slices.BinarySearch(stores, o.at+1)
	o.at = stores[i%len(stores)]
	l := o.router.link(o.at)
	if _, err := l.await(ctx); err != nil {
		return nil
	}
	return l
}
