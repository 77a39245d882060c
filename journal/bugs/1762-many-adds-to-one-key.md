# 1762. Python and Java refused many adds to one long key

**Found by** a tester of the fix of bug 1545.

**How it showed.** 15,000 adds to a key of 4,000 bytes were over the limit of 16 MiB, though they make one write.

**Cause.** Each unsent add was kept, with its key.

**Fix.** An add joins the one before it, unless their sum would overflow. The node judges that case.

**Test.** The scene `manyAdds` of `TestScenes`.

**Cost.** None.
