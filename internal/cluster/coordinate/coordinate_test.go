package coordinate

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/test/bubble"
)

// step is a request that the coordinator must send, and what it gets back.
type step struct {
	request string
	resp    *wire.Response
	doubt   bool
}

// script is a router whose ranges each hold the keys with one first letter.
type script struct {
	t        *testing.T
	mu       sync.Mutex
	steps    []step
	attempts []*wire.Attempt
}

func (s *script) Time() hlc.Timestamp { return 100 }

// Try leaves everything to Send.
func (s *script) Try(*wire.Route, *wire.Request, func(*wire.Response, bool)) bool { return false }

func (s *script) Node() *route.NodeConfig { return &route.NodeConfig{Self: 1} }

func (s *script) Conclude(resp *wire.Response) (*wire.Response, bool) { return resp, resp == nil }

func (s *script) Absent([]byte) bool { return false }

func (s *script) FoundSilent(wire.StoreID) bool { return false }

func (s *script) Cached([]byte, bool) *wire.Route { return nil }

func (s *script) Locate(_ context.Context, key []byte, _ bool) (*wire.Route, error) {
	return &wire.Route{Range: &wire.Descriptor{Id: uint64(key[0]), Start: key[:1], End: []byte{key[0] + 1}}}, nil
}

func (s *script) Send(_ context.Context, req *wire.Request) (*wire.Response, bool, error) {
	if describe(req) == "prepare c1" {
		time.Sleep(time.Millisecond) // Its vote comes last, and so leaves none to recall.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if attempt := req.Prepare.GetAttempt(); attempt != nil && !slices.Contains(s.attempts, attempt) {
		s.attempts = append(s.attempts, attempt)
	}
	if req.Prepare.GetMayVoteEarly() && len(s.attempts) > 1 {
		s.t.Error("a later attempt takes early votes")
	}
	i := slices.IndexFunc(s.steps, func(st step) bool { return st.request == describe(req) })
	if i < 0 {
		s.t.Errorf("unexpected request: %s", describe(req))
		return nil, false, api.Errorf(api.Code_INTERNAL, "unexpected")
	}
	st := s.steps[i]
	s.steps = slices.Delete(s.steps, i, i+1)
	return st.resp, st.doubt, st.resp.Err()
}

func describe(req *wire.Request) string {
	switch {
	case req.Prepare != nil:
		return fmt.Sprintf("prepare %s", req.Key)
	case req.Resolve != nil:
		return fmt.Sprintf("resolve %s at %d", req.Key, req.Resolve.Timestamp)
	case req.Commit.GetConditionFailed():
		return "store failed condition"
	case req.Commit.GetMaxTimestamp() != 0:
		return fmt.Sprintf("commit %s from %d to %d", req.Commit.Parts, req.Commit.MinTimestamp, req.Commit.MaxTimestamp)
	case req.Commit != nil:
		return fmt.Sprintf("commit %s from %d", req.Commit.Parts, req.Commit.MinTimestamp)
	case req.Settle.Attempt != nil && req.Settle.Bar:
		return "bar attempt"
	case !req.Settle.Bar:
		return "ask outcome"
	default:
		return "bar transaction"
	}
}

func at(ts hlc.Timestamp) *wire.Response { return &wire.Response{Timestamp: ts} }

func fails(code api.Code) *wire.Response { return wire.Failure(api.Errorf(code, "%v", code)) }

