package dev.untaint.storage;

import java.io.IOException;
import java.util.List;

/**
 * Replaces the index runs of earlier releases, newest first, with runs that have columns. Until then, lookups in such a
 * run use its field index and read records. One background thread runs it.
 */
final class RunUpgrader {
    /** The parts and the new run together take up to this multiple of the old run's size, with a margin. */
    private static final int SPACE_FACTOR = 10;

    private final Catalog catalog;
    private final FileDirectory directory;
    private final RunRebuilder rebuilder;

    RunUpgrader(Catalog catalog, FileDirectory directory, RunRebuilder rebuilder) {
        this.catalog = catalog;
        this.directory = directory;
        this.rebuilder = rebuilder;
    }

    /** Returns whether it has upgraded a run. A run that has begun to expire stays as it is. */
    boolean upgradeNextRun() throws IOException {
        for (IndexRun run : catalog.getVersion().getIndexRuns().reversed()) {
            List<IndexRun> runs = List.of(run);
            if (rebuilder.isEnabled()
                    && run.getColumns() == null
                    && catalog.isMergeable(run)
                    && SPACE_FACTOR * MergePolicy.sumBytes(runs) <= directory.getUsableBytes()
                    && catalog.claimFiles(runs)) {
                try {
                    IndexRun upgraded = rebuilder.rebuildRuns(runs, MergingCursor.mergeRuns(runs));
                    if (upgraded != null) {
                        catalog.replaceFiles(runs, upgraded);
                    }
                    return upgraded != null;
                } finally {
                    catalog.releaseFiles(runs);
                }
            }
        }
        return false;
    }
}
