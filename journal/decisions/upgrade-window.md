# A node at a time, from the last release only

**Problem.** To work beside `6de72b7`, of protocol 3, a node had a second rule of vouching that could lose writes ([bug 115](../bugs/115-old-disk-during-upgrade.md)),
asked no other members for the time ([bug 214](../bugs/214-nodes-that-ask-no-others.md)), and kept features off behind gates under five names. Each release would have added its own.

| Option | Result |
|---|---|
| Keep every release's gates | Neither bug can be fixed, since the older program makes the decision |
| Open only the last release's stores | Also deletes the migrations, but a store or a chain that is found years later needs a ladder of programs |
| **Work beside the last release, and open every release's data** | Chosen. An older cluster stops whole, once |

**The cluster's version decides, not the neighbours'.** `72cf4eef` speaks 3 and 4, so it would work beside this program and beside `6de72b7` at once, and relay between them.
A store that has not saved version 4 therefore asks the running nodes for theirs. It may only have missed the rise, so its own disk is not enough for a refusal.
If none runs, it saves version 4 before it starts. That shuts the older program out of this store, and gossip carries it to the others.

Nodes that are off cannot be asked. If two nodes of `6de72b7` are started after one of this release, they refuse it and go on as their own release does.

**Clients have an oldest version of their own.** With one number, the rise to 4 would have refused every program built with the client of `6de72b7`, for no gain.
A node tells the two apart as it does for roles: by the method, or the kind of stream.

**A new cluster starts at its founder's newest version.** It used to start at 3 and rise a second later, so gates had to force the rise for a first backup or feed.
The price is that an older program cannot join a cluster that a newer one founded.