// X2: parts are resolved only as the anchor has decided.
func TestPartsFollowTheAnchorsDecision(t *testing.T) {
	prepared := []step{{request: "prepare b1", resp: at(5)}, {request: "prepare c1", resp: at(7)}}
	resolved := func(ts int) []step {
		return []step{{request: fmt.Sprint("resolve b1 at ", ts), resp: at(0)}, {request: fmt.Sprint("resolve c1 at ", ts), resp: at(0)}}
	}
	decision := func(resp *wire.Response, doubt bool, more ...step) []step {
		return slices.Concat(prepared, []step{{"commit [b1 c1] from 7", resp, doubt}}, more)
	}
	onePartFails := func(resp *wire.Response, more ...step) []step {
		return append([]step{prepared[0], {request: "prepare c1", resp: resp}, resolved(0)[0]}, more...)
	}
	success := append(decision(at(9), false), resolved(9)...)
	repeated := &wire.Response{Timestamp: 9, Repeated: true}
	bar := func(resp *wire.Response) step { return step{request: "bar attempt", resp: resp} }
	ask := func(resp *wire.Response) step { return step{request: "ask outcome", resp: resp} }
	store := func(resp *wire.Response) step { return step{request: "store failed condition", resp: resp} }
	aborted, notFound, conflict := fails(api.Code_ABORTED), fails(api.Code_NOT_FOUND), fails(api.Code_CONFLICT)
	unavailable, unknown, unmet := fails(api.Code_UNAVAILABLE), fails(api.Code_OUTCOME_UNKNOWN), fails(api.Code_CONDITION_FAILED)

	for name, test := range map[string]struct {
		ownID bool
		steps []step
		want  *wire.Response
	}{
		"commit":                  {steps: success, want: at(9)},
		"a part stays unresolved": {steps: decision(at(9), false, resolved(9)[0], step{"resolve c1 at 9", unavailable, true}), want: at(9)},
		"anchor refuses":          {steps: append(decision(conflict, false), resolved(0)...), want: conflict},
		"anchor has split":        {steps: slices.Concat(decision(&wire.Response{CrossesRanges: true}, false), resolved(0), success), want: at(9)},
		"early votes run out": {want: at(9), steps: slices.Concat([]step{
			{request: "prepare b1", resp: &wire.Response{Timestamp: 5, VoteUntil: 8}}, {request: "prepare c1", resp: &wire.Response{Timestamp: 7, VoteUntil: 20}},
			{request: "commit [b1 c1] from 7 to 8", resp: &wire.Response{Yielded: true}},
		}, resolved(0), success)},
		"part yields":                  {steps: onePartFails(&wire.Response{Yielded: true}, success...), want: at(9)},
		"resent and committed":         {steps: append(decision(repeated, true, bar(at(9))), resolved(9)...), want: repeated},
		"another attempt committed":    {steps: append(decision(repeated, false, bar(aborted)), resolved(0)...), want: repeated},
		"refused after a copy applied": {steps: append(decision(&wire.Response{CrossesRanges: true}, true, bar(at(9))), resolved(9)...), want: repeated},
		"refused after a lost copy":    {steps: append(decision(conflict, true, bar(aborted)), resolved(0)...), want: conflict},
		"anchor out of reach":          {steps: decision(unknown, true, bar(unavailable), bar(unavailable)), want: unknown},
		"anchor reached late":          {steps: append(decision(unknown, true, bar(unavailable), bar(at(9))), resolved(9)...), want: unknown},
		"attempt barred":               {steps: slices.Concat(decision(aborted, false, ask(notFound)), resolved(0), success), want: at(9)},
		"transaction barred":           {steps: append(decision(aborted, false, ask(aborted)), resolved(0)...), want: aborted},
		"part conflicts":               {steps: onePartFails(conflict, ask(notFound)), want: conflict},
		"part conflicts with itself":   {steps: onePartFails(conflict, ask(at(9))), want: repeated},
		"unanswered part is aborted":   {steps: append([]step{prepared[0], {"prepare c1", unavailable, true}}, resolved(0)...), want: unavailable},
		"own ID fails a condition":     {ownID: true, steps: onePartFails(unmet, store(unmet)), want: unmet},
		"own ID had committed":         {ownID: true, steps: onePartFails(unmet, store(repeated)), want: repeated},
		"own ID with other content":    {ownID: true, steps: onePartFails(conflict, ask(at(9)), store(fails(api.Code_ID_REUSED))), want: fails(api.Code_ID_REUSED)},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				router := &script{t: t, steps: slices.Clone(test.steps)}
				commit := &wire.Commit{Id: &wire.TxnID{Anchor: []byte("a"), Born: 50}, Txn: &wire.Txn{}}
				for _, key := range []string{"a", "b2", "b1", "c1"} {
					commit.Txn.Writes = append(commit.Txn.Writes, &wire.Write{Key: []byte(key)})
				}
				if test.ownID {
					commit.Id.Born = 0
				}
				store := new(slowNode)
				c := New(router, store)
				defer c.Close()
				answers := make(chan *wire.Response, 1)
				c.Commit(&wire.Request{Commit: commit}, 0, 0, func(resp *wire.Response) { answers <- resp })
				got := <-answers
				synctest.Wait()
				require.Empty(t, router.steps)
				wholly := slices.ContainsFunc(test.steps, func(st step) bool { return st.request == "resolve c1 at 9" && st.resp.Error == nil })
				require.Equal(t, wholly, store.forgotten.Load())
				require.Equal(t, test.want.Error.GetCode(), got.Error.GetCode())
				require.Equal(t, test.want.Timestamp, got.Timestamp)
				require.Equal(t, test.want.Repeated, got.Repeated)
				for _, later := range router.attempts[1:] {
					require.Equal(t, router.attempts[0].Priority, later.Priority)
					require.Equal(t, router.attempts[0].Owner, later.Owner)
					require.NotZero(t, later.Owner)
					require.NotEqual(t, router.attempts[0].Nonce, later.Nonce)
				}
			})
		})
	}
}

