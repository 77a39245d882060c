package io.github.tallowmere.waybill;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterators;
import java.util.function.Consumer;

/** The source of a stream whose items come some at a time. */
abstract class Batches<T> extends Spliterators.AbstractSpliterator<T> {
  private Iterator<T> batch = Collections.emptyIterator();

  Batches() {
    super(Long.MAX_VALUE, ORDERED | NONNULL);
  }

  /** Returns the next items, perhaps none, or null at the end. */
  abstract List<T> nextBatch();

  @Override
  public boolean tryAdvance(Consumer<? super T> action) {
    while (!batch.hasNext()) {
      List<T> next = nextBatch();
      if (next == null) {
        return false;
      }
      batch = next.iterator();
    }
    action.accept(batch.next());
    return true;
  }
}
