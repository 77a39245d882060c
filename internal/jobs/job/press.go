package job

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/kv"
)

const (
	// pressAfter is how long requests wait for a job before its owner is asked about it, unless that has missed
	// a renewal. It is also the least time between two such questions.
	pressAfter = 400 * time.Millisecond
	// An owner must answer within answerWithin of the start of that wait, or within pressAfter if it has missed a
	// renewal. It has at least leastToAnswer.
	answerWithin, leastToAnswer = 1400 * time.Millisecond, 150 * time.Millisecond
	// A job that has lost so many owners in a row waits for its claim to lapse. Nodes that are only slow thus
	// cannot keep taking it from each other, or have it given up.
	maxOwnersPressed = 2
)

var (
	probePressed = probe.New("job_adopted_while_requests_waited")
	errNotLost   = errors.New("the job is not to be adopted yet")
)

// Press has the manager adopt the jobs that a channel names as soon as their owners are gone, since requests wait for them.
func (m *Manager) Press(awaited <-chan uint64) {
	var pressing sync.Map
	m.tasks.Go(func() {
		for {
			select {
			case <-m.ctx.Done():
				return
			case id := <-awaited:
				if _, already := pressing.LoadOrStore(id, true); !already {
					m.tasks.Go(func() {
						defer pressing.Delete(id)
						if err := m.press(id); err != nil && !errors.Is(err, errNotLost) {
							m.log.Debug("cannot look after a job that requests wait for", "error", err)
						}
					})
				}
			}
		}
	})
}

func (m *Manager) press(id uint64) error {
	began := time.Now()
	due := began.Add(answerWithin)
	ctx, cancel := context.WithTimeout(m.ctx, batchWithin)
	defer cancel()
	rest := func() bool { return pace.Sleep(ctx, pressAfter-time.Since(began)) }
	defer rest()
	if m.missedRenewal(ctx, id) {
		due = began.Add(pressAfter)
	} else if !rest() {
		return nil
	}
	roster, err := m.table.roster(ctx)
	c := claimOf(roster, id)
	if c.GetToken() == 0 || m.runners[c.Kind] == nil || m.stillRun(ctx, c, max(time.Until(due), leastToAnswer)) {
		return err
	}
	_, err = m.claim(ctx, id, func(_ *kv.Tx, s *state, by owner) error {
		if s.claim.GetToken() != c.Token || s.record.OwnersLost >= maxOwnersPressed {
			return errNotLost
		}
		probePressed.Hit()
		s.inherit(by)
		return nil
	})
	return err
}

// missedRenewal reports whether half of a job's claim has run out. So it has if requests first had to wait for
// a lease that its owner took along.
func (m *Manager) missedRenewal(ctx context.Context, id uint64) bool {
	roster, _ := m.table.roster(ctx)
	c := claimOf(roster, id)
	owners, err := m.table.owners(ctx, c)
	return err == nil && c.GetToken() != 0 && hlc.Add(m.table.db.Router().Time(), claimFor/2) >= lapsesAt(c, owners[c.Node], m.node)
}

// stillRun reports whether a claim's node says in time that it runs the job.
func (m *Manager) stillRun(ctx context.Context, c *wire.JobRoster_Claim, within time.Duration) bool {
	if c.Node == m.node {
		return m.runs(c.Token)
	}
	router := m.table.db.Router()
	stores := router.Stores()
	i := slices.IndexFunc(stores, func(store wire.StoreID) bool { return wire.NodeOf(store) == c.Node })
	if i < 0 {
		return true // It may be new.
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	conn, err := router.Conn(ctx, stores[i])
	if err != nil {
		return false
	}
	resp, err := wire.NewJobOwnersClient(conn).RunsJob(ctx, &wire.RunsJobRequest{Token: c.Token})
	return err == nil && resp.Runs
}

// RunsJob implements wire.JobOwnersServer.
func (m *Manager) RunsJob(_ context.Context, req *wire.RunsJobRequest) (*wire.RunsJobResponse, error) {
	return &wire.RunsJobResponse{Runs: m.runs(req.Token), TablesUpSince: new(m.upSince.Load())}, nil
}

func (m *Manager) runs(token uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.owned[token] != nil || m.claiming[token]
}
