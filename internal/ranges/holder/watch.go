package holder

import "github.com/tallowmere/waybill/internal/ranges/command"

// watches has, by key, whom to tell that it may have changed. Nothing rests on them but the time at which a waiter reads again.
//
// A write ends a watch when it is proposed, since a read of the present waits for it from then on. All else that shows or
// moves versions, such as an import's commit, a standby's step or a split, changes the range's state, which ends every watch.
type watches map[string]map[*func()]struct{}

// Watch calls ended once a key may have changed, or is no longer served here. That runs under the holder's lock, and must not block.
// It returns nil if the holder does not serve the key.
func (h *Holder) Watch(key []byte, ended func()) (cancel func()) {
	c, name := &h.core, string(key)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped || !c.state.Range.Span().Contains(key) {
		return nil
	}
	if c.watches == nil {
		c.watches = watches{}
	}
	if c.watches[name] == nil {
		c.watches[name] = map[*func()]struct{}{}
	}
	c.watches[name][&ended] = struct{}{}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.watches[name], &ended)
		if len(c.watches[name]) == 0 {
			delete(c.watches, name)
		}
	}
}

func (w watches) endFor(writes []*command.Version) {
	if len(w) == 0 {
		return
	}
	for _, v := range writes {
		if w[string(v.Key)] != nil {
			w.end(string(v.Key))
		}
	}
}

func (w watches) endAll() {
	for key := range w {
		w.end(key)
	}
}

func (w watches) end(key string) {
	for ended := range w[key] {
		(*ended)()
	}
	delete(w, key)
}
