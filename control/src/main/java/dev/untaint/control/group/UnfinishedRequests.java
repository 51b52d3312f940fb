package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.StreamState;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Clearance;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.StreamMessage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the commands that may take a further step on a group's shards. The log has those that can resume. Any other
 * ends with its shard's writer epoch, so only the owners of open streams are queried. It lasts for one term, and runs
 * on the owner thread.
 */
final class UnfinishedRequests {
    private static final Logger LOG = LoggerFactory.getLogger(UnfinishedRequests.class);
    private static final long RESEND_MILLIS = 100;

    /** The stream of an owner that keeps its lease, and does not respond for this long, is closed. */
    private static final long RESPONSE_TIMEOUT_MILLIS = Leases.MAX_TASK_MILLIS;

    /** One call of {@link #startListing}. */
    private static final class Listing {
        final Clearance clearance;
        final long fromOffset;
        final long startMillis;
        final Consumer<long[]> onListed;
        final LongSet requestIds = new LongOpenHashSet();

        /** By shard id: the writer epoch whose owner has yet to respond. */
        final Map<Integer, Long> pendingWriterEpochs = new HashMap<>();

        long resendMillis = Long.MIN_VALUE;

        Listing(Clearance clearance, long fromOffset, long startMillis, Consumer<long[]> onListed) {
            this.clearance = clearance;
            this.fromOffset = fromOffset;
            this.startMillis = startMillis;
            this.onListed = onListed;
        }
    }

    private final GroupTerm term;
    private final Collection<ShardSession> sessions;
    private final Map<Integer, ResumableRequestReader> readersByShard = new HashMap<>();
    private @Nullable History readersHistory;
    private @Nullable Listing listing;
    private boolean isReading;

    UnfinishedRequests(GroupTerm term, Collection<ShardSession> sessions) {
        this.term = term;
        this.sessions = sessions;
    }

    /**
     * Passes sorted ids to {@code onListed}. They include each command that is unfinished on these shards from now
     * until then, and each with a step from {@code fromOffset} on. The history then has all steps of the others.
     */
    void startListing(Clearance clearance, long fromOffset, Consumer<long[]> onListed) {
        listing = new Listing(clearance, fromOffset, term.node.getMonotonicMillis(), onListed);
        for (ShardSession session : sessions) {
            listing.pendingWriterEpochs.put(
                    session.getId(), session.getStream().getState().writerEpoch());
        }
    }

    /** A listing that already reads the log still completes. */
    void cancelListing() {
        listing = null;
    }

    void onRunningRequests(int shardId, StreamMessage.RunningRequests response) {
        if (listing != null
                && listing.clearance.equals(response.clearance())
                && listing.pendingWriterEpochs.remove(shardId, response.writerEpoch())) {
            listing.requestIds.addAll(LongArrayList.wrap(response.requestIds()));
            if (listing.pendingWriterEpochs.isEmpty()) {
                term.loop.requestRun();
            }
        }
    }

    void reconcile() {
        Listing current = listing;
        if (current == null) {
            return;
        }
        queryOwners(current);
        if (current.pendingWriterEpochs.isEmpty() && !isReading) {
            listing = null;
            isReading = true;
            // The history of a deposed leader may lack steps.
            term.propose(new GroupCommand.Barrier(), () -> readLog(current));
        }
    }

    private void queryOwners(Listing current) {
        long nowMillis = term.node.getMonotonicMillis();
        boolean isResendDue = nowMillis >= current.resendMillis;
        if (isResendDue) {
            current.resendMillis = nowMillis + RESEND_MILLIS;
        }
        for (ShardSession session : sessions) {
            StreamState stream = session.getStream().getState();
            Long writerEpoch = current.pendingWriterEpochs.get(session.getId());
            if (writerEpoch == null || stream.writerEpoch() != writerEpoch) {
                current.pendingWriterEpochs.remove(session.getId());
            } else if (!stream.open()) {
                // Until its lease ends, the owner can tell a callee that its root is running.
                if (!session.getStream().mayHoldLease()) {
                    current.pendingWriterEpochs.remove(session.getId());
                }
            } else if (isResendDue && nowMillis - current.startMillis > RESPONSE_TIMEOUT_MILLIS) {
                LOG.warn(
                        "Closing the stream of {}, which has not listed its running commands within {} ms",
                        session.describe(),
                        RESPONSE_TIMEOUT_MILLIS);
                session.getStream().close();
            } else if (isResendDue) {
                session.closeIfLeaseExpired();
                term.node.send(session.getId(), new StreamMessage.ListRunning(current.clearance));
            }
        }
    }

    private void readLog(Listing current) {
        History history = term.state.getHistory();
        long endOffset = history.getEndOffset();
        List<Closure> closures = term.state.getSavedClosures();
        Map<ResumableRequestReader, Long> endPositions = new LinkedHashMap<>();
        for (ShardSession session : sessions) {
            long endPosition = session.getStream().getState().endPosition();
            if (endPosition > 0) {
                endPositions.put(getReader(history, session.getId()), endPosition);
            }
        }
        term.submitRead(
                () -> {
                    LongSet ids = current.requestIds;
                    endPositions.forEach((reader, endPosition) ->
                            ids.addAll(LongArrayList.wrap(reader.readRequestIds(endPosition))));
                    addRequestsWithSteps(history, current.fromOffset, endOffset, ids);
                    // An undone request keeps its journal, and cannot resume.
                    return ids.longStream()
                            .filter(id -> id > Ids.NONE && !Ids.isQuery(id))
                            .filter(id -> closures.stream().noneMatch(closure -> closure.contains(id)))
                            .sorted()
                            .toArray();
                },
                ids -> {
                    isReading = false;
                    current.onListed.accept(ids);
                    term.loop.requestRun();
                },
                error -> {
                    throw error;
                });
    }

    private static void addRequestsWithSteps(History history, long fromOffset, long toOffset, LongSet ids) {
        if (fromOffset < toOffset) {
            history.scan(fromOffset, toOffset, stored -> {
                if (stored.record() instanceof StreamRecord.Step step) {
                    ids.add(step.request().id());
                }
                return true;
            });
        }
    }

    /** The owned history is replaced whenever a stream moves or splits. */
    @SuppressWarnings("ReferenceEquality")
    private ResumableRequestReader getReader(History history, int shardId) {
        if (history != readersHistory) {
            readersHistory = history;
            readersByShard.clear();
        }
        Topology topology = term.state.getLayout().getTopology();
        return readersByShard.computeIfAbsent(
                shardId,
                _ -> new ResumableRequestReader(
                        history, shardId, key -> topology.followSplits(shardId, key) == shardId));
    }
}
