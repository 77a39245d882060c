# Stops: what a stop of all nodes does to ages

## The problem

After a stop of all nodes, no program can tell whether the clocks are right, or whether the disks are the latest. [Either mistake deleted data](../bugs/2114-jump-while-no-node-runs.md), in the simulator as by reading.

## The decision

Gossip carries and saves the last confirmed time at which a node was in a run. Whoever draws the next run has heard half of the members, and takes the time from the highest of those until now for the *stop*.

- A stop of over a day is a jump, and counts for no age.
- For a day after any stop, the `history` setting, purge schedules and `--keep` go by the time at which it began, unless they were set since. So they delete nothing that they would not have deleted before it.
- `settings set ages_confirmed now` ends both. It is a setting, so it needs no new call in any client, and old disks bring back only an earlier word.

| Option | Verdict |
|---|---|
| Each node takes its own downtime for a jump | One node that was dead for a week would delay all deletions by a week. Its own downtime counts only until it has a run, and for stores of earlier releases |
| Keep the time in the cluster's tables | A write every few seconds on an idle cluster, and outcomes are dropped without reading those tables |
| Delete nothing in a run's first day | A node that is restarted daily would never collect. Going by the stop's beginning lags by about a day, however often that happens |
| Hold deletions only after stops of some length | Disks that were copied a minute ago look like a quick restart |

## Cost

After each stop of all nodes, garbage stays for up to a day longer. A cluster of one has such a stop at every restart. A jump of under a day while no node runs still counts as time.
