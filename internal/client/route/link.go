package route

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// Calls wait this long for a link's first connection, and never for a later one.
	firstConnectWait = silentTicks * tickEvery
	connectTimeout   = 3 * time.Second
	// enoughLinks is how many nodes that answer a router needs before it stops trying others at random.
	enoughLinks = 32
)

// Clients are many, and their tries would take the cores from a node that is starting. It has no leases at first anyway.
var (
	nodeReconnect   = retry.Policy{First: 50 * time.Millisecond, Max: 150 * time.Millisecond}
	clientReconnect = retry.Policy{First: 50 * time.Millisecond, Max: 600 * time.Millisecond}
)

// link is a router's way to one store. It connects again for as long as calls ask for it.
type link struct {
	router      *Router
	store       wire.StoreID
	session     atomic.Pointer[session] // nil while there is none
	lastErr     atomic.Pointer[api.Error]
	refused     atomic.Bool // lastErr is the node's refusal, as of another version's stream
	retired     atomic.Bool // it went unused, and the router has forgotten it
	clockOffset atomic.Int64
	wanted      chan struct{}
	tried       chan struct{} // closed when the first connection is made, fails or is overdue
	noteTried   func()
	scouts      scouts
	// servesUntil is how long the store is taken to serve the calls that other nodes forward.
	servesUntil atomic.Int64
	// disownsUntil is how long it is taken to be losing its leases, after it has said that one of its ranges has no holder.
	disownsUntil atomic.Int64
}

// link returns the store's link, which starts to connect if it is new.
func (r *Router) link(store wire.StoreID) *link {
	if l := (*r.links.Load())[store]; l != nil {
		return l
	}
	r.linksMu.Lock()
	defer r.linksMu.Unlock()
	if l := (*r.links.Load())[store]; l != nil {
		return l
	}
	l := &link{router: r, store: store, wanted: make(chan struct{}, 1), tried: make(chan struct{})}
	l.noteTried = sync.OnceFunc(func() { close(l.tried) })
	links := maps.Clone(*r.links.Load())
	links[store] = l
	r.links.Store(&links)
	if !r.tasks.Go(l.run) {
		l.noteTried()
	}
	return l
}

// forget has the next call to a retired link's store make a new link.
func (r *Router) forget(l *link) {
	r.linksMu.Lock()
	defer r.linksMu.Unlock()
	if links := maps.Clone(*r.links.Load()); links[l.store] == l {
		delete(links, l.store)
		r.links.Store(&links)
	}
}

// reachable reports whether the store answers, or has not been tried yet.
func (r *Router) reachable(store wire.StoreID) bool {
	if r.isSelf(store) {
		return true
	}
	l := r.link(store)
	if r.FoundSilent(store) {
		return false
	}
	if l.up() != nil {
		return true
	}
	select {
	case <-l.tried:
		pace.Signal(l.wanted)
		return l.up() != nil
	default:
		return true
	}
}

// anyLink returns a link to some other node that answers. A caller that was let down passes a count of tries
// above zero, and the router then connects to more nodes.
func (r *Router) anyLink(tries int) (*link, error) {
	var up []*link
	for _, l := range *r.links.Load() {
		if l.up() != nil && !r.isSelf(l.store) {
			up = append(up, l)
		}
	}
	err := api.Errorf(api.Code_UNAVAILABLE, "no node answers")
	if stores := r.Stores(); len(stores) > 0 && (tries > 0 && len(up) < enoughLinks || len(up) == 0) {
		if store := stores[rand.IntN(len(stores))]; !r.reachable(store) {
			err.Message += ": " + r.link(store).fault().Error()
		}
	}
	if len(up) == 0 {
		return nil, err
	}
	if prompt := slices.DeleteFunc(slices.Clone(up), func(l *link) bool { return r.shuns(l.store) }); len(prompt) > 0 {
		up = prompt
	}
	slices.SortFunc(up, func(a, b *link) int { return cmp.Compare(a.store, b.store) })
	return up[(r.started.Nanosecond()/1000+tries)%len(up)], nil
}

