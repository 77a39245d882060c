# CI gives real time first call on the cores

## The problem

`.ci/run` took 27 minutes on 32 cores, and ran up to five stages at once with tests on real time among them. It installed the newest Python tools, and a failure's text
could be lost amid the output. [Simulated time](simulated-tests.md) made most tests indifferent to load, which allowed another layout.

## What takes the time

These were measured piece by piece, on two to four cores of a machine with a load of 50 to 200. They are too high for an idle one.

| Work | Cost |
|---|---|
| `test/guards`, `test/overload`, `test/bulk`, each test in turn on two cores | 347, 238 and 201 s of wall time, mostly waiting |
| `ranges/store`, whose 305 tests take turns | 126 s on one core, and many times that under the race detector |
| The simulator's scenes, on the runtime that repeats | 1,220 s of CPU, about 1.4 times that of the plain runtime |
| One planted bug in `ranges` | 15 s of CPU to compile, before its test |
| `go test -short ./...` | 130 s of CPU in tests, and 215 s to link and vet them |

## The layout

| Option | Verdict |
|---|---|
| Fixed sets of cores for real and simulated tests | By the sums above, neither set ends in 20 minutes, and each idles while the other works |
| Simulated work at low priority, and off an eighth of the cores | Chosen. Tests on real time come first on every core, and none is wasted |
| Tests that compare rates beside the rest, on cores of their own | Not built. A neighbour on the same physical core changes a rate between its two measurements |
| Those last, one process for each test, on four cores each | Tried. The test of three times the load then has two cores for its clients, which collapse. It failed in one CI run of two, and in one run of two by itself, as it did at `7f87533c` |
| The same on ten cores each, which each package had before | Chosen. That test passed both of two runs on eight |

`go test ./...` stays one command: `-exec` gives each package to `.ci/exec`, which places it. That also spreads the tests of `ranges/store` over eight processes.
Planted bugs begin at once, and 18 run at a time where 8 did. One stage first compiles what the others share.

## Whole runs

These had four cores for each timed test.

| Commit | The machine | Took | Failed |
|---|---|---|---|
| `ef274a5a` | A load of about 200 from other work | Stopped after 28 minutes | Four tests, the linter and two planted bugs, each for a fault of that commit. The upgrades from releases passed their limit of 10 minutes. One test was upset by `nohup` |
| `92e6258e` | Other tests for its first half | 26 minutes | An untidy `go.sum`, and a data race in a test |
| `461e144c` | Idle, with a warm build cache | 19 minutes | The test of three times the load |

## Work that yields must not be timed by the wall

A run on a slower machine took 30 minutes, and failed: seed 16 under the race detector passed its three minutes. It needs 43 s of CPU, and had yielded its core for the rest.
I had guessed that a priority of 15 left enough. A profile of that seed is flat, with the detector's own reads first at 13%, so there was nothing cheap to take out.

`test/watchdog` keeps the limits of seeds and scenes, and leaves out the time in which the process wanted a core and had none. The limits of whole packages that yield
guard only against a hang, and are now an hour.

## Runs that repeat

The simulator's scenes and its planted bugs now run on the runtime of `test/replay`, as its seeds did. Four scenes, run twice, gave the same logs.

