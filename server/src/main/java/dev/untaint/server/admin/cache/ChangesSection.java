package dev.untaint.server.admin.cache;

import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.change.ChangeSummary;
import dev.untaint.server.admin.format.RowFile;
import java.util.List;
import java.util.concurrent.Callable;

/** The changed fields, the effects and the broken rules of a repair. */
record ChangesSection(RowFile changes, RowFile effects, RowFile violations, ChangeSummary summary) {
    static ChangesSection build(ReportBlock.Source blocks, Callable<RowFile> files) throws Exception {
        RowFile changes = files.call();
        RowFile effects = files.call();
        RowFile violations = files.call();
        ChangeSummary summary = ChangeSummary.build(blocks, block -> {
            RowFile file = switch (block.getKind()) {
                case CHANGE -> changes;
                case EFFECT -> effects;
                default -> violations;
            };
            file.addBlock(block);
        });
        for (RowFile file : List.of(changes, effects, violations)) {
            file.finish();
        }
        return new ChangesSection(changes, effects, violations, summary);
    }
}
