# 469. A silent address let a cluster of one grow

**How it showed.** On a starved machine, a node whose `--join` named only itself, under another spelling, admitted a second node.

**Cause.** Its call to that address timed out, and a silent address counted as a peer's. That is the careful guess at a start, and the careless one for an admission.

**Fix.** A node without peers admits one that it does not list only if another node of its list answers.

**Cost.** While every other listed node of a new cluster is down, an unlisted one waits, and says for which address.

**Test.** `TestClusterOfOneAdmitsNobodyOnASilentAddress`.
