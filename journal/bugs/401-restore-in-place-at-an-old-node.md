# 401. A restore in place ran as a plain one at an old node

**How it showed.** During an upgrade, `restore --replace-span` failed with `already_exists` and advice that did not fit. Nothing was applied.

**Cause.** A node of `72cf4eef` ignores the option.

**Fix.** The client first asks whether the cluster is upgraded, as it does for `--expect`.

**Test.** `TestRollingUpgradeFromReleasedProgram` tries it in each mixture of nodes.
