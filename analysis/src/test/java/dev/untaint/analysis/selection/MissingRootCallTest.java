package dev.untaint.analysis.selection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** After an accepted loss, a command can have writes in one log group, and no root call in another. */
class MissingRootCallTest {
    private static final long MATCHING_ID = 1;
    private static final long OTHER_HANDLER_ID = 2;
    private static final long ROOTLESS_ID = 3;

    /** A crash has lost its root call, after a callee had recorded a read. */
    private static final long ROOTLESS_READER_ID = 4;

    private static final class FixedSource implements RequestSource {
        @Override
        public void forEachMatch(Selector selector, GroupHistory.MatchVisitor visitor) {
            visitor.visit(createRequest(MATCHING_ID, "transfer"), GroupHistory.NO_REPAIR);
            visitor.visit(createRequest(OTHER_HANDLER_ID, null), GroupHistory.NO_REPAIR);
            visitor.visit(createRequest(OTHER_HANDLER_ID, "deposit"), GroupHistory.NO_REPAIR);
            visitor.visit(createRequest(ROOTLESS_ID, null), GroupHistory.NO_REPAIR);
            visitor.visit(createRequest(ROOTLESS_READER_ID, null), GroupHistory.NO_REPAIR);
        }

        @Override
        public long[] selectWriterIds(long[] sortedIds) {
            return Arrays.stream(sortedIds)
                    .filter(id -> id != ROOTLESS_READER_ID)
                    .toArray();
        }

        @Override
        public long findCoveredFromMillis(long retainedFromMillis) {
            return 0;
        }

        @Override
        public void awaitRecords(long toMillis) {}
    }

    @Test
    void handlerTermMarksAndNamesACommandWithoutARootCallOnlyIfItHasWritten() throws InterruptedException {
        Resolution resolution = resolveTransfers(null);

        assertThat(resolution.selector().requestIds()).containsExactly(MATCHING_ID, ROOTLESS_ID);
        assertThat(resolution.warnings()).singleElement().asString().endsWith(Ids.formatRequestId(ROOTLESS_ID));
    }

    @Test
    void exclusionByIdRemovesIt() throws InterruptedException {
        Resolution resolution =
                resolveTransfers(new Selection.Exclusions(new long[] {ROOTLESS_ID}, List.of(), List.of()));

        assertThat(resolution.selector().requestIds()).containsExactly(MATCHING_ID);
        assertThat(resolution.warnings()).isEmpty();
    }

    private static Resolution resolveTransfers(Selection.@Nullable Exclusions exclusions) throws InterruptedException {
        var selector = new Selector("mallory", 0, Long.MAX_VALUE, null, null);
        return new SelectorResolver(new FixedSource(), RetentionWindow.of(0, 0))
                .resolve(new Selection(selector, new RootCallFilter("ledger", "transfer"), exclusions));
    }

    private static FoundRequest createRequest(long id, @Nullable String handler) {
        return new FoundRequest(
                new RequestInfo(id, Ids.NONE, "mallory", TraceId.NONE),
                handler == null ? null : new FoundRequest.RootCall("ledger", "key", handler, new byte[0]));
    }
}
