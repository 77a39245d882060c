package route

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// How long an endpoint that neither answers nor fails has to disagree with those that have answered: if they are
// most of the list, and if they are not.
const majorityWait, minorityWait = 100 * time.Millisecond, time.Second

// Of a longer list, only firstEndpoints are asked, and moreFactor times as many whenever those have settled nothing for
// moreAfter. Every caller with that list asks the same ones, so that they all come to the same cluster. They may only be
// slow because of a crowd of new clients, which asking everyone would make worse.
const firstEndpoints, moreFactor, moreAfter = 5, 4, 200 * time.Millisecond

// resolveEvery is how often a list's names are looked up while no cluster is found. It leaves time for minorityWait.
const resolveEvery = 2 * time.Second

var askAgain = retry.Policy{First: 20 * time.Millisecond, Max: 250 * time.Millisecond}

// memberList is one endpoint's answer, or else its error.
type memberList struct {
	*wire.NodesResponse
	endpoint string
	received time.Time
	err      error
	// reached says that a node took the call.
	reached bool
}

// saysMore reports whether one failure is to be shown rather than another: a node's own reason, or else the later one.
func (m memberList) saysMore(than memberList) bool {
	if m.reached != than.reached {
		return m.reached
	}
	return !than.received.After(m.received)
}

func askEndpoint(ctx context.Context, endpoint string, options rpc.Options, call ...grpc.CallOption) (*wire.NodesResponse, error) {
	conn, err := rpc.Dial(endpoint, options)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return wire.NewRoutingClient(conn).Nodes(ctx, &wire.NodesRequest{}, call...)
}

// CheckNoCluster fails with REFUSED if a node at one of the endpoints serves a cluster.
func CheckNoCluster(ctx context.Context, endpoints []string, options rpc.Options) error {
	ctx, cancel := context.WithTimeout(ctx, atMostHalf(ctx, minorityWait))
	defer cancel()
	refusals := make([]error, len(endpoints))
	var wg sync.WaitGroup
	for i, endpoint := range endpoints {
		wg.Go(func() {
			if list, err := askEndpoint(ctx, endpoint, options); err == nil {
				refusals[i] = api.Errorf(api.Code_REFUSED, "the node at %s already belongs to cluster %s", endpoint, list.Cluster)
			} else if api.HasCode(err, api.Code_REFUSED) {
				refusals[i] = incompatible(endpoint, err)
			}
		})
	}
	wg.Wait()
	return cmp.Or(refusals...)
}

func incompatible(endpoint string, err error) error {
	return api.Errorf(api.Code_REFUSED, "cannot work with the node at %s: %v", endpoint, err)
}

// atMostHalf shortens a wait so that it leaves half of a context's time.
func atMostHalf(ctx context.Context, wait time.Duration) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(wait, time.Until(deadline)/2)
	}
	return wait
}

// resolve leaves most of a context's time for the nodes.
func resolve(ctx context.Context, endpoints []string, options rpc.Options) rpc.List {
	ctx, cancel := context.WithTimeout(ctx, atMostHalf(ctx, resolveEvery))
	defer cancel()
	return options.Resolve(ctx, endpoints)
}

// findCluster returns, earliest first, the answers of the endpoints that belong to the cluster which the list means (U4).
// It begins again if their names come to stand for other addresses.
func findCluster(ctx context.Context, endpoints []string, options rpc.Options) ([]memberList, error) {
	for list := resolve(ctx, endpoints, options); ; {
		p, err := newPoll(endpoints, list, options)
		if err != nil {
			return nil, err
		}
		round, end := context.WithCancel(ctx)
		var watching sync.WaitGroup
		watching.Go(func() {
			for pace.Sleep(round, resolveEvery) {
				if list = resolve(round, endpoints, options); !slices.Equal(list.Addresses, p.list.Addresses) {
					end()
				}
			}
		})
		lists, err := p.run(round)
		changed := round.Err() != nil && ctx.Err() == nil
		end()
		watching.Wait()
		if err == nil || !changed {
			return lists, err
		}
	}
}

