# 1333. `restore --apply-schedules` exited 1 after its rows had committed

**Found by** the tester of files.

**How it showed.** The schedule's URL belonged to an earlier drill's cluster. The command exited 1, which says that nothing was applied, with all rows restored.

**Cause.** The later step's error kept its code.

**Fix.** It exits 4, as other changes do whose last step fails, and says what is left to do.

**Test.** `TestRestoreWhoseScheduleIsRefusedDoesNotExitOne`.

**Cost.** None.
