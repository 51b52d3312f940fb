package dev.untaint.core.trace;

import dev.untaint.core.history.Index;

/** Folds one field of a final closure record by record, and shows each to a visitor. It keeps no timeline. */
final class FieldReplay {
    interface Visitor {
        /** {@code record} has the events of one record, with the reads of members. Both states are only lent. */
        void visit(EventBlock record, FoldState before, FoldState after);
    }

    private final TraceContext context;
    private final EventLoader loader;

    FieldReplay(TraceContext context) {
        this.context = context;
        this.loader = new EventLoader(context);
    }

    /** Returns the state at {@code toOffset}, or before the first record that sees the closure's own repair. */
    FoldState replay(FieldTable table, int row, long toOffset, Visitor visitor) {
        FieldName name = table.getName(row);
        long fromOffset = table.get(row, FieldTable.Column.START_OFFSET);
        FoldState state = new FoldState();
        loader.reader.visitOffsets(Index.FIELD, name.fieldTerm, false, fromOffset, toOffset, offset -> {
            if (loader.hasReachedEpoch(offset, context.job.epoch())) {
                return false;
            }
            EventBlock record = new EventBlock(offset, 1);
            loader.loadRecord(name, offset, true, record);
            if (record.size() > 0) {
                FoldState before = state.copy();
                record.applyStep(0, record.size(), state);
                visitor.visit(record, before, state);
            }
            return true;
        });
        return state;
    }
}
