package route

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
)

// An inquiry asks a range's followers whether its lease has left a store. One serves all the requests that are overdue there.
const (
	// A router makes so many inquiries a second about nodes that seem well, and about those that are failing.
	wellInquiries, wellBurst       = 40, 2
	failingInquiries, failingBurst = 200, 32
	// An inquiry is a false alarm if the node speaks meanwhile, and keeps its lease. Under overload nearly all are. They use no
	// credit, so hundreds of routers would keep a cluster overloaded with them alone (A4). After so many, a router makes no more.
	alarmsPerSecond                   = 1
	wellAlarmBurst, failingAlarmBurst = 4, 12
	// A node has gone once the answer to a ping is late by goneTime.
	goneTime = 25 * time.Millisecond
	// Each one that finds a failing node's range with a new holder lets the session make earnedInquiries more, since that
	// seldom loses only one lease. Any other node has probably handed it off, and earns fewer.
	earnedInquiries, fewerInquiries, mostInquiries = 64, 2, 1024
	// A node is failing for disownTime after it has said that one of its ranges has no holder.
	disownTime = 100 * time.Millisecond
	// A follower may keep an inquiry while it elects a holder.
	inquiryTime = 300 * time.Millisecond
)

var probeInquired = probe.New("inquired_after_holder")

// inquiryLimits are a router's. Each sign of trouble has its own false alarms. A busy node often answers a ping late, and
// that would leave none for the stronger signs of a fault.
type inquiryLimits struct{ well, mute, gone, disowning inquiryLimit }

type inquiryLimit struct{ all, falseAlarms *rate.Limiter }

func newInquiryLimits() inquiryLimits {
	well, failing := rate.NewLimiter(wellInquiries, wellBurst), rate.NewLimiter(failingInquiries, failingBurst)
	return inquiryLimits{
		well:      inquiryLimit{well, rate.NewLimiter(alarmsPerSecond, wellAlarmBurst)},
		mute:      inquiryLimit{failing, rate.NewLimiter(alarmsPerSecond, failingAlarmBurst)},
		gone:      inquiryLimit{failing, rate.NewLimiter(alarmsPerSecond, failingAlarmBurst)},
		disowning: inquiryLimit{failing, rate.NewLimiter(alarmsPerSecond, failingAlarmBurst)},
	}
}

// Allow counts an inquiry, or reports that there may be none now.
func (l inquiryLimit) Allow() bool { return l.falseAlarms.Tokens() >= 1 && l.all.Allow() }

// inquiries is guarded by its session's mu.
type inquiries struct {
	// open has the IDs of the ranges that are being asked about.
	open map[uint64]bool
	// earned is good until lapses.
	earned int
	lapses time.Duration
	// bypassAgain is the earliest time for the next try to reach the node through another.
	bypassAgain time.Duration
}

func (r *Router) noteDisowned(store wire.StoreID) {
	if l := (*r.links.Load())[store]; l != nil {
		l.disownsUntil.Store(int64(r.mono() + disownTime))
	}
}

// isFailing reports whether the node is mute, or seems to be cut off from its peers. The caller holds s.mu.
func (s *session) isFailing(now time.Duration) bool { return s.isMute(now) || s.disowns(now) }

func (s *session) disowns(now time.Duration) bool {
	return now < time.Duration(s.link.disownsUntil.Load())
}

// hasGone needs s.mu.
func (s *session) hasGone(now time.Duration) bool { return s.isMute(now - goneTime) }

// inquire gives back the overdue requests whose leases have left, and asks about the others' ranges. The caller holds s.mu.
func (s *session) inquire(overdue []*waiter, now time.Duration) {
	if len(overdue) == 0 {
		return
	}
	r, q := s.link.router, &s.inquiries
	// A hot key's waiters must not use up all inquiries.
	rand.Shuffle(len(overdue), func(i, j int) { overdue[i], overdue[j] = overdue[j], overdue[i] })
	left, recalls := map[destination]bool{}, false
	for _, w := range overdue {
		w.suspected = true
		if _, seen := left[w.to]; seen {
			continue
		}
		to, route := w.to, w.to.decoded()
		switch left[to] = route != nil && r.leaseLeft(route, to.store); {
		case left[to]:
			recalls = true
		case route != nil && !q.open[route.Range.Id] && s.mayInquire(now):
			limit := s.inquiryLimit(now)
			q.open[route.Range.Id] = r.tasks.Go(func(ctx context.Context) {
				moved := r.askAfter(ctx, route, to.store)
				if !moved && s.seemsWellSince(now) {
					limit.falseAlarms.Reserve()
				}
				s.conclude(route, to.store, moved)
				if !moved && to.store == s.link.store {
					s.tryBypass(ctx, route)
				}
			})
		}
	}
	if recalls {
		s.recall(func(w *waiter) bool { return left[w.to] })
	}
}

func (s *session) mayInquire(now time.Duration) bool {
	if q := &s.inquiries; q.earned > 0 && now < q.lapses {
		q.earned--
		return true
	}
	return s.inquiryLimit(now).Allow()
}

// inquiryLimit needs s.mu.
func (s *session) inquiryLimit(now time.Duration) inquiryLimit {
	switch limits := &s.link.router.inquiryLimits; {
	case s.disowns(now):
		return limits.disowning
	case s.hasGone(now):
		return limits.gone
	case s.isMute(now):
		return limits.mute
	default:
		return limits.well
	}
}

// seemsWellSince reports whether the node has spoken since a time, and has disowned no range.
func (s *session) seemsWellSince(began time.Duration) bool {
	return time.Duration(s.heardAt.Load()) > began && !s.disowns(began)
}

// conclude ends an inquiry about a store's lease.
func (s *session) conclude(route *wire.Route, store wire.StoreID, left bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	q, now := &s.inquiries, s.link.router.mono()
	delete(q.open, route.Range.Id)
	if !left {
		return
	}
	if now >= q.lapses {
		q.earned = 0
	}
	earned := fewerInquiries
	if s.isFailing(now) {
		earned = earnedInquiries
	}
	q.earned, q.lapses = min(q.earned+earned, mostInquiries), now+searchTime
	s.recall(func(w *waiter) bool { return w.to.store == store && w.to.rangeID() == route.Range.Id })
}

// askAfter is leaseLeft once the range's other replicas have been asked.
func (r *Router) askAfter(ctx context.Context, route *wire.Route, store wire.StoreID) bool {
	if r.nodeList != nil && r.nodeList.limited && !keys.Users.Contains(route.Range.Start) {
		return r.leaseLeft(route, store) // It may ask only about its own IDs there.
	}
	probeInquired.Hit()
	ctx, cancel := context.WithTimeout(ctx, inquiryTime)
	defer cancel()
	c := r.newInquiry(route, store)
	for h, ok := c.nextHop(); ok && r.ended(ctx) == nil && !r.leaseLeft(route, store); h, ok = c.nextHop() {
		if _, over := c.heed(h, c.take(ctx, h)); over {
			break
		}
	}
	return r.leaseLeft(route, store)
}

// newInquiry returns a call that a range's holder answers at once, and that takes a store for asked.
func (r *Router) newInquiry(route *wire.Route, asked wire.StoreID) *call {
	start := route.Range.Start
	c := &call{router: r, req: &wire.Request{Key: start, End: span.Next(start), Observe: &wire.Observe{}, Urgent: true}, result: &result{}}
	c.route, c.asked, c.forwarded = route, []wire.StoreID{asked}, true
	return c
}
