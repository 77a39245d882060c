package api

// NeedsCheck reports whether the spec has options of a bulk change, which CheckImport judges.
func (s *ImportSpec) NeedsCheck() bool {
	return s.GetUnchangedSince() != 0 || s.GetReplaceSpan() != nil || s.GetPurge() != nil || s.GetRevert() != nil || s.GetFormat().GetDeleteIf() != ""
}
