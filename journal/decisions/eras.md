# Eras: one record of the times that a range can answer for

## The problem

Each feature judged lost history for itself. Even once one function had the rules, five of a holder's paths had to remember to call it.
The check for [disks that were all put back](../bugs/K16-bare-time-after-disks-went-back.md) lay outside the ranges, in the feed, the Go client, the gateway and the importer. Interactive transactions and scans had none.

## The decision

`command.Eras` lists periods, each with its keys and its cause. One table says which causes are unfit for which use of a time.
A holder builds the list when its state changes, and its one step of admission holds every time of a request against it. A request of a new kind must be added there, and nowhere else.

A commit is judged at admission too, but refused only after the look for its outcome, since a repeat must get its first answer.

| Option | Verdict |
|---|---|
| Store the list | Each range would need a migration, and a node of the last release stops at a field that it does not know. The list is derived from the stored fields instead |
| Have each range record outages in its log | An idle range would need an entry after each power cut, and a range that was down says nothing of the others. The node answers for all its ranges, through `holder.Past` |
| Keep the check in the clients | It left out every program that was built with an earlier library, and needed a look-up of its own for repeats |

## What is not in it

The ends of the kept history, and of what a standby has applied, are a window that moves. `gate.reach` checks it, and may wait for the clock. Outcomes have a horizon of their own (X7).
A cursor's proof is about stores, and the feed asks those (F5). A read as of a time that its caller names gets the history that the range has now, also after a loss.
