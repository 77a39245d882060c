# 2108. An import from a pipe whose producer died committed the part that came

**Seen as** `producer | waybill import run -` exiting 0 with a part of the rows. It was listed as K21, and called an assumption.

**Cause.** A pipe ends in the same way whether its producer has finished or died. Behind `cat`, `gzip` or `ssh`, the reader gets the same bytes and the same end from a writer that has succeeded.
So it must commit both or refuse both. An earlier fix refused both only for `--replace-span`.

**Fix.** Both are refused, before a job exists. `--from-command` runs the producer and sees its exit code, `--rows N` counts, `--hold` leaves the word to whoever commits, and `--trust-pipe` takes the risk by name.
Go's `ImportFiles` has the same rule, and `ImportCommand` takes an `exec.Cmd`. The iterator of `ImportRows` is the caller's own code, which must yield an error if it stops early; it can be counted too.

| Choice | Why |
|---|---|
| The shell runs with `-e` and `-o pipefail` | Plain `sh -c` gives 0 for `export \| gzip` and for `export a; export b` after the first has died, which is the same bug |
| The command has no standard input | `producer \| waybill import run --from-command cat` would pass a pipe off as proven |
| The job's record does not name the command | Its arguments may hold a password |
| CSV under `--rows` must end with a line end | A last row that is cut short still counts as one |
| A dry run takes any pipe | It changes nothing |

**Not built.** Taking anything within the bytes for proof. gzip writes a sound end after the export has died. A scan's `{"done":true}` ends one scan, and a second that was to follow may have failed before its first byte.

**Cost.** Each script that pipes into an import must add a flag. Bash gives a short here-document as a pipe too.

**Tests.** `TestPipeIsImportedOnlyIfItsEndIsProvenOrTrusted`, `TestCommandIsImportedOnlyIfItSucceeds`, `TestProducerThatDiesBetweenLinesCommitsNothing`.
