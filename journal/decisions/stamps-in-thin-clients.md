# Stamps in the thin clients

**Problem.** A program takes a time from `now`, and gives it to later reads. That time is a plain number or string in Python, Java and TypeScript, so it cannot carry its stamp.

| Option | Result |
|---|---|
| A new type for times | Breaks every program that stores or compares one |
| All times between a run's first and last `now` get its stamp | Bounded and never forgets, but after a power cut it refuses reads of the sound past, such as a commit's time, for the client's life |
| A table of the last 4,096 times that were given or used | Built first. A snapshot that lay unused for long enough lost its stamp in silence |
| **A table of the last 1,024 times, and a period for each run's earlier ones** | As in Go. Bounded, never forgets, and refuses needlessly only among old times of `now` |

**Old nodes** ignore a stamp in gRPC and refuse it in HTTP. So a stamped call goes only to a node that says that it checks. If none answers, TypeScript runs the transaction again without one,
unless a copy of its commit may have been applied: that refusal is the client's own, and proves nothing about the copy.