// up returns the session if the node answers on it, or else nil.
func (l *link) up() *session {
	if s := l.session.Load(); s != nil && !s.silent.Load() {
		return s
	}
	return nil
}

// await is up, except that it waits for a new link's first connection.
func (l *link) await(ctx context.Context) (*session, error) {
	if s := l.up(); s != nil {
		return s, nil
	}
	select {
	case <-l.tried:
	case <-ctx.Done():
	}
	if s := l.up(); s != nil && ctx.Err() == nil {
		return s, nil
	}
	pace.Signal(l.wanted)
	return nil, l.fault()
}

// fault says why the link is not up.
func (l *link) fault() error {
	if err := l.lastErr.Load(); err != nil && l.session.Load() == nil {
		return err
	}
	return l.errorf("does not answer")
}

func (l *link) errorf(format string, args ...any) *api.Error {
	return api.Errorf(api.Code_UNAVAILABLE, "node %d %s", wire.NodeOf(l.store), fmt.Sprintf(format, args...))
}

// hear takes in the news that comes with responses.
func (l *link) hear(in *wire.ResponseBatch) {
	l.clockOffset.Store(l.router.offsetOf(in.Clock))
	if len(in.Moves) > 0 {
		l.router.table.Move(in.Moves)
	}
}

func (l *link) run(ctx context.Context) {
	defer l.noteTried()
	defer time.AfterFunc(firstConnectWait, l.noteTried).Stop()
	reconnect := clientReconnect
	if l.router.node != nil {
		reconnect = nodeReconnect
	}
	for tries := 0; ; tries++ {
		cause := l.connect(ctx, tries)
		l.refused.Store(api.HasCode(cause, api.Code_REFUSED))
		err := l.errorf("cannot be reached: %v", cause)
		l.lastErr.Store(err)
		if s := l.session.Swap(nil); s != nil {
			s.end(err)
			tries = -1
		}
		l.noteTried()
		if l.retired.Load() || !reconnect.Wait(ctx, tries+1) {
			return
		}
		select {
		case <-l.wanted:
		case <-ctx.Done():
			return
		}
	}
}

// connect makes a session, and returns when its stream has ended.
func (l *link) connect(ctx context.Context, tries int) error {
	addr, ok := l.router.address(l.store, tries)
	if !ok {
		return errors.New("its address is not known")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	overdue := time.AfterFunc(connectTimeout, cancel)
	stream, first, err := l.greet(ctx, addr)
	if !overdue.Stop() {
		return fmt.Errorf("%s did not answer within %v", addr, connectTimeout)
	}
	if err != nil {
		return err
	}
	if list := l.router.nodeList; list != nil {
		latest := list.history.see(int(first.GivenUp))
		if latest == nil {
			return errMissedRecovery
		}
		defer context.AfterFunc(latest, cancel)()
	}
	l.hear(first)
	conn := &lazyConn{address: addr, options: l.router.rpc}
	defer conn.close()
	s := newSession(l, conn, stream, admission.Credit(first.Credit))
	s.checksRuns = first.ChecksRuns
	s.hearRun(first.Run)
	s.hearOfHedges(first.Hedges)
	sessions.Add(1)
	defer sessions.Add(-1)
	l.session.Store(s)
	l.router.lookups.newest.Store(l)
	l.noteTried()
	return s.receive()
}

// greet opens a stream and checks who is at its other end.
func (l *link) greet(ctx context.Context, addr string) (*rpc.SharedStream, *wire.ResponseBatch, error) {
	kind := rpc.ClientRequests
	if l.router.node != nil {
		kind = rpc.NodeRequests
	}
	stream, err := rpc.OpenShared(ctx, addr, kind, l.router.rpc)
	if err != nil {
		return nil, nil, err
	}
	first := &wire.ResponseBatch{}
	if err := stream.Recv(first); err != nil {
		return nil, nil, err
	}
	if first.Cluster != l.router.cluster || first.Store != l.store {
		return nil, nil, errors.New("its address now belongs to another store")
	}
	return stream, first, nil
}

func (r *Router) address(store wire.StoreID, tries int) (string, bool) {
	if r.node != nil {
		return r.node.Members.Address(store)
	}
	return r.nodeList.address(store, tries)
}
