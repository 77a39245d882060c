# 2220. Python missed a fork that was made from C

**Found by** a reading of how uWSGI forks, as part of bug 2117. Such a fork runs none of Python's hooks.

**How it showed.** The child's calls waited for threads that it did not have, until their time was up.

**Fix.** Each call compares the process's ID. The child's inherited clients fail at once. If one was open at the fork, gRPC cannot work in the child, so a new client is refused too, with the way on.

**Test.** `TestPythonsHabits/asyncio/fork_from_C`.
