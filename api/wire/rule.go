package wire

// Excludes reports whether an import under the rule keeps all other writers out of its span while it is undecided.
func (rule ImportStep_OnExisting) Excludes() bool {
	return rule == ImportStep_RESERVE || rule == ImportStep_REPLACE_SPAN
}

// Skips reports whether an import under the rule may commit with dormant rows.
func (rule ImportStep_OnExisting) Skips() bool {
	return rule == ImportStep_SKIP || rule == ImportStep_PURGE
}
