# 1920. Python misjudged which of a function's errors came from a signal

**Found by** a tester of the fix of [1764](1764-cancellation-lost-at-a-conflict.md).

**How it showed.** A function that had the same decorator as an installed handler never ran again after a conflict, with no signal at all. An alarm was lost, and the update committed, if its handler deleted its arguments and uninstalled itself.
And `SystemExit` in an asyncio function ended the event loop.

**Cause.** A handler was known by its code, which all of a decorator's wrappers share. The asyncio function has its own task, and a task throws that exception out of the loop.

**Fix.** A frame is a handler's if it has the interrupted frame, or has deleted it beside a signal's number or another deleted argument, or has the number of a signal whose handler it is.
A tester then showed plain functions with the last two signs, so those do not count for the frames that made the failed call.
`SystemExit` and `KeyboardInterrupt` leave the task inside an ordinary exception.

**Limit.** Python marks no exception as a handler's. One that overwrites its frame argument, and also its number or its installation, leaves no sign.

**Tests.** The scenes "decorator of a handler", "alarm at a conflict" and "exit in a task" of `TestPythonsHabits`.

**Cost.** None.
