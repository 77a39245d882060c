package store

// DiskWaits returns how many reads wait for the disk now.
func (s *Store) DiskWaits() int { return s.cfg.Engine.DiskWaits() }
