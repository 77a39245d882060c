# K21: an import from a pipe whose producer died committed the part that came

**Seen as** a span that `--replace-span` had emptied of all later rows. The manual stated it, from a reading. The tester of imports found that its recipe left the job held, and the span closed, when the producer failed.

**Cause.** A pipe ends in the same way whether its producer has finished or died.

**Fix.** A pipe replaces a span only if the import is held. CSV from any other pipe that is not held must end with a line end, so no row is stored cut short. The recipe aborts when the pipeline fails.

**Not built.** Trusting a compressed pipe: in `export | gzip`, gzip writes a sound end after the export has died.

**Left.** A producer that dies between two lines cannot be told from one that has finished. An import that is not held then commits the whole rows that came.
No reader could do better. Take a producer that prints some lines and ends, and one that prints the same lines and dies, each behind `cat`, `gzip` or `ssh`. The reader gets the same bytes and the same end, and the process that wrote to it
has succeeded in both cases. So it must commit both or refuse both. Refusing both would end every plain `export | waybill import run -`, so that is kept for `--replace-span`, where the missing rows would be deleted. The guarantees state the assumption.

**Cost.** Scripts that pipe into `--replace-span`, or pipe CSV with no last line end, must change.

**Test.** `TestPipeWhoseProducerMayHaveDiedReplacesNoSpanAndCutsNoRow`. `TestRecipeForPipesCommitsOnlyIfTheProducerSucceeds` runs the manual's recipe. `TestUnheldPipeWhoseProducerDiesBetweenLines` breaks the assumption, and is expected to fail.
