# 1764. A cancelled `update` ran again and committed, if the cancellation met a conflict

**Found by** a tester of the clients.

**How it showed.** In Python, 1 to 7% of the updates that were cancelled while they read by `gather` or in a `TaskGroup` went on and committed. So did a blocking one whose alarm came while it waited for its threads. Java did the same if the function wrapped an `InterruptedException`.

**Cause.** After a conflict or a lost node, any exception was taken for the function's way of passing that on. And asyncio gives a child's error in place of a cancellation that comes with it.

**Fix.** asyncio's client compares its task's count of cancellations before and after the function. The blocking one lets out whatever a signal's handler has raised, even if that is wrapped. It knows a handler in the traceback by its being installed, or by its having the calling frame as an argument. Java looks for the interrupt among the causes.

**Not chosen.** Letting out every exception that does not have the conflict in its chain. An alarm during the unwinding has it there, and a function that trips over an error that it had caught does not.

**Tests.** The scenes "at a conflict" of `TestPythonsHabits` and `TestJavasHabits`.

**Cost.** An asyncio function runs in a task of its own, since a failing `TaskGroup` raises its task's count too. It sees its caller's context variables, but what it sets stays inside.
