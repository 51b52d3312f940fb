package dev.untaint.storage;

import java.io.IOException;
import java.util.List;

/** Merges index runs, and data files, as their {@link MergeSelector} selects. Several threads may merge at once. */
final class Merger {
    private interface Merge<T> {
        HistoryFile createFile(List<T> inputs) throws IOException;
    }

    /** A merge may use this fraction of the free space, so that it never fills the disk. */
    private static final int FREE_SPACE_DIVISOR = 4;

    private final Catalog catalog;
    private final FileDirectory directory;
    private final RunRebuilder rebuilder;
    private final AlignedMergePolicy dataPolicy;
    private final IndexMergePolicy indexPolicy;

    Merger(Catalog catalog, FileDirectory directory, RunRebuilder rebuilder, int maxMemTableBytes) {
        this.rebuilder = rebuilder;
        this.dataPolicy = AlignedMergePolicy.create(maxMemTableBytes);
        this.indexPolicy = IndexMergePolicy.create(maxMemTableBytes);
        this.catalog = catalog;
        this.directory = directory;
    }

    /** Runs at most one merge of each kind, each of at most {@code limitBytes}, and returns whether it ran any. */
    boolean mergeFiles(long limitBytes) throws IOException {
        boolean mergedRuns = merge(IndexRun.class, indexPolicy, limitBytes, this::mergeRuns);
        boolean mergedData = merge(DataFile.class, dataPolicy, limitBytes, directory::createDataFile);
        return mergedRuns || mergedData;
    }

    /** Returns whether a merge is running, or could start. */
    boolean hasWork() throws IOException {
        return !selectInputs(IndexRun.class, indexPolicy, Long.MAX_VALUE).isEmpty()
                || !selectInputs(DataFile.class, dataPolicy, Long.MAX_VALUE).isEmpty()
                || catalog.hasClaimedFiles();
    }

    private IndexRun mergeRuns(List<IndexRun> runs) throws IOException {
        // Later merges have equal inputs on all replicas. This one must not depend on where the memtables ended.
        IndexRun rebuilt = rebuilder.isEnabled() && indexPolicy.isWholeSmallRange(runs)
                ? rebuilder.rebuildRuns(runs, MergingCursor.mergeRunsCanonically(runs))
                : null;
        return rebuilt != null
                ? rebuilt
                : directory.createIndexRun(runs, MergingCursor.mergeRuns(runs), MergedColumns.of(runs));
    }

    private <T extends HistoryFile> List<T> selectInputs(Class<T> type, MergeSelector policy, long limitBytes)
            throws IOException {
        List<T> inputs = policy.selectInputs(catalog.getVersion().getFiles(type), this::isMergeable, limitBytes);
        boolean fits =
                inputs.isEmpty() || MergePolicy.sumBytes(inputs) <= directory.getUsableBytes() / FREE_SPACE_DIVISOR;
        return fits ? inputs : List.of();
    }

    private boolean isMergeable(HistoryFile file) {
        return catalog.isMergeable(file) && !(file instanceof IndexRun run && run.getColumns() == null);
    }

    private <T extends HistoryFile> boolean merge(Class<T> type, MergeSelector policy, long limitBytes, Merge<T> merge)
            throws IOException {
        List<T> inputs = selectInputs(type, policy, limitBytes);
        if (inputs.isEmpty() || !catalog.claimFiles(inputs)) {
            return false;
        }
        try {
            catalog.replaceFiles(inputs, merge.createFile(inputs));
            return true;
        } finally {
            catalog.releaseFiles(inputs);
        }
    }
}
