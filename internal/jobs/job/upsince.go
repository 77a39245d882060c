package job

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// A run goes on while any node stays up, though all disks of the cluster's own tables may be put back meanwhile. So each voter
// of those tables knows since when one or another of them has been up. It keeps that in memory, and a new one learns it from the rest (I9).

const (
	compareEvery, compareSoon = time.Second, 50 * time.Millisecond
	voterAnswersWithin        = time.Second
	// handOnPatience bounds a wait that holds up a repair. A new voter needs about compareEvery.
	handOnPatience = 5 * time.Second
)

// TablesUpSince reports whether some voter of the cluster's own tables has been up at each moment since a time.
func TablesUpSince(ctx context.Context, router *route.Router, at hlc.Timestamp) (bool, error) {
	for {
		resp, err := router.Do(ctx, &wire.Request{Key: rosterKey(), Describe: &wire.Describe{}})
		if err != nil {
			return false, err
		}
		voters, answers := votersOf(resp.Routes[0]), 0
		for since := range askVoters(ctx, router, voters) {
			if since <= at {
				return true, nil
			}
			answers++
		}
		if 2*answers > len(voters) {
			return false, nil
		}
		if !pace.Sleep(ctx, compareSoon) {
			return false, api.Errorf(api.Code_UNAVAILABLE, "the nodes that have the cluster's own tables do not answer")
		}
	}
}

// AwaitHandOn must come before a store is removed from a range. If that range has the cluster's own tables, it waits until a voter
// that stays knows their time. All voters could otherwise be replaced before a new one has asked, which looks like a stop of all.
func AwaitHandOn(ctx context.Context, router *route.Router, d *wire.Descriptor, removed wire.StoreID) {
	if removed == 0 || !d.Span().Contains(rosterKey()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, handOnPatience)
	defer cancel()
	staying := slices.DeleteFunc(votersOf(&wire.Route{Range: d}), func(voter wire.StoreID) bool { return voter == removed })
	for pause := time.Duration(0); len(staying) > 0 && pace.Sleep(ctx, pause); pause = compareSoon {
		for range askVoters(ctx, router, staying) {
			return
		}
	}
}

func votersOf(r *wire.Route) (voters []wire.StoreID) {
	for _, replica := range r.Range.Replicas {
		if replica.Role != wire.Replica_LEARNER {
			voters = append(voters, replica.Store)
		}
	}
	return voters
}

// askVoters yields the times of those that know one, as they answer.
func askVoters(ctx context.Context, router *route.Router, voters []wire.StoreID) iter.Seq[hlc.Timestamp] {
	return func(yield func(hlc.Timestamp) bool) {
		ctx, cancel := context.WithTimeout(ctx, voterAnswersWithin)
		defer cancel()
		answers := make(chan hlc.Timestamp, len(voters))
		for _, voter := range voters {
			go func() { answers <- askVoter(ctx, router, voter) }()
		}
		for range voters {
			if since := <-answers; since != 0 && !yield(since) {
				return
			}
		}
	}
}

func askVoter(ctx context.Context, router *route.Router, voter wire.StoreID) hlc.Timestamp {
	conn, err := router.Conn(ctx, voter)
	if err != nil {
		return 0
	}
	resp, err := wire.NewJobOwnersClient(conn).RunsJob(ctx, &wire.RunsJobRequest{})
	if err == nil && resp.TablesUpSince == nil {
		return 1 // A node of protocol 6 cannot tell, so beside it only the run counts.
	}
	return resp.GetTablesUpSince()
}

// keepUpSince keeps m.upSince, which is zero unless this node is one of the voters.
func (m *Manager) keepUpSince() {
	router, notVoter, pause := m.table.db.Router(), time.Now(), time.Duration(0)
	for pace.Sleep(m.ctx, pause) {
		ctx, cancel := context.WithTimeout(m.ctx, 2*voterAnswersWithin)
		switch r, err := router.Locate(ctx, rosterKey(), false); {
		case err == nil && !slices.Contains(votersOf(r), router.Node().Self):
			m.upSince.Store(0)
			notVoter, pause = time.Now(), compareEvery
		case err == nil && m.learnUpSince(ctx, votersOf(r), notVoter):
			pause = compareEvery
		default:
			pause = compareSoon
		}
		cancel()
	}
}

// learnUpSince reports whether this voter knows a time. Its own counts only once the others have been asked for an earlier one.
func (m *Manager) learnUpSince(ctx context.Context, voters []wire.StoreID, began time.Time) bool {
	for since := range askVoters(ctx, m.table.db.Router(), voters) {
		if own := m.upSince.Load(); own == 0 || since < own {
			m.upSince.Store(since)
		}
	}
	if m.upSince.Load() == 0 {
		m.upSince.Store(latestTimeOf(began, func() (hlc.Timestamp, error) { return systable.Now(ctx, m.table.db) }))
	}
	return m.upSince.Load() != 0
}

// latestTimeOf returns a time that is no earlier than the tables' at a past moment, or zero if they do not answer. It is late
// by as long as the answer took. So it asks twice, since the first call may have waited out a failover.
func latestTimeOf(moment time.Time, tablesNow func() (hlc.Timestamp, error)) hlc.Timestamp {
	at := hlc.Max
	for range 2 {
		ago := time.Since(moment) // Taken first, so that a slow answer never makes the moment seem earlier.
		now, err := tablesNow()
		if err != nil {
			return 0
		}
		at = min(at, max(hlc.Add(now, -ago), 1))
	}
	return at
}
