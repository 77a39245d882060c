# 771. A held replacement stalled a whole recovery

**How it showed.** After `recover apply --whole`, no node served: the revert had to write a key in a span that a held `--replace-span` import kept all writers out of. That lasted
until an operator cancelled the job. It did not show if the cluster's own tables were recovered too, since that ends held imports.

**Cause.** The revert cancelled only the imports that were running.

**Fix.** It cancels held ones too, whose input may also come from the state that is undone.

**Test.** `TestHeldReplacementDoesNotHoldUpARevert`.
