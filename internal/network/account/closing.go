package account

import (
	"cmp"
	"container/list"
	"slices"
	"time"
)

// This file alone decides who is closed. An account is closed only when another needs what it holds, and it is the one
// that has kept the most for the longest without using it. An operator or a client first has patience, and a peer is never closed.

const (
	// A caller that takes stepBytes in each patience is reading, however much waits for it.
	stepBytes = 64 << 10
	patience  = 10 * time.Second
	// Over gRPC it may read some calls and not others. So one answer may take only passedOver longer than that pace needs.
	passedOver = time.Minute
	sweepEvery = 250 * time.Millisecond
	// Answers that could not wait may take a room to this many times its size. Past that there is no patience.
	overdraft = 2
	// The idlest account is sought among so many that were the idlest at the last sorting.
	sampled = 64
)

// unread returns for how long the account has left answers unread, if it has any, and whether that is too long.
func (a *Account) unread(now time.Duration) (wait time.Duration, stalled bool) {
	oldest := a.unsent.Front().Value.(*Hold)
	if age := now - oldest.since; age > passedOver+patience*time.Duration(oldest.bytes/stepBytes) {
		return age, true
	}
	wait = now - max(oldest.since, time.Duration(a.steppedAt.Load()))
	return wait, wait >= patience
}

func (r *room) overdrawn() bool { return r.used > overdraft*r.size }

// refuse notes that an account has found no room.
func (r *room) refuse(a *Account) {
	if r.standing <= Stranger {
		r.book.oust(a, "it has no role, and too many calls")
		return
	}
	r.refused = true
	r.sweepSoon()
}

func (r *room) sweepSoon() {
	if r.sweeping {
		return
	}
	r.sweeping = true
	time.AfterFunc(sweepEvery, func() {
		r.book.mu.Lock()
		defer r.book.mu.Unlock()
		if r.queue.Len() > 0 {
			r.closeWhile(func() bool { return r.queue.Len() > 0 }, onlyStalled)
		} else if r.refused { // Nothing tells how much those need when they come back.
			r.closeWhile(func() bool { return r.free() < r.size/greed }, onlyStalled)
		}
		r.refused, r.sweeping = false, false
		r.grant()
	})
}

// Which accounts closeWhile may close.
const onlyStalled, anyUnsent = false, true

func (r *room) closeWhile(short func() bool, impatient bool) {
	if r.standing == Peer || !short() {
		return
	}
	type debtor struct {
		*Account
		byteSeconds float64
	}
	var debtors []debtor
	now := r.book.now()
	for e := r.book.accounts[r.standing].Front(); e != nil; e = e.Next() {
		if a := e.Value.(*Account); a.unsent.Len() > 0 && a.held[r.kind] > 0 {
			if wait, stalled := a.unread(now); stalled || impatient {
				debtors = append(debtors, debtor{a, float64(a.held[r.kind]) * wait.Seconds()})
			}
		}
	}
	slices.SortStableFunc(debtors, func(a, b debtor) int { return cmp.Compare(b.byteSeconds, a.byteSeconds) })
	for ; len(debtors) > 0 && short(); debtors = debtors[1:] {
		r.book.oust(debtors[0].Account, "it does not read its answers, and others need their memory")
	}
}

// oust closes an account, under the book's lock.
func (b *Book) oust(a *Account, why string) {
	a.end()
	go func() {
		_ = a.Conn.Close()
		b.complain.Do(func() { b.log.Warn("closed a connection: "+why, "from", a.RemoteAddr(), "standing", a.is().String()) })
	}()
}

const whyPlace = "it was the idlest, and another needs its place; close idle clients, or give the node more open files and memory"

// placeForArrival returns the account that it has closed, if any.
func (b *Book) placeForArrival(places int) *Account {
	from := Arriving
	if b.count(Arriving) < b.arrivals {
		if b.count(Arriving, Stranger, Operator, Client, Peer) < places {
			return nil
		}
		from = slices.MaxFunc([]Standing{Stranger, Arriving, Operator}, func(s, t Standing) int { return b.count(s) - b.count(t) })
	}
	a, _ := b.idlest(from)
	if a != nil {
		b.oust(a, whyPlace)
	}
	return a
}

// placeFor makes a place for one more of a standing, if it can.
func (b *Book) placeFor(to Standing, name string, places int) bool {
	from := Client
	switch {
	case to == Stranger && b.count(Stranger) >= MaxStrangers:
		from = Stranger
	case to < Client || b.count(Client, Peer) < places-places/keptShare:
		return true
	}
	a, idle := b.idlest(from)
	if to == Client && idle < patience {
		if a = b.greediestBeside(name); a != nil {
			b.oust(a, "its certificate's name has the most places, and another needs one; use fewer connections")
		}
		return a != nil
	}
	if a != nil {
		b.oust(a, whyPlace)
	}
	return true
}

// idlest returns nil if there is no account of the standing.
func (b *Book) idlest(s Standing) (*Account, time.Duration) {
	accounts, now := &b.accounts[s], b.now()
	if accounts.Len() == 0 {
		return nil, 0
	}
	// A look at every account for each new connection would hold the book's lock all through a flood.
	if now-b.sorted[s] >= sweepEvery {
		b.sorted[s] = now
		for _, a := range byIdleness(accounts, accounts.Len(), now) {
			accounts.MoveToBack(a.place)
		}
	}
	first := byIdleness(accounts, sampled, now)[0]
	return first.Account, first.idle
}

type idler struct {
	*Account
	idle time.Duration
}

// byIdleness returns the first n accounts, the idlest first. One with a call open counts as not idle at all.
func byIdleness(accounts *list.List, n int, now time.Duration) (all []idler) {
	for e := accounts.Front(); e != nil && len(all) < n; e = e.Next() {
		a := idler{Account: e.Value.(*Account)}
		if a.held == [kinds]int64{} {
			a.idle = now - time.Duration(a.activeAt.Load())
		} else if a.unsent.Len() > 0 {
			a.idle, _ = a.unread(now)
		}
		all = append(all, a)
	}
	slices.SortStableFunc(all, func(a, b idler) int { return cmp.Compare(b.idle, a.idle) })
	return all
}
