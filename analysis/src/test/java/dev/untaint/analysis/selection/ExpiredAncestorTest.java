package dev.untaint.analysis.selection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.Inclusion;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code exclude.handlers} covers descendants, and may name the handler of an ancestor that has expired. */
class ExpiredAncestorTest {
    private static final long RETAINED_FROM_MILLIS =
            Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    private static final long EXPIRED_ID = Ids.create(RETAINED_FROM_MILLIS - 60_000, 0, false, 0);
    private static final Selector SELECTOR = new Selector("mallory", 0, Long.MAX_VALUE, null, null);
    private static final Selection.Exclusions TRANSFERS =
            new Selection.Exclusions(new long[0], List.of(), List.of("ledger/transfer"));

    private record RetainedSource(List<FoundRequest> requests) implements RequestSource {
        @Override
        public void forEachMatch(Selector selector, GroupHistory.MatchVisitor visitor) {
            requests.stream()
                    .filter(found -> selector.matches(found.request()))
                    .forEach(found -> visitor.visit(found, isReplaced(found.getId()) ? 1 : GroupHistory.NO_REPAIR));
        }

        private boolean isReplaced(long id) {
            return requests.stream()
                    .anyMatch(found -> found.request().listReplacedIds().contains(id));
        }

        @Override
        public long[] selectWriterIds(long[] sortedIds) {
            return sortedIds;
        }

        @Override
        public long findCoveredFromMillis(long retainedFromMillis) {
            return retainedFromMillis;
        }

        @Override
        public void awaitRecords(long toMillis) {}
    }

    private final List<FoundRequest> requests = new ArrayList<>();
    private final long transferId = addRequest(Ids.NONE, "transfer");
    private final long forgedId = addRequest(Ids.NONE, "set_rate");

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void descendantsOfAnExpiredRequestAreNeitherMarkedNorExcluded(boolean hasFrom, boolean hasLaterStep)
            throws InterruptedException {
        long childId = addRequest(EXPIRED_ID, "credit");
        long grandchildId = addRequest(childId, "notify");
        if (hasLaterStep) {
            requests.add(createRequest(EXPIRED_ID, Ids.NONE, null));
        }

        Resolution resolution = resolveSelection(
                hasFrom ? new Selector("mallory", RETAINED_FROM_MILLIS + 1, Long.MAX_VALUE, null, null) : SELECTOR,
                TRANSFERS);

        assertThat(resolution.selector().requestIds()).containsExactly(forgedId);
        assertThat(resolution.selector().excludedIds())
                .as("the requests that a containment no longer marks")
                .containsExactly(transferId);
        assertThat(resolution.excludedCount()).isOne();
        assertThat(resolution.warnings())
                .anyMatch(warning -> warning.endsWith(
                        "(2): " + Ids.formatRequestId(childId) + ", " + Ids.formatRequestId(grandchildId)))
                .anyMatch(warning -> warning.endsWith("ledger/credit, ledger/notify"));
        assertThat(SelectorResolver.describeHandlerExclusion(resolution.selector()))
                .isPresent();
    }

    @Test
    void includedChildIsMarkedWithItsDescendants() throws InterruptedException {
        long childId = addRequest(EXPIRED_ID, "credit");
        long grandchildId = addRequest(childId, "notify");

        Resolution resolution = resolveSelection(
                SELECTOR.withInclusion(new Inclusion(new long[] {childId}, List.of(), Long.MAX_VALUE)), TRANSFERS);

        assertThat(resolution.markedIds()).containsExactly(forgedId, childId, grandchildId);
    }

    @Test
    void replacementOfAnExpiredSendersChildIsNeitherMarkedNorExcluded() throws InterruptedException {
        long replacementId = addReplacement(addRequest(EXPIRED_ID, "credit"), "credit");
        addRequest(replacementId, "notify");
        long forgedReplacementId = addReplacement(forgedId, "set_rate");

        Resolution resolution = resolveSelection(SELECTOR, TRANSFERS);

        assertThat(resolution.selector().requestIds()).containsExactly(forgedId, forgedReplacementId);
        assertThat(resolution.selector().excludedIds()).containsExactly(transferId);
        assertThat(resolution.warnings()).anyMatch(warning -> warning.contains(Ids.formatRequestId(replacementId)));
    }

    @Test
    void includedReplacementIsMarkedWithItsDescendants() throws InterruptedException {
        long replacementId = addReplacement(addRequest(EXPIRED_ID, "credit"), "credit");
        long childId = addRequest(replacementId, "notify");

        Resolution resolution = resolveSelection(
                SELECTOR.withInclusion(new Inclusion(new long[] {replacementId}, List.of(), Long.MAX_VALUE)),
                TRANSFERS);

        assertThat(resolution.markedIds()).containsExactly(forgedId, replacementId, childId);
    }

    @Test
    void replacementOfAnExpiredChildIsNotMarked() throws InterruptedException {
        addReplacement(EXPIRED_ID, "credit");

        assertThat(resolveSelection(SELECTOR, TRANSFERS).markedIds())
                .as("the marked requests")
                .containsExactly(forgedId);
    }

