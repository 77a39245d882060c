package wire

import "slices"

// Covers reports whether a farewell, which may be nil, comes with a promise to both stores.
func (f *Farewell) Covers(a, b StoreID) bool {
	return slices.Contains(f.GetPromised(), a) && slices.Contains(f.GetPromised(), b)
}

// Is reports whether two runs, which may be nil, are the same.
func (r *StoreRun) Is(other *StoreRun) bool {
	return r.GetStore() == other.GetStore() && r.GetIncarnation() == other.GetIncarnation()
}

// Is reports whether two seals, which may be nil, are the same.
func (s *Seal) Is(other *Seal) bool {
	return s.GetMaker().Is(other.GetMaker()) && s.GetNumber() == other.GetNumber()
}
