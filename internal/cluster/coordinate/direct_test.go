package coordinate

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/test/bubble"
)

// directNode holds the keys that start with "a" or "b", and another holds the rest. First tries are
// answered from one script, and the router's further ones from another.
type directNode struct {
	script
	direct   script
	peers    bool
	finished []*wire.Finish
}

func (n *directNode) Lookup(key []byte, _ bool) *wire.Route {
	found, _ := n.Locate(context.Background(), key, false)
	if found.Holder = 1; key[0] > 'b' {
		found.Holder = 2
	}
	return found
}

func (n *directNode) Conclude(resp *wire.Response) (*wire.Response, bool) {
	return new(route.Router).Conclude(resp)
}

func (n *directNode) SubmitBrief(req *wire.Request, done func(*wire.Response)) {
	if req.Finish != nil {
		n.finished = append(n.finished, req.Finish)
		return
	}
	n.answer(1, req, done)
}

func (n *directNode) AskPeer(to wire.StoreID, req *wire.Request, done func(*wire.Response)) bool {
	return n.peers && n.answer(to, req, done)
}

func (n *directNode) Try(route *wire.Route, req *wire.Request, done func(*wire.Response, bool)) bool {
	require.False(n.t, n.peers)
	return n.answer(route.Holder, req, func(resp *wire.Response) { done(n.Conclude(resp)) })
}

func (n *directNode) answer(to wire.StoreID, req *wire.Request, done func(*wire.Response)) bool {
	require.Equal(n.t, n.Lookup(req.Key, false).Holder, to)
	if resp, lost, _ := n.direct.Send(context.Background(), req); lost {
		done(nil)
	} else {
		done(resp)
	}
	return true
}

func TestSmallTransactionNeedsAGoroutineOnlyWhenSomethingGoesWrong(t *testing.T) {
	local, remote, decision := step{request: "prepare b", resp: at(5)}, step{request: "prepare c", resp: at(7)}, step{request: "commit [b c] from 7", resp: at(9)}
	resolveB, resolveC := step{request: "resolve b at 9", resp: at(0)}, step{request: "resolve c at 9", resp: at(0)}
	lost := func(s step) step { return step{s.request, s.resp, true} }
	moved := func(s step) step { return step{request: s.request, resp: &wire.Response{Redirect: true}} }
	for name, test := range map[string]struct {
		direct, routed []step
		want           api.Code
	}{
		"all is well":         {direct: []step{local, remote, decision, resolveB, resolveC}},
		"a part's lease left": {direct: []step{local, moved(remote), decision, resolveB, moved(resolveC)}, routed: []step{remote, resolveC}},
		"a vote is lost":      {direct: []step{local, lost(remote), decision, resolveB, resolveC}, routed: []step{remote}},
		"and never comes": {
			direct: []step{local, lost(remote), {request: "resolve b at 0", resp: at(0)}, {request: "resolve c at 0", resp: at(0)}},
			routed: []step{{request: "prepare c", resp: fails(api.Code_UNAVAILABLE)}}, want: api.Code_UNAVAILABLE,
		},
		"the decision is in doubt": {
			direct: []step{local, remote, {request: decision.request, resp: fails(api.Code_OUTCOME_UNKNOWN)}, {request: "bar attempt", resp: at(9)}, resolveB, resolveC},
			routed: []step{{request: decision.request, resp: fails(api.Code_UNAVAILABLE)}},
		},
	} {
		for _, peers := range []bool{true, false} {
			bubble.Test(t, func(t *testing.T) {
				n := &directNode{peers: peers, script: script{t: t, steps: slices.Clone(test.routed)}, direct: script{t: t, steps: slices.Clone(test.direct)}}
				c := New(n, n)
				defer c.Close()
				answers := make(chan *wire.Response, 2)
				writes := []*wire.Write{{Key: []byte("a")}, {Key: []byte("b")}, {Key: []byte("c")}}
				c.Commit(&wire.Request{Commit: &wire.Commit{Id: &wire.TxnID{Anchor: []byte("a"), Born: 50}, Txn: &wire.Txn{Writes: writes}}}, 0, 0, func(resp *wire.Response) { answers <- resp })
				if len(test.routed) > 0 {
					synctest.Wait()
				}
				require.Len(t, answers, 1, name)
				require.Equal(t, test.want, (<-answers).Error.GetCode())
				require.Empty(t, n.steps)
				require.Empty(t, n.direct.steps)
				require.Len(t, n.finished, 1)
				require.Equal(t, test.want == 0, n.finished[0].Resolved != nil)
			})
		}
	}
}