// slowNode is a router whose prepares take a long time, and its store.
type slowNode struct {
	script
	prepareTime time.Duration
	cutOff      atomic.Bool
	// forgotten says that the anchor was told to remove an attempt's record.
	forgotten atomic.Bool
}

func (n *slowNode) Time() hlc.Timestamp { return hlc.Timestamp(time.Now().UnixNano()) }

func (n *slowNode) AskPeer(wire.StoreID, *wire.Request, func(*wire.Response)) bool { return false }

func (n *slowNode) SubmitBrief(req *wire.Request, done func(*wire.Response)) {
	if req.Commit != nil { // It lines up again.
		done(&wire.Response{CrossesRanges: true})
	} else if req.Finish.Resolved != nil {
		n.forgotten.Store(true)
	}
}

func (n *slowNode) Lookup([]byte, bool) *wire.Route {
	if n.cutOff.Load() {
		return &wire.Route{}
	}
	return &wire.Route{Holder: 1}
}

func (n *slowNode) Send(ctx context.Context, req *wire.Request) (*wire.Response, bool, error) {
	if req.Prepare != nil {
		select {
		case <-time.After(n.prepareTime):
		case <-ctx.Done():
			return nil, true, fails(api.Code_UNAVAILABLE).Err()
		}
	}
	return at(9), false, nil
}

// start gives a coordinator a transaction under a caller's own ID, and returns a function that sends it once.
func (n *slowNode) start(t *testing.T) (send func() error) {
	c := New(n, n)
	t.Cleanup(c.Close)
	commit := &wire.Commit{Id: &wire.TxnID{Anchor: []byte("a")}, Began: n.Time(), Txn: &wire.Txn{Writes: []*wire.Write{{Key: []byte("b")}}}}
	return func() error {
		answers := make(chan *wire.Response, 1)
		c.Commit(&wire.Request{Commit: commit}, 0, 0, func(resp *wire.Response) { answers <- resp })
		return (<-answers).Err()
	}
}

// Even a small request can make large entries, over which a slow machine may lose its leases each time.
func TestSlowTransactionGetsLongerEachTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := &slowNode{prepareTime: 12 * time.Second}
		send := n.start(t)
		require.Error(t, send())
		n.cutOff.Store(true)
		require.Error(t, send())
		require.Error(t, send())
		require.NoError(t, send())
	})
}

func TestCutOffCoordinatorLetsItsClientGo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := &slowNode{prepareTime: time.Hour}
		time.AfterFunc(250*time.Millisecond, func() { n.cutOff.Store(true) })
		began := time.Now()
		require.True(t, api.HasCode(n.start(t)(), api.Code_UNAVAILABLE))
		require.Less(t, time.Since(began), 400*time.Millisecond)
	})
}

func TestCutSplitsReadsAndMergeRestoresTheOrder(t *testing.T) {
	txn := &wire.Txn{
		ReadTimestamp: 3,
		Reads:         []*wire.Span{{Start: []byte("a5"), End: []byte("c5")}},
		Gets:          [][]byte{[]byte("c7"), []byte("a7"), []byte("c6")},
		Writes:        []*wire.Write{{Key: []byte("c8"), Kind: wire.Write_ADD}, {Key: []byte("b8")}, {Key: []byte("a8"), Kind: wire.Write_ADD}},
	}
	parts, err := cut([]byte("b8"), txn, false, func(key []byte) (*wire.Route, error) {
		return (&script{}).Locate(t.Context(), key, false)
	})
	require.NoError(t, err)
	var reads []string
	for _, p := range append([]*part{parts.anchor}, parts.others...) {
		reads = append(reads, fmt.Sprintf("%s: %v at %d", p.key, p.txn.Reads[0].Span(), p.txn.ReadTimestamp))
		p.resp = &wire.Response{}
		for _, key := range p.txn.Gets {
			p.resp.Rows = append(p.resp.Rows, &wire.Row{Key: key})
		}
		for _, write := range p.txn.Writes {
			if write.Kind == wire.Write_ADD {
				p.resp.Rows = append(p.resp.Rows, &wire.Row{Key: write.Key})
			}
		}
	}
	require.Equal(t, []string{`b: ["b", "c") at 3`, `a5: ["a5", "b") at 3`, `c: ["c", "c5") at 3`}, reads)
	rows, err := parts.merge()
	require.NoError(t, err)
	var order []string
	for _, row := range rows {
		order = append(order, string(row.Key))
	}
	require.Equal(t, []string{"c7", "a7", "c6", "c8", "a8"}, order)
}
