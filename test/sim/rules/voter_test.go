package rules

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// This file is Raft under R6, with whole logs as messages. In place of a lease, a leader shows that there is no later
// term by a round of messages. seal_test.go adds the rule for a second crash.

const (
	beat         = 50 * time.Millisecond
	electionTime = 4 * beat
)

type write struct{ term, id int }

// disk is all that a node has after a crash. Its slices are never changed in place, so that it can be copied.
type disk struct {
	term int
	vote *voter
	log  []write
	// promisedTo lists the peers whose leave the node needs, and savedDuties the seals that bound it at a clean stop.
	promisedTo  []*voter
	savedDuties []*seal
	// savedRecords is used only with the flaw keepersUseDisks.
	savedRecords []*seal
}

// voter is a node. The first three have the range's replicas, and the others only keep records.
type voter struct {
	*trio
	id wire.StoreID
	disk
	memory
	incarnation int
	down        bool
	// resumes says that a voucher will find the disk just as a clean stop left it.
	resumes bool
	// wentBack says that its disk was ever put back. Only checks look at it.
	wentBack bool
}

// memory is what a crash takes.
type memory struct {
	sure bool
	// followed is a term that the replica may follow though it is in doubt.
	followed int
	// known has each replica's latest incarnation, and heard when that last said anything.
	known [3]int
	heard [3]time.Duration
	// due is when to campaign or, for a leader, to give up.
	due    time.Duration
	votes  map[*voter]ballotPaper
	tenure *tenure
	seals
}

type ballotPaper struct {
	sure        bool
	incarnation int
	// endorses is an incarnation of the other voter that can have forgotten nothing which this one lacks.
	endorses int
}

type tenure struct {
	electors map[*voter]ballotPaper
	// confirmed has the incarnations that were known before the latest round that was answered.
	confirmed [3]int
	// planned is a seal that keepers have been asked to record, and offered one that they have.
	planned, offered *seal
}

func (v *voter) boot() {
	v.incarnations++
	v.incarnation, v.down = v.incarnations, false
	v.memory = memory{sure: v.resumes, heard: [3]time.Duration{v.now, v.now, v.now}, seals: v.sealsAtStart()}
	v.resumes = false
	v.putOff()
}

func (v *voter) putOff() { v.due = v.now + electionTime + v.upTo(2*electionTime) }

func (v *voter) others() []*voter {
	return []*voter{v.nodes[(v.id+1)%3], v.nodes[(v.id+2)%3]}
}

// send may lose, repeat, delay and reorder. As on a stream, a message reaches only the incarnation that it was sent to,
// and not once that has heard from a later one of the sender.
func (v *voter) send(to *voter, deliver func()) {
	if v.cut[v.id][to.id] || v.rough && v.oneIn(20) {
		return
	}
	delay, sender, receiver := beat/5, v.incarnation, to.incarnation
	if v.rough && v.oneIn(20) {
		delay = 2 * time.Second
		v.send(to, deliver)
	}
	v.after(v.slow[v.id][to.id]+v.upTo(delay), func() {
		if to.down || to.incarnation != receiver {
			return
		}
		if v.id < 3 {
			if sender < to.known[v.id] {
				return
			}
			to.known[v.id], to.heard[v.id] = sender, v.now
		}
		deliver()
	})
}

// tell sends a message of the range.
func (v *voter) tell(to *voter, deliver func()) {
	if v.shuns(to) {
		return
	}
	carried := v.carried()
	v.send(to, func() {
		to.inherit(carried)
		if !to.shuns(v) {
			deliver()
		}
	})
}

func (v *voter) tick() {
	if v.down {
		return
	}
	for _, to := range v.others() {
		v.send(to, func() {})
	}
	v.tendSeals()
	switch {
	case v.now >= v.due:
		v.campaign()
	case v.tenure != nil:
		v.writes++
		v.log = append(v.log, write{v.term, v.writes})
		for _, to := range v.others() {
			v.replicate(to)
		}
	}
}

// see follows a later term, and reports whether the given one is current.
func (v *voter) see(term int) bool {
	if term > v.term {
		v.term, v.vote, v.votes, v.tenure = term, nil, nil, nil
	}
	return term == v.term
}

func behind(a, b []write) bool {
	last, other := a[len(a)-1], b[len(b)-1]
	return last.term < other.term || last.term == other.term && len(a) < len(b)
}

func (v *voter) paper(beside *voter) ballotPaper {
	return ballotPaper{v.sure, v.incarnation, v.endorses(beside)}
}

func (v *voter) campaign() {
	v.putOff()
	v.see(v.term + 1)
	v.vote, v.votes = v, map[*voter]ballotPaper{}
	term, log, met := v.term, v.log, v.known
	for _, to := range v.others() {
		v.tell(to, func() {
			if !to.see(term) || to.vote != nil || behind(log, to.log) {
				return
			}
			to.vote = v
			to.putOff()
			paper := to.paper(v)
			to.tell(v, func() {
				if v.term == term && v.votes != nil && (paper.sure || paper.incarnation == met[to.id]) {
					v.count(to, paper)
				}
			})
		})
	}
}

func (v *voter) count(from *voter, paper ballotPaper) {
	own := v.paper(from)
	v.votes[from], v.votes[v] = paper, own
	switch {
	case lease.Decisive(v.desc, nil, v.weigh):
	case own.endorses == paper.incarnation || paper.endorses == own.incarnation:
		v.note("elected under a seal", v.id, v.term)
	default:
		return
	}
	v.elected(v.term)
	v.tenure, v.votes, v.log = &tenure{electors: v.votes}, nil, slices.Clip(v.log)
	v.putOff()
}

func (v *voter) weigh(id wire.StoreID) lease.Weight {
	paper, voted := v.votes[v.nodes[id]]
	return lease.WeightOf(&support{}, voted, !paper.sure)
}

func (v *voter) replicate(to *voter) {
	t, term, log, known := v.tenure, v.term, v.log, v.known
	vouched, offered := t.confirmed[to.id], t.offered
	v.tell(to, func() {
		if !to.see(term) {
			return
		}
		to.putOff()
		to.votes, to.sure = nil, to.sure || vouched == to.incarnation
		if t.electors[to].incarnation == to.incarnation {
			to.followed = term
		}
		if !to.sure && to.followed != term {
			return
		}
		if to.log[len(to.log)-1].term != term || len(to.log) < len(log) {
			to.log = log
		}
		accepted, c := to.accept(offered), commit{log: log}
		c.by[v.id], c.by[to.id] = t.electors[v].incarnation, to.incarnation
		to.tell(v, func() {
			if v.tenure != t {
				return
			}
			v.commit(c, v.third(to))
			v.putOff()
			v.sure, t.confirmed = true, known
			if accepted {
				v.trust(offered)
			}
		})
	})
}
