package dev.untaint.storage;

import java.util.List;
import java.util.function.Predicate;

/** Decides which consecutive files of one kind are merged next. */
interface MergeSelector {
    /** Returns a merge of at most {@code limitBytes}, or an empty list. */
    <T extends HistoryFile> List<T> selectInputs(List<T> files, Predicate<HistoryFile> isMergeable, long limitBytes);
}
