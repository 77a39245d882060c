package coordinate

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/test/bubble"
)

// busyRanges is a router at which a first attempt's prepare of "b" waits until it is aborted. Its others get their
// votes, if they have any, and all else succeeds.
type busyRanges struct {
	slowNode
	votes map[string]*wire.Response

	// aborted is closed for each key at its first abort. leads has the keys of the prepares that went ahead alone.
	aborted map[string]chan struct{}
	once    sync.Map
	leads   []string
}

func (n *busyRanges) Send(ctx context.Context, req *wire.Request) (*wire.Response, bool, error) {
	switch key := string(req.Key); {
	case req.Resolve != nil && req.Resolve.Timestamp == 0:
		if _, again := n.once.LoadOrStore(key, true); !again {
			close(n.aborted[key])
		}
	case req.Prepare.GetAlone():
		n.leads = append(n.leads, key)
	case req.Settle != nil:
		return nil, false, fails(api.Code_NOT_FOUND).Err()
	case !req.Prepare.GetMayVoteEarly():
	case key == "b":
		select {
		case <-n.aborted[key]:
			return &wire.Response{Yielded: true, Recalled: true}, false, nil
		case <-ctx.Done():
			return nil, true, fails(api.Code_UNAVAILABLE).Err()
		}
	case n.votes[key] != nil:
		return n.votes[key], false, n.votes[key].Err()
	}
	return at(9), false, nil
}

// start begins a transaction that has parts at "b", "c", "d" and "e".
func (n *busyRanges) start(t *testing.T, timeoutMs uint32) (c *Coordinator, ticket uint64, answer chan *wire.Response) {
	c, answer, n.aborted = New(n, n), make(chan *wire.Response, 1), map[string]chan struct{}{}
	t.Cleanup(c.Close)
	commit := &wire.Commit{Id: &wire.TxnID{Anchor: []byte("a"), Born: n.Time(), Nonce: 1}, Txn: &wire.Txn{}}
	for _, key := range []string{"b", "c", "d", "e"} {
		commit.Txn.Writes, n.aborted[key] = append(commit.Txn.Writes, &wire.Write{Key: []byte(key)}), make(chan struct{})
	}
	c.Commit(&wire.Request{Commit: commit, TimeoutMs: timeoutMs}, 0, 0, func(resp *wire.Response) { answer <- resp })
	return c, commit.Ticket(), answer
}

// X12: an attempt that is lost keeps no part while another prepare waits. The next waits where this one gave way.
func TestLostAttemptGivesUpItsPartsAtOnce(t *testing.T) {
	yielded := &wire.Response{Yielded: true}
	for name, test := range map[string]struct {
		votes map[string]*wire.Response
		want  api.Code
		leads []string
	}{
		"it yields":    {votes: map[string]*wire.Response{"d": yielded, "e": yielded}, leads: []string{"d"}},
		"it conflicts": {votes: map[string]*wire.Response{"d": fails(api.Code_CONFLICT)}, want: api.Code_CONFLICT},
		"a condition fails before all are heard": {
			votes: map[string]*wire.Response{"d": fails(api.Code_CONDITION_FAILED), "e": yielded}, leads: []string{"e"}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n, began := &busyRanges{votes: test.votes}, time.Now()
				_, _, answer := n.start(t, 0)
				<-n.aborted["c"]
				require.Zero(t, time.Since(began))
				require.Equal(t, test.want, (<-answer).Error.GetCode())
				require.Equal(t, test.leads, n.leads)
			})
		})
	}
}

// P10: nor does one whose caller has gone.
func TestAttemptGivesUpItsPartsWhenItsCallerLeaves(t *testing.T) {
	for name, timeoutMs := range map[string]uint32{"cancel": 0, "deadline": 50} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n, began := new(busyRanges), time.Now()
				c, ticket, answer := n.start(t, timeoutMs)
				time.Sleep(50 * time.Millisecond)
				if timeoutMs == 0 {
					c.Abandon(ticket)
				}
				<-n.aborted["c"]
				require.Equal(t, 50*time.Millisecond, time.Since(began))
				require.Error(t, (<-answer).Err())
			})
		})
	}
}
