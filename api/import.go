package api

// NeedsCheck reports whether the spec has options of a bulk change, which CheckImport judges.
func (s *ImportSpec) NeedsCheck() bool {
	return s.GetUnchangedSince() != 0 || s.GetReplaceSpan() != nil || s.GetPurge() != nil || s.GetRevert() != nil || s.GetFormat().GetDeleteIf() != ""
}

// ErrNoRevertJobs is the answer of a cluster that cannot yet run a revert as a job.
func ErrNoRevertJobs() error {
	return Errorf(Code_REFUSED, "this revert is too large for a transaction, and cannot run as a job until every node runs this release; finish the upgrade")
}
