package dev.untaint.core.group;

import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.history.History;
import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.Policy;
import dev.untaint.core.resubmission.CandidateIndex;
import dev.untaint.core.resubmission.CandidatePageBuilder;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a resubmission from the history: pages of candidates for this group's shards, footprints for every group's
 * pages, and the surviving writes to keys. It lasts for one term, and whoever asks repeats the question.
 *
 * <p>It answers only about the resubmission in the group's own log. That entry follows the end of the repair, so even a
 * deposed leader has all the repair's records.
 */
final class ResubmissionPlanner {
    private static final long RESEND_MILLIS = 500;

    /** A shard's page, which waits for the footprints of one level of its trees. */
    private static final class Page {
        final int shardId;
        final StreamMessage.FetchCandidates fetch;
        final BitSet missingGroups = new BitSet();

        @Nullable CandidatePageBuilder builder;

        ControlMessage.@Nullable DescribeRequests question;
        long resendMillis;

        Page(int shardId, StreamMessage.FetchCandidates fetch) {
            this.shardId = shardId;
            this.fetch = fetch;
        }
    }

    private final GroupTerm term;
    private final SurvivorReads reads;
    private final Map<Integer, Page> pages = new TreeMap<>();
    private @Nullable CandidateIndex index;
    private @Nullable History indexedHistory;
    private int epoch;

    ResubmissionPlanner(GroupTerm term) {
        this.term = term;
        reads = new SurvivorReads(term);
    }

    void reconcile() {
        Policy.ResubmissionOrder order = term.state.getPolicy().resubmission();
        int orderedEpoch = order == null ? 0 : order.epoch();
        if (orderedEpoch != epoch || !term.state.getHistory().equals(indexedHistory)) {
            epoch = orderedEpoch;
            indexedHistory = term.state.getHistory();
            index = null;
            pages.clear();
            buildIndex(orderedEpoch);
        }
        for (Page page : pages.values()) {
            if (term.node.getMonotonicMillis() >= page.resendMillis) {
                sendQuestion(page);
            }
        }
        reads.freeIdleCache();
    }

    private void buildIndex(int indexEpoch) {
        if (indexEpoch == 0) {
            return;
        }
        History history = term.state.getHistory();
        // A closure is dropped only after all its records have expired, and then nothing is left to resubmit.
        Closure closure = term.state.getSavedClosures().stream()
                .filter(candidate -> candidate.epoch() == indexEpoch)
                .findFirst()
                .orElse(null);
        term.submitRead(
                () -> new CandidateIndex(history, closure == null ? List.of() : closure.batches()),
                built -> index = epoch == indexEpoch && history.equals(indexedHistory) ? built : index,
                error -> {
                    throw error;
                });
    }

    void onFetch(int shardId, StreamMessage.FetchCandidates fetch) {
        CandidateIndex source = index;
        Page current = pages.get(shardId);
        Policy.ResubmissionOrder order = term.state.getPolicy().resubmission();
        if (source == null
                || order == null
                || order.epoch() != epoch
                || fetch.epoch() != epoch
                || fetch.shardEpoch() > term.state.getEpoch()
                || (current != null && current.fetch.equals(fetch))) {
            return;
        }
        Page page = new Page(shardId, fetch);
        pages.put(shardId, page);
        reads.submit(
                page,
                history -> new CandidatePageBuilder(source.readPage(shardId, fetch.afterPosition()), history, order),
                builder -> {
                    page.builder = builder;
                    startLevel(page);
                });
    }

    private void startLevel(Page page) {
        CandidatePageBuilder builder = Objects.requireNonNull(page.builder);
        long[] requestIds = builder.startLevel();
        if (requestIds.length > 0) {
            page.question = new ControlMessage.DescribeRequests(term.createStamp(), page.shardId, epoch, requestIds);
            page.missingGroups.set(0, term.state.getLayout().getTopology().getGroupCount());
            sendQuestion(page);
        } else {
            pages.remove(page.shardId, page);
            term.node.send(
                    page.shardId,
                    new StreamMessage.CandidatePage(page.fetch.fetchId(), builder.build(), builder.getLastPosition()));
        }
    }

    private void sendQuestion(Page page) {
        ControlMessage.DescribeRequests question = page.question;
        page.resendMillis = term.node.getMonotonicMillis() + RESEND_MILLIS;
        if (question == null) {
            return;
        }
        page.missingGroups.stream().forEach(group -> {
            if (group == term.node.getGroup()) {
                describeRequests(group, question, answer -> addFootprints(group, answer));
            } else {
                term.node.sendToReplicas(group, question);
            }
        });
    }

    void onMessage(int senderNodeId, ControlMessage.FootprintMessage message) {
        int group = NodeIds.getGroup(senderNodeId);
        switch (message) {
            case ControlMessage.DescribeRequests question ->
                describeRequests(group, question, answer -> term.node.send(senderNodeId, answer));
            case ControlMessage.Footprints answer -> addFootprints(group, answer);
        }
    }

    private void describeRequests(
            int askingGroup, ControlMessage.DescribeRequests question, Consumer<ControlMessage.Footprints> onAnswer) {
        if (question.epoch() == epoch) {
            reads.submit(
                    List.of(askingGroup, question.id()),
                    history -> history.describeRequests(question.epoch(), question.requestIds()),
                    footprints -> onAnswer.accept(new ControlMessage.Footprints(
                            question.id(), question.shardId(), footprints, term.state.getExpiredBeforeMillis())));
        }
    }

    private void addFootprints(int group, ControlMessage.Footprints answer) {
        Page page = pages.get(answer.shardId());
        if (page != null
                && page.question != null
                && page.question.id().equals(answer.id())
                && page.missingGroups.get(group)) {
            page.missingGroups.clear(group);
            Objects.requireNonNull(page.builder).addFootprints(answer.footprints(), answer.expiredBeforeMillis());
            if (page.missingGroups.isEmpty()) {
                startLevel(page);
            }
        }
    }

    /** A delayed descendant may ask long after the resubmission has ended. */
    void onLookup(int shardId, StreamMessage.KeyWritesLookup lookup) {
        if (lookup.epoch() > term.state.getEpoch()
                || lookup.position() > term.state.getStream(shardId).endPosition()) {
            return;
        }
        String service = term.state.getLayout().getTopology().getShard(shardId).service();
        reads.submit(
                List.of(shardId, lookup.lookupId()),
                history -> lookup.keys().stream()
                        .map(key -> history.getKeyWrites(service, key).listFields())
                        .toList(),
                writes -> term.node.send(shardId, new StreamMessage.KeyWritesResult(lookup.lookupId(), writes)));
    }
}