    @ParameterizedTest
    @CsvSource({"transfer, false", "set_rate, true"})
    void recordedAncestryDecidesOnTheChildOfAnExpiredSender(String senderHandler, boolean isMarked)
            throws InterruptedException {
        long childId = addChildOfExpiredSender(senderHandler);

        Resolution resolution = resolveSelection(SELECTOR, TRANSFERS);

        assertThat(resolution.markedIds()).isEqualTo(isMarked ? new long[] {forgedId, childId} : new long[] {forgedId});
        assertThat(resolution.excludedCount()).isEqualTo(isMarked ? 1 : 2);
    }

    @Test
    void excludedNameMatchesInEveryServiceAndAnExpiredSender() throws InterruptedException {
        addChildOfExpiredSender("refund");
        addRequest(Ids.NONE, "transfer");
        FoundRequest transfer = requests.removeLast();
        requests.add(new FoundRequest(
                transfer.request(),
                new FoundRequest.RootCall("bank", "key", "transfer", new byte[0]),
                transfer.ancestry()));

        Resolution resolution = resolveSelection(
                SELECTOR, new Selection.Exclusions(new long[0], List.of(), List.of("transfer", "refund")));

        assertThat(resolution.markedIds()).containsExactly(forgedId);
        assertThat(resolution.warnings()).anyMatch(warning -> warning.endsWith("(2): bank/transfer, ledger/transfer"));
    }

    @Test
    void handlerOfAnExpiredSenderMarksItsChild() throws InterruptedException {
        long childId = addChildOfExpiredSender("set_rate");
        addChildOfExpiredSender("transfer");
        long unknownId = addRequest(EXPIRED_ID, "credit");

        Resolution resolution = new SelectorResolver(
                        new RetainedSource(requests), new RetentionWindow(RETAINED_FROM_MILLIS, RETAINED_FROM_MILLIS))
                .resolve(new Selection(SELECTOR, new RootCallFilter(null, "set_rate"), null));

        assertThat(resolution.markedIds()).containsExactly(forgedId, childId);
        assertThat(resolution.warnings())
                .anyMatch(warning -> warning.endsWith("(1): " + Ids.formatRequestId(unknownId)));
    }

    private long addChildOfExpiredSender(String senderHandler) {
        long id = addRequest(EXPIRED_ID, "credit");
        FoundRequest child = requests.removeLast();
        Ancestry ancestry =
                Ancestry.createRoot(EXPIRED_ID, "ledger", senderHandler).append(id, "ledger", "credit");
        requests.add(new FoundRequest(child.request(), child.rootCall(), ancestry));
        return id;
    }

    @Test
    void exclusionByIdLeavesTheChildMarked() throws InterruptedException {
        long childId = addRequest(EXPIRED_ID, "credit");

        Resolution resolution =
                resolveSelection(SELECTOR, new Selection.Exclusions(new long[] {transferId}, List.of(), List.of()));

        assertThat(resolution.markedIds()).containsExactly(forgedId, childId);
        assertThat(SelectorResolver.describeHandlerExclusion(resolution.selector()))
                .isEmpty();
    }

    @Test
    void childOfASenderThatLostItsRootCallWithinTheRetentionIsMarked() throws InterruptedException {
        long senderId = addRequest(Ids.NONE, null);
        long childId = addRequest(senderId, "credit");

        assertThat(resolveSelection(SELECTOR, TRANSFERS).markedIds()).containsExactly(forgedId, senderId, childId);
    }

    private Resolution resolveSelection(Selector selector, Selection.Exclusions exclusions)
            throws InterruptedException {
        return new SelectorResolver(
                        new RetainedSource(requests), new RetentionWindow(RETAINED_FROM_MILLIS, RETAINED_FROM_MILLIS))
                .resolve(new Selection(selector, RootCallFilter.NONE, exclusions));
    }

    private long addRequest(long parentId, @Nullable String handler) {
        long id = Ids.create(RETAINED_FROM_MILLIS + 60_000 + requests.size(), 0, false, 0);
        requests.add(createRequest(id, parentId, handler));
        return id;
    }

    private long addReplacement(long originalId, String handler) {
        long senderId = addRequest(Ids.NONE, null);
        long id = addRequest(senderId, handler);
        var rerun = new Rerun(
                1,
                originalId,
                id,
                0,
                List.of(),
                List.of(),
                senderId,
                List.of(),
                List.of(),
                List.of(),
                0,
                List.of(),
                List.of(),
                List.of(),
                false,
                0,
                0,
                List.of(),
                0,
                List.of(),
                Ids.NONE);
        requests.replaceAll(found -> found.getId() == senderId || found.getId() == id
                ? new FoundRequest(
                        new RequestInfo(found.getId(), found.request().parentId(), "mallory", TraceId.NONE, rerun),
                        found.rootCall())
                : found);
        return id;
    }

    private static FoundRequest createRequest(long id, long parentId, @Nullable String handler) {
        return new FoundRequest(
                new RequestInfo(id, parentId, "mallory", TraceId.NONE),
                handler == null ? null : new FoundRequest.RootCall("ledger", "key", handler, new byte[0]));
    }
}
