# 1378. A Python follower in a thread died when the main thread returned

**Found by** the tester of the Python and Java clients.

**How it showed.** The feed raised "cannot schedule new futures after shutdown", and the program exited with 0.

**Cause.** It read through an executor, which Python shuts down before it waits for other threads.

**Fix.** It reads with a daemon thread.

**Tests.** The scene `follower in a thread` of `TestPythonsHabits`.
