package seal

import (
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

var (
	liftedByPartner = probe.New("seal_lifted_by_other_party")
	liftedByKeepers = probe.New("seal_lifted_by_keepers")
	keepersEndorsed = probe.New("restart_endorsed_by_keepers")
)

// confirmations is how many keepers must still have their tickets for a seal to stand. A lifting leaves fewer.
const confirmations = 2

// liftedTime is how long a duty is remembered once it has been lifted, so that late messages do not bring it back.
const liftedTime = 10 * time.Second

// A duty keeps the store from working with a seal's absent store (R15).
type duty struct {
	seal   *wire.Seal
	since  time.Duration
	lifted bool
	// due is when to ask for the lifting again or, after that, to forget the duty.
	due time.Duration
	// forgotten has the keepers that no longer have their tickets.
	forgotten map[wire.StoreID]bool
}

func (b *Book) bind(s *wire.Seal) {
	if s.Farewell != nil || b.duties[idOf(s)] != nil {
		return
	}
	b.duties[idOf(s)] = &duty{seal: s.CloneVT(), since: b.live.Mono(), forgotten: map[wire.StoreID]bool{}}
	b.publishShunned()
	b.Stir()
}

func (b *Book) publishShunned() {
	var shunned []wire.StoreID
	for _, d := range b.duties {
		if !d.lifted && !slices.Contains(shunned, d.seal.Absent) {
			shunned = append(shunned, d.seal.Absent)
		}
	}
	old := b.shunned.Load()
	b.shunned.Store(&shunned)
	if len(shunned) == 0 {
		b.shunned.Store(nil)
	}
	if old != nil && len(shunned) < len(*old) {
		b.replicas.WakeAll()
	}
}

// Duties returns the seals that bind the store.
func (b *Book) Duties() (seals []*wire.Seal) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, d := range b.duties {
		if !d.lifted {
			seals = append(seals, d.seal)
		}
	}
	return seals
}

// lift ends the duties toward stores that are back. That takes the other party's word that it no longer relies on the seal, or
// that of so many keepers that it would be told not to. A store that is gone for good neither relies on a seal nor breaks one.
func (b *Book) lift(r round, now time.Duration) {
	relied := sync.OnceValue(b.replicas.ReliedSeals)
	for key, d := range b.duties {
		switch s := d.seal; {
		case now < d.due:
		case d.lifted:
			delete(b.duties, key)
		case b.gone(s.Absent) || b.gone(b.Partner(s).GetStore()):
			b.release(d)
		case b.heard(s.Absent):
			b.end(s)
			d.due = now + retryTime
			b.askPartnerToLift(r, d)
			b.askKeepersToLift(r, d)
		case !b.stands(s) || b.replaced(s, now):
			// Its keepers may have restarted, and then only the other party can lift it.
			d.due = now + retryTime
			if !b.stands(s) || !b.needed(s, relied()) {
				b.askPartnerToLift(r, d)
			}
		}
	}
}

// needed reports whether some range may have no other seal than this one, or an earlier one that would end with it. A range goes
// over to a later seal only once it has a holder, and after a crash it needs the old one to elect that. Only the party that
// stayed up knows of such ranges.
func (b *Book) needed(s *wire.Seal, relied []*wire.Seal) bool {
	if !b.names(s) {
		return b.namesPartner(s)
	}
	return slices.ContainsFunc(relied, func(r *wire.Seal) bool {
		return idOf(r).series == idOf(s).series && r.Number <= s.Number && b.stands(r)
	})
}

// replaced reports whether there has for a while been a later seal of the same stores, whose parties both still run.
func (b *Book) replaced(s *wire.Seal, now time.Duration) bool {
	for _, d := range b.duties {
		later := d.seal
		if d.lifted || now < d.since+upkeepTime || later.Absent != s.Absent || b.Partner(later).GetStore() != b.Partner(s).GetStore() {
			continue
		}
		newer := !b.namesPresentRuns(s) || idOf(later).series == idOf(s).series && later.Number > s.Number
		if newer && b.namesPresentRuns(later) && b.live.InTouch(b.Partner(s).GetStore()) {
			return true
		}
	}
	return false
}

func (b *Book) askPartnerToLift(r round, d *duty) {
	req := r.ask(b.Partner(d.seal).GetStore(), func(answer *wire.SealAnswer) {
		if !answer.EndRefused && b.release(d) {
			liftedByPartner.Hit()
		}
	})
	req.End, req.Ancestry = append(req.End, d.seal), b.live.Ancestry()
}

// askKeepersToLift counts only the runs that issued the tickets. A later one may be a copy, whose original still confirms its
// ticket. Or it may have forgotten that it confirmed the ticket for a copy of this store.
func (b *Book) askKeepersToLift(r round, d *duty) {
	s := d.seal
	for _, ticket := range s.Tickets {
		var i int
		req := r.ask(ticket.Keeper.GetStore(), func(answer *wire.SealAnswer) {
			if answer.Incarnation != ticket.Keeper.GetIncarnation() || i < len(answer.ForgetRefused) && answer.ForgetRefused[i] {
				return
			}
			d.forgotten[ticket.Keeper.GetStore()] = true
			if len(s.Tickets)-len(d.forgotten) < confirmations {
				if news := b.release(d); news {
					liftedByKeepers.Hit()
				}
			}
		})
		i, req.Forget, req.Ancestry = len(req.Forget), append(req.Forget, ticket), b.live.Ancestry()
	}
}

func (b *Book) release(d *duty) (news bool) {
	b.end(d.seal)
	news = !d.lifted
	if news {
		d.lifted, d.due = true, b.live.Mono()+liftedTime
		b.publishShunned()
	}
	return news
}

// endorse asks the keepers whether the earlier runs of a party that has restarted had a seal lifted. The incarnation is read
// before they are asked, so any such lifting has already ended (R14).
func (b *Book) endorse(r round, now time.Duration) {
	for _, relied := range b.reliances {
		present := b.live.Peer(b.Partner(relied.seal).Store).Incarnation()
		if relied.seal.Farewell != nil || relied.endorsed == present || now < relied.due {
			continue
		}
		relied.due = now + retryTime
		confirmed := 0
		r.confirm(relied.seal, &wire.StoreRun{Store: b.Partner(relied.seal).Store, Incarnation: present}, func() {
			confirmed++
			if confirmed == confirmations && present > relied.endorsed {
				keepersEndorsed.Hit()
				relied.endorsed, relied.due = present, 0
			}
		})
	}
}
