package ledger

// Record is what a ledger knows beyond its [Config], in a form that can be stored.
type Record struct {
	Imported uint64
	// Histories has, for each shipment that was written to: its number, and its counts of
	// commits and purges; then the attempt, depot and timestamp of each commit; then the bound and
	// timestamp of each purge.
	Histories []uint64
}

// Record returns the record. Traffic must have stopped and been settled.
func (l *Ledger) Record() Record {
	r := Record{Imported: l.imported.Load()}
	for shipment, h := range l.written {
		r.Histories = append(r.Histories, uint64(shipment), uint64(len(h.commits())), uint64(len(h.purged())))
		for _, c := range h.commits() {
			r.Histories = append(r.Histories, uint64(c.attempt), uint64(c.depot), c.timestamp)
		}
		for _, p := range h.purged() {
			r.Histories = append(r.Histories, uint64(p.below), p.timestamp)
		}
	}
	return r
}

// Resume takes up the record of a ledger with the same [Config], in place of [Ledger.Load].
func (l *Ledger) Resume(r Record) {
	l.Imported(r.Imported)
	rest := r.Histories
	next := func() (n uint64) {
		n, rest = rest[0], rest[1:]
		return n
	}
	for len(rest) > 0 {
		h := l.history(uint32(next()))
		commits, purges := next(), next()
		for range commits {
			h.add(commit{writer: writer{uint32(next()), uint16(next())}, timestamp: next()})
		}
		for range purges {
			h.recordPurge(purge{uint32(next()), next()})
		}
	}
}
