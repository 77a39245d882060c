# Tests of whole clusters run on simulated time

## The problem

About 600 tests started nodes in their own process, on real time and real sockets. On a starved or paused machine a lease moved or a
certificate lapsed in the midst of a scene, and CI failed with nothing wrong: [1602](../bugs/1602-tests-on-a-starved-machine.md),
[1979](../bugs/1979-scene-lost-its-holder.md), [2003](../bugs/2003-certificate-lapsed-before-its-test-began.md). They also spent most of their time
waiting, and `jobs/restore` outlasted Go's ten minutes on two cores.

## The options

| Option | Verdict |
|---|---|
| Wrap each test in `bubble.Test` | Not built. It edits every test, a bubble's `T` allows neither `Run` nor `Parallel`, and Pebble's pools allow one bubble in a process |
| One bubble for a whole package | Not built. All tests would share a clock, so each step of time would wait for all, and one real socket would stop them all |
| Go's `faketime` tag | Not built. Plain `go test` would not have it |
| A process for each test, with all of `m.Run` in a bubble | Chosen: `test/simulate`. A package needs only a `TestMain` |

The product has one seam for it, `socket.Dial`. Tests that listen or dial by themselves changed that one call. No limit, seed or assertion changed.
The list of tests is reached by reflection, since package `testing` has no hook around each test. If Go renames that field, every such package fails at once.

## What it gained

All were measured on four shared cores of a busy machine, with the three packages running side by side. The second run left out the tests that stay
on real time, and three that keep callers busy throughout. Those three took 32, 35 and 44 s of CPU, at half today's latency.

| Package | Real time: wall, CPU | Simulated: wall, CPU |
|---|---|---|
| `jobs/restore` | 469 s, 283 s | 63 s, 100 s |
| `node/server` | 345 s, 168 s | 41 s, 62 s |
| `node/rescue` | 162 s, 84 s | 28 s, 34 s |

The first run also shared its cores with trials of the second, so its wall times are too long. The median test takes 0.1 to 0.3 s of CPU.
Under the race detector, `node/rescue` takes about eight times the CPU. Each process has one thread, which the detector needs in a bubble anyway.

## What failed

- **A clock that stands still between steps.** Two tests depended on time passing while a node works: one with a grace of a nanosecond, and one whose
  reads all got the same time, so that a known bug no longer showed. Each node's wall clock now moves by 100 ns at each reading.
- **Time that stops.** A bubble's time stands still beside a real socket, a loop that never waits, or a wait for a mutex. That was a hang with no message.
  A watchdog outside the bubble now prints the goroutines at fault. It counts CPU time and its own turns, so load does not set it off. At first it
  excused any system call, and a test that opens a pipe hung for ever. It now excuses only a wait for another process, and gives other calls two minutes.
- **A search that never ended.** `rapid` shrinks a failure until a time limit, which never came in a test that does not wait. That test is on real time.
- **A latency of 0.25 ms.** Callers that never pause did as much work as on real sockets. It is 0.5 ms.

## What it costs

These tests no longer have two threads at once, the reactor's own polling, or a socket that fills. The tests of the gateway, the CLI and `test/access`, those that
each `TestMain` names, and all clusters of processes still do. Nor does a run repeat exactly: keys, ports and Go's choices differ each time.

## Scenes

A test's set-up can fail for reasons that say nothing about its promise. `test/scene` names such a failure, and `test/planted` does not count it as a catch.
The start of every cluster in `servertest` and the simulator goes through it; most other set-up does not yet. `NoLevelling` now also stops shedding, so leases stay where a scene puts them.