I first wrote that the race detector and the tests under `test/simulate` could not run on it. Both guesses were wrong, and [they now do](repeatable-seeds.md#the-other-tests-on-simulated-time).

## The race detector gets a sample of the simulator

On a machine of about half the speed, a whole run took 52 minutes and failed again: a seed passed its three minutes, now of CPU, and a scene its nine. Neither was hung.
That stage alone took 41 minutes. Without the detector, the 337 scenes take 1,860 s of CPU, and the heaviest 61 take over half of that. The detector costs seven to ten times.

| Option | Verdict |
|---|---|
| Limits ten times as long under the detector | Done, for `go test -race`. By itself it leaves CI far over 30 minutes |
| A list of heavy scenes to leave out | Not built. It would go stale, and those scenes would get no detector at all |
| Each seed and scene for 30 s of CPU (`-sample`) | Chosen. The stage has a bound on any machine. Since runs repeat, a slower machine runs a part of what a faster one has passed |

The price: a race in the later part of about half of the scenes is found only by `go run ./test/replay -run . -race`, which CI does not run. Every assertion is still judged, without the detector.

The same run failed a test of hints, on real sockets, whose lease moved in its midst. By its hints, a permit had lapsed on the busy machine; I did not reproduce it.
Tests that ask for their leases to be held now run without permits if they are on real time.

## What the runs that repeat found

A test that fails in some orders now fails for some commits, and then every time. So the last change to the product must be followed by these stages, and a failure must be traced at its own commit: any other reshuffles it.
In one day they showed [a holder that was blamed for its followers' full disks, and two stalls at a cut](cut-and-return.md), and a test that hedged reads had made fail in two runs of five.
That last failure gave the same closing number in another directory, with another environment and other cores. `-v` changed it.

## Planted bugs share their builds

About 430 planted bugs took 17 minutes beside the other stages, mostly to compile: an edit in `ranges` rebuilds all that imports it, and links a program.

| Option | Verdict |
|---|---|
| Plant only the bugs near a change | Not built. A test is as often weakened by a change far from its bug |
| Both bodies in one function, under an `if` | Not built. A `:=` in the inner block would hide a named result, and labels would clash |
| An edited copy of the function, to which the original passes its calls while a variable of the environment names that bug | Chosen. 438 of 443 bugs fit, and each package's tests are built once. The other five are built as before |

All 443 were caught in 2.5 minutes and 27 of CPU, on a machine with a load of 50.
The risk is a test that fails in such a build for another reason, and so seems to catch its bug. With no bug chosen, all the named tests passed in those builds, in one run. `TestBugThatIsNotChosenHasNoEffect` keeps one such case.

## Two cores

The simulator's scenes need more than the ten minutes that `go test` gives a package, and no package can change that limit. Skipping scenes near the
deadline would have passed with fewer tests. So on under four cores, `test/sim/parts` spreads them over four packages.
`-short` now leaves out whole clusters, and the tests of over a second in the ten slowest packages. Linking is most of what is left.

These ran on two cores of a virtual machine whose other 30 were busy.

| Commit | `demo`, with its build | `go test -short ./...`, once compiled | `go test ./...` |
|---|---|---|---|
| `28e4f37b` | Passed, in 4 minutes | 206 s, against an aim of 120. The tests' own times add up to 167 s, two packages at a time | Passed, in 36 minutes |
| `85070b91` | Passed | Not timed | **Three tests failed,** in 41 minutes |

- The scene of [bug 3061](../bugs/3061-status-beside-a-withheld-range.md) was staged wrongly, and is mended.
- `TestWideTransactionsOfASlowClusterNeedFewAttempts` counted 125 attempts where it allows 119. It passes in the order that CI runs. Not traced.
- The test of three times the load collapsed, with a fifth of the capacity that those cores have alone. By itself on two cores, it then failed two runs of six, and none of six at `901ef8be`. Whether the credit of reads made that worse is not known.

## Runs on the way to protocol 8

| Commit | The machine | Failed |
|---|---|---|
| `50241a4c` | A load of up to 240 from other work | An outdated test of imports. A planted bug, [missed by chance](../bugs/4091-planted-bugs-missed-by-chance.md). [4261](../bugs/4261-numbers-taken-for-pointers.md) and [4262](../bugs/4262-heirs-gave-up-on-evenly-slow-disks.md). Eight packages lost their build cache. `TestNoCollapseOfUpdatesThatOnlyGet` kept 74% of its peak, where it needs 75 |
| `b32b34b1` | Up to 200; stopped before the timed tests had ended | A slip that [4014](../bugs/4014-lost-nodes-served-beside-their-successor.md) had outdated. A planted bug of the fence, missed by chance. A TypeScript test that counted the connections of hedges |
| `9b1689c5` | Idle | [4264](../bugs/4264-undone-import-called-partial-for-a-moment.md) |
| `3c686e34` | Idle; stopped before the timed tests had ended | Another planted bug, missed by chance |

The test of collapse is unchanged, and was not traced. Over ten seeds it kept 84 to 109%, and 84 to 106% at `901ef8be`. So it can fail again at any commit.
