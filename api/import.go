package api

// NeedsCheck reports whether the spec asks for something that a cluster can do only once all its nodes are upgraded.
// CheckImport then says whether it can.
func (s *ImportSpec) NeedsCheck() bool {
	return s.GetUnchangedSince() != 0 || s.GetReplaceSpan() != nil || s.GetPurge() != nil || s.GetFormat().GetDeleteIf() != ""
}

// ErrNoBulkChanges is the answer of a cluster that cannot.
func ErrNoBulkChanges() error {
	return Errorf(Code_REFUSED, "imports cannot delete, purge, replace a span or ask for unchanged keys until every node runs this release; finish the upgrade")
}
