package store

// WatchKey is [holder.Holder.Watch] at the key's holder. It returns nil if that is not here.
func (s *Store) WatchKey(key []byte, ended func()) (cancel func()) {
	if r := s.index.find(key, false); r != nil {
		if h := r.Holder(); h != nil {
			return h.Watch(key, ended)
		}
	}
	return nil
}
