# 1374. A new Python client after a fork crashed the child

**Found by** the tester of the Python and Java clients.

**How it showed.** Children of `multiprocessing` died of SIGSEGV or SIGABRT, or hung, if their parent had a client.

**Cause.** gRPC's core cannot be used in a child if it ran in the parent at the fork, and a client keeps it running.

**Fix.** Before a fork all clients hang up, and the fork waits for gRPC's threads to end. The parent's clients then connect again. Where gRPC is still in use, a client in the child is refused, with advice. So is a client that the child has inherited.
No call is cut twice. The first fix spared only a function that forked by itself, and a tester starved a transaction with a pool whose own thread forks.

**Tests.** The scenes `fork` and `pool` of `TestPythonsHabits`.

**Cost.** A fork takes at least 10 ms, and the transactions of the parent's other threads run again.

**Not done.** Only closing the channels: gRPC stops a moment later, and 10 of 25 children hung. `GRPC_ENABLE_FORK_SUPPORT` did not help, with either value.
