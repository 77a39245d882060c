package permit

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// giving is this store's side of the permits that it gives.
type giving struct {
	// until and ceiling bound all of them. length is that of the last.
	until, length time.Duration
	ceiling       hlc.Timestamp
	// revocations counts those of an epoch of support. revoked has the last of them, which the other store has yet to heed.
	epoch, revocations uint64
	revoked            []*wire.Revocation
	// owed is an answer that has been waiting for a packet since came.
	owed *wire.PermitAnswer
	came time.Duration
}

// enter reports whether an epoch is the one that lasts. The backings of earlier ones have ended, and need no revoking.
func (p *Pair) enter(epoch uint64) bool {
	if epoch == 0 || epoch != p.support.Supported() {
		return false
	}
	if g := &p.giving; epoch != g.epoch {
		g.epoch, g.revocations, g.revoked, g.owed = epoch, 0, nil, nil
	}
	return true
}

func (p *Pair) grant(r *wire.PermitRequest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.enter(r.Epoch) {
		return
	}
	g, now := &p.giving, p.book.cfg.Mono()
	if unheeded := g.revocations - min(r.Heeded, g.revocations); unheeded < uint64(len(g.revoked)) {
		g.revoked = slices.Clone(g.revoked[uint64(len(g.revoked))-unheeded:])
	}
	// The support's ceiling is the one that outlasts a restart.
	_, stored := p.support.Ceilings()
	ceiling, length := min(r.Ceiling, stored), time.Duration(r.Length)
	g.until, g.length, g.ceiling = max(g.until, now+length), length, max(g.ceiling, ceiling)
	g.owed, g.came = &wire.PermitAnswer{Epoch: r.Epoch, Sent: r.Sent, Length: r.Length, Ceiling: ceiling}, now
	p.owing.Store(true)
}

func (p *Pair) takeAnswer(now time.Duration) *wire.PermitAnswer {
	g := &p.giving
	a := g.owed
	if a != nil {
		a.Held, a.Revocations, a.Revoked = int64(now-g.came), g.revocations, g.revoked
		g.owed = nil
		p.owing.Store(false)
	}
	return a
}

// Revoke ends this store's part in a lease that it has backed under an epoch, unless a permit still runs (L12). It returns
// a timestamp at or above all that its permits have let that lease serve.
func (p *Pair) Revoke(epoch, rangeID, term uint64) (ceiling hlc.Timestamp, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	g := &p.giving
	if !p.enter(epoch) || p.book.cfg.Mono() < g.until {
		return 0, false
	}
	g.revocations, g.revoked = g.revocations+1, append(g.revoked, &wire.Revocation{Range: rangeID, Term: term})
	return g.ceiling, true
}
