package dev.untaint.analysis.trace.field;

import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * What one page of the tail did to the keys of one partition, in offset order. It has terms and no names, because a
 * collision costs only a needless fold. One thread fills it, and later one reads it.
 */
public final class TailAccesses {
    /** Terms, and for each the offset of its record. */
    record Postings(LongArrayList terms, LongArrayList offsets) {
        Postings() {
            this(new LongArrayList(), new LongArrayList());
        }

        private void add(long term, long offset) {
            terms.add(term);
            offsets.add(offset);
        }
    }

    /** The fields that steps read or wrote. */
    public final Postings fields = new Postings();
    /** The fields that an earlier repair compensated. */
    final Postings compensatedFields = new Postings();
    /** The keys of steps with a get_all. */
    final Postings scannedKeys = new Postings();

    /** Adds a step or a compensation record, and moves its cursor. */
    public void addRecord(long offset, long keyTerm, RecordView record) {
        Postings postings = record.isStep() ? fields : compensatedFields;
        for (OpCursor op = record.rewindOps(); op.next(); ) {
            if (op.getKind() == OpCursor.Kind.GET_ALL) {
                scannedKeys.add(keyTerm, offset);
            } else if (op.getKind().hasField() && !op.repeatsField()) {
                postings.add(Terms.ofField(keyTerm, op.getField()), offset);
            }
        }
    }
}
