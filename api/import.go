package api

import "slices"

// NeedsCheck reports whether the spec has options of a bulk change, which CheckImport judges.
func (s *ImportSpec) NeedsCheck() bool {
	return s.GetUnchangedSince() != 0 || s.GetReplaceSpan() != nil || s.GetPurge() != nil || s.GetRevert() != nil || s.GetFormat().GetDeleteIf() != ""
}

// HasURL reports whether the nodes read some of an import's input themselves.
func (s *ImportSpec) HasURL() bool {
	return slices.ContainsFunc(s.GetInputs(), func(in *ImportSpec_Input) bool { return !in.GetStreamed() })
}
