# 1922. Python's cancellation had no ID, though its transaction had committed

**Found by** a tester of the clients.

**How it showed.** A commit's answer was lost, and the program was cancelled while the client asked for the outcome. The exception had no note, as if nothing had been sent.

**Cause.** The note was added only around the commit itself. By reading, `txn` added none at all.

**Fix.** Both add it.

**Test.** The scene "cancel after a lost answer" of `TestPythonsHabits`.

**Cost.** None.