func (p *poll) run(ctx context.Context) (_ []memberList, err error) {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan memberList)
	sorted := slices.Compact(slices.Sorted(slices.Values(p.list.Addresses)))
	var askMore <-chan time.Time
	ask := func(count int) {
		count = min(count, len(sorted))
		for _, endpoint := range sorted[len(p.endpoints):count] {
			wg.Go(func() { p.keepAsking(ctx, endpoint, replies) })
		}
		if p.endpoints = sorted[:count]; count < len(sorted) {
			askMore = time.After(atMostHalf(ctx, moreAfter))
		}
	}
	ask(firstEndpoints)
	var due <-chan time.Time
	var dueAt time.Time
	for overdue := false; ; {
		select {
		case reply := <-replies:
			p.replies[reply.endpoint] = reply
		case <-askMore:
			ask(moreFactor * len(p.endpoints))
		case <-due:
			overdue = true
		case <-ctx.Done():
			return nil, cmp.Or(err, noAnswer(p.listed, ctx.Err()))
		}
		var lists []memberList
		switch lists, err = p.judge(ctx); {
		case api.HasCode(err, api.Code_UNAVAILABLE):
		case err != nil && p.expected != "" && len(p.endpoints) < len(sorted): // It may be among the rest.
		case err != nil || p.expected != "" || overdue || len(p.replies) == len(p.endpoints):
			return lists, err
		default:
			wait := minorityWait
			if 2*len(lists) > len(p.endpoints) {
				wait = majorityWait
			}
			if at := time.Now().Add(atMostHalf(ctx, wait)); due == nil || at.Before(dueAt) {
				due, dueAt = time.After(time.Until(at)), at
			}
		}
	}
}

// poll is what a list of endpoints has said so far.
type poll struct {
	listed    []string
	list      rpc.List
	endpoints []string // those that are being asked
	expected  string
	options   rpc.Options
	replies   map[string]memberList
	aliases   map[string][]string
}

func newPoll(endpoints []string, list rpc.List, options rpc.Options) (*poll, error) {
	if len(endpoints) == 0 {
		return nil, api.Errorf(api.Code_INVALID, "no endpoints were given; name at least one node as HOST:PORT")
	}
	p := &poll{listed: endpoints, list: list, options: options, replies: map[string]memberList{}, aliases: map[string][]string{}}
	for _, endpoint := range endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil && options.Dial == nil {
			return nil, api.Errorf(api.Code_INVALID, "the endpoint %q is not of the form HOST:PORT", endpoint)
		}
	}
	id, err := clusterid.Parse(options.Cluster)
	p.expected = clusterid.Name(id)
	p.options.Cluster = "" // so that a node of another cluster says which
	return p, err
}

func (p *poll) keepAsking(ctx context.Context, endpoint string, replies chan<- memberList) {
	for range askAgain.Attempts(ctx) {
		var node peer.Peer
		list, err := askEndpoint(ctx, endpoint, p.options, grpc.Peer(&node))
		if ctx.Err() != nil {
			return
		}
		select {
		case replies <- memberList{list, endpoint, time.Now(), err, node.Addr != nil}:
		case <-ctx.Done():
		}
		if err == nil {
			return
		}
	}
}

// judge fails with UNAVAILABLE while more answers are needed.
func (p *poll) judge(ctx context.Context) (lists []memberList, err error) {
	var answers []clusterid.Answer
	var refusal error
	failure := memberList{err: context.DeadlineExceeded}
	for _, endpoint := range p.endpoints {
		reply := p.replies[endpoint]
		answer := clusterid.Answer{Address: endpoint, Silent: reply.NodesResponse == nil, Cluster: reply.GetCluster(), Addresses: slices.Clone(reply.GetOtherAddresses())}
		for _, node := range reply.GetNodes() {
			answer.Addresses = append(answer.Addresses, node.Address)
		}
		if answers = append(answers, answer); api.HasCode(reply.err, api.Code_REFUSED) {
			refusal = incompatible(endpoint, reply.err)
		} else if reply.err != nil && reply.saysMore(failure) {
			failure = reply
		}
	}
	cluster, err := clusterid.Choose(answers, p.expected, func(endpoint string) []string { return p.aliasesOf(ctx, endpoint) })
	switch {
	case refusal != nil && (p.expected == "" || cluster == "" && len(p.replies) == len(p.endpoints)):
		return nil, refusal
	case err != nil:
		return nil, err
	case cluster == "":
		return nil, noAnswer(p.listed, failure.err)
	}
	for _, reply := range p.replies {
		if reply.GetCluster() == cluster {
			lists = append(lists, reply)
		}
	}
	slices.SortFunc(lists, func(a, b memberList) int {
		return cmp.Or(a.received.Compare(b.received), cmp.Compare(a.endpoint, b.endpoint))
	})
	return lists, nil
}

func noAnswer(endpoints []string, cause error) error {
	return api.Errorf(api.Code_UNAVAILABLE, "no node answered at %v; check the endpoints and that the cluster is running: %v", endpoints, cause)
}

func (p *poll) aliasesOf(ctx context.Context, endpoint string) []string {
	if _, known := p.aliases[endpoint]; !known {
		ctx, cancel := context.WithTimeout(ctx, atMostHalf(ctx, minorityWait))
		defer cancel()
		p.aliases[endpoint] = p.list.Aliases(ctx, endpoint)
	}
	return p.aliases[endpoint]
}
