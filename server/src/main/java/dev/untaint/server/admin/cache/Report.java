package dev.untaint.server.admin.cache;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportGaps;
import dev.untaint.analysis.report.block.RowBlock.Kind;
import dev.untaint.analysis.report.exposed.ExposedCount;
import dev.untaint.analysis.report.exposed.ExposedList;
import dev.untaint.analysis.report.lost.LostReplyList;
import dev.untaint.analysis.report.member.RequestSummary;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RepairStatusJson;
import dev.untaint.server.admin.format.RowFile;
import dev.untaint.server.admin.format.RowJson;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** What the coordinator has computed about one repair, either as a plan or once it has committed. Thread-safe. */
public final class Report implements AutoCloseable {
    /** A call waits this long for a section, so that a small report needs no polling. */
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(400);

    private static final String OUTDATED_REASON =
            "the worklist has changed since its computation started; repeat the call";

    /** A list or a section, with what it may lack. */
    public record Result<T>(T value, ReportGaps gaps) {}

    /**
     * What a report describes. A plan's closure changes when another repair commits.
     *
     * @param epoch the repair's, or for a plan the one that it would get
     */
    record Subject(long repairId, boolean committed, int epoch) {}

    private interface SectionBuilder<T> {
        T build(ReportBlock.Source blocks, Callable<RowFile> files, ReportMemory memory) throws Exception;
    }

    private final Subject subject;
    private final long createdMillis;

    /** The monotonic time of the refresh that has created this report, or {@link Long#MIN_VALUE}. */
    private final long refreshMillis;

    private final ReportSources sources;
    private final ReportSection<Result<RequestsSection>> requests;
    private final ReportSection<Result<ChangesSection>> changes;

    /** Unlike {@link #changes}, it replays nothing, so it needs no memory budget. */
    private final ReportSection<Result<ChangesSection>> committedEffects;

    private final ReportSection<Result<HonestSection>> honest;
    private final ReportSection<Result<RowFile>> replayed;
    private final ReportSection<Result<RowFile>> lostReplies;
    private final ReportSection<Result<RowFile>> exposed;
    private final ReportSection<Result<Long>> exposedCount;
    private final ReportSection<WorklistSection> worklist;
    private final VersionedSection<WorklistSection> versionedWorklist;

    Report(Subject subject, long createdMillis, long refreshMillis, ReportSources sources) {
        this.subject = subject;
        this.createdMillis = createdMillis;
        this.refreshMillis = refreshMillis;
        this.sources = sources;
        requests = createSection(
                ReportPart.MEMBERS,
                (blocks, files, memory) -> RequestsSection.build(sources.groups(), blocks, files.call(), memory));
        changes = createSection(ReportPart.PREVIEW, (blocks, files, _) -> ChangesSection.build(blocks, files));
        committedEffects = createSection(ReportPart.EFFECTS, (blocks, files, _) -> ChangesSection.build(blocks, files));
        honest = createSection(ReportPart.HONEST, HonestSection::build);
        replayed = createSection(ReportPart.REPLAYED, (blocks, files, _) -> buildReplayed(blocks, files.call()));
        lostReplies = createSection(
                () -> LostReplyList.combineParts(
                        readPart(ReportPart.LOST_REPLIES), readPart(ReportPart.CORRUPTED_KEYS)),
                Report::buildLostReplies);
        exposed = createSection(ReportPart.EXPOSED, this::buildExposed);
        exposedCount = createSection(
                ReportPart.EXPOSED_COUNT, (blocks, _, memory) -> ExposedCount.countQueries(blocks, memory));
        worklist = new ReportSection<>(
                sources.directory(),
                sources.budget(),
                (files, memory) -> new WorklistBuilder(sources, subject, files.call(), memory).build());
        versionedWorklist = new VersionedSection<>(worklist, outdated -> outdated.withGap(OUTDATED_REASON));
    }

    Subject getSubject() {
        return subject;
    }

    /** Returns the time that identifies this computation of the report. */
    public String formatCreationTime() {
        return Json.formatTime(createdMillis);
    }

    /** Ignores the exposed queries and the replayed requests, for which nobody need wait. */
    boolean isRunning() {
        return Stream.of(requests, changes, committedEffects, honest, lostReplies, worklist)
                .anyMatch(ReportSection::isRunning);
    }

    /** Returns the rows of {@code list}, or throws 202 while they are being computed. */
    public Result<RowFile> getRows(RepairList list) throws InterruptedException {
        return switch (list) {
            case REQUESTS -> {
                Result<RequestsSection> section = requests.getResult(POLL_TIMEOUT);
                yield new Result<>(section.value.rows(), section.gaps);
            }
            case CHANGES -> getChangeRows(changes, ChangesSection::changes, !subject.committed);
            case EFFECTS ->
                getChangeRows(subject.committed ? committedEffects : changes, ChangesSection::effects, true);
            case VIOLATIONS -> getChangeRows(changes, ChangesSection::violations, true);
            case LOST_REPLIES -> lostReplies.getResult(POLL_TIMEOUT);
            case EXPOSED -> exposed.getResult(POLL_TIMEOUT);
            case REPLAYED -> replayed.getResult(POLL_TIMEOUT);
            case RESPONSES -> getHonestRows(Kind.RESPONSE);
            case STOPPED -> getHonestRows(Kind.STOPPED);
            case PINNED_WRITES -> getHonestRows(Kind.PINNED_WRITE);
            case MOVED -> getHonestRows(Kind.MOVED);
            case NEW_CHILDREN -> getHonestRows(Kind.NEW_CHILD);
            case UNDONE, TIMED_OUT, ORPHANS, MARKED_CHILDREN, EXTERNAL_CALLS ->
                throw ApiException.createInvalid("the list " + list.getPath() + " has no pages; omit limit and cursor");
        };
    }

    private Result<RowFile> getHonestRows(Kind kind) throws InterruptedException {
        Result<HonestSection> section = honest.getResult(POLL_TIMEOUT);
        return new Result<>(section.value.getRows(kind), section.gaps);
    }

    private static Result<RowFile> getChangeRows(
            ReportSection<Result<ChangesSection>> source,
            Function<ChangesSection, RowFile> getFile,
            boolean needsShards)
            throws InterruptedException {
        Result<ChangesSection> section = source.getResult(POLL_TIMEOUT);
        return new Result<>(
                getFile.apply(section.value), needsShards ? section.gaps : section.gaps.withoutUnresponsiveShards());
    }

    /**
     * Returns the worklist, or throws 202 while it is being computed. It is computed again for another {@code version}.
     */
    public ResultLease<WorklistSection> getWorklist(List<Object> version, @Nullable String callId)
            throws InterruptedException {
        retryUnresponsiveShards(worklist, WorklistSection::gaps);
        return versionedWorklist.getResult(version, callId, POLL_TIMEOUT);
    }

    /**
     * Returns the {@code counts} of a plan with the findings about its effects, which only its preview or a cutover
     * computes. Throws 202 after {@code timeout}.
     */
    public TraceCounts addPlannedFindings(TraceCounts counts, Duration timeout) throws InterruptedException {
        return counts.countFindings(Finding.Kind.COMPENSATED_EFFECTS) > 0
                ? counts
                : counts.plusFindings(changes.getResult(timeout).value.summary().listPlannedFindings());
    }

    /** A plan's trace counts no offline shards. A cutover will count those that have not answered the preview. */
    private TraceCounts addOfflineShards(TraceCounts counts) throws InterruptedException {
        int shardCount =
                changes.getResult(POLL_TIMEOUT).gaps.getUnresponsiveShardNames().size();
        return counts.plusFindings(
                Finding.Kind.OFFLINE_SHARDS,
                Math.max(0, shardCount - counts.countFindings(Finding.Kind.OFFLINE_SHARDS)));
    }

    /** Has each section computed again that lacks the answer of a shard which answers now. */
    public void retryUnresponsiveShards() throws InterruptedException {
        retryUnresponsiveShards(changes, Result::gaps);
        retryUnresponsiveShards(committedEffects, Result::gaps);
        retryUnresponsiveShards(exposed, Result::gaps);
        retryUnresponsiveShards(exposedCount, Result::gaps);
    }

    private <T> void retryUnresponsiveShards(ReportSection<T> section, Function<T, ReportGaps> getGaps)
            throws InterruptedException {
        T served = section.findServedResult();
        if (served != null && sources.isAnyResponsive(getGaps.apply(served).getUnresponsiveShardNames())) {
            section.discardResult(served);
        }
    }

    /** Returns the sections that are ready. {@code exposed} starts last, so that it delays no other. */
    public ObjectNode createSummary() throws InterruptedException {
        ObjectNode json = Json.createObject()
                .put("ready", false)
                .putNull("error")
                .put("as_of", formatCreationTime())
                .put("committed", subject.committed)
                .putNull("requests")
                .putNull("changes")
                .putNull("honest_requests")
                .putNull("lost_replies")
                .putNull("exposed");
        try {
            changes.start();
            requests.start();
            honest.start();
            lostReplies.start();
            json.set(
                    "changes",
                    summarizeSection(changes, ChangesSection::summary).without("findings"));
            if (!subject.committed) {
                TraceCounts counts = sources.local().getStatus(subject.repairId).counts();
                RepairStatusJson.putConfirmations(json, addOfflineShards(addPlannedFindings(counts, POLL_TIMEOUT)));
            }
            Repair repair = sources.local().getStatus(subject.repairId).repair();
            json.set("requests", summarizeSection(requests, section -> section.describeSummary(repair)));
            RequestSummary members = requests.getResult(POLL_TIMEOUT).value.summary();
            json.set("honest_requests", summarizeSection(honest, section -> section.describeSummary(members, repair)));
            json.set("lost_replies", summarizeSection(lostReplies, rows -> Map.of("total", rows.getRowCount())));
            json.set("exposed", summarizeSection(exposedCount, count -> Map.of("total", count)));
            return json.put("ready", true);
        } catch (ApiException error) {
            if (!error.isNotReady() && !error.isUnavailable()) {
                throw error;
            }
            return error.isUnavailable() ? json.put("error", error.getMessage()) : json;
        }
    }

    @Override
    public void close() {
        Stream.of(requests, changes, committedEffects, honest, replayed, lostReplies, exposed, exposedCount, worklist)
                .forEach(ReportSection::close);
    }

    private static <T> ObjectNode summarizeSection(ReportSection<Result<T>> section, Function<T, Object> getSummary)
            throws InterruptedException {
        Result<T> result = section.getResult(POLL_TIMEOUT.dividedBy(3));
        return RowJson.addGaps(getSummary.apply(result.value), result.gaps);
    }

    private <T> ReportSection<Result<T>> createSection(ReportPart part, SectionBuilder<T> builder) {
        return createSection(() -> readPart(part), builder);
    }

    private <T> ReportSection<Result<T>> createSection(Callable<ReportBlock.Source> source, SectionBuilder<T> builder) {
        return new ReportSection<>(sources.directory(), sources.budget(), (files, memory) -> {
            ReportGaps gaps = new ReportGaps();
            return new Result<>(builder.build(gaps.extractFrom(source.call()), files, memory), gaps);
        });
    }

    private ReportBlock.Source readPart(ReportPart part) {
        return sources.readPart(subject, refreshMillis, part);
    }

    private static RowFile buildReplayed(ReportBlock.Source blocks, RowFile rows) throws Exception {
        blocks.forEachRowBlock(rows::addBlock);
        rows.finish();
        return rows;
    }

    private static RowFile buildLostReplies(ReportBlock.Source blocks, Callable<RowFile> files, ReportMemory memory)
            throws Exception {
        RowFile rows = files.call();
        LostReplyList.forEachLine(blocks, memory, RowJson.completeLostReplies(rows::addLine));
        rows.finish();
        return rows;
    }

    private RowFile buildExposed(ReportBlock.Source source, Callable<RowFile> files, ReportMemory memory)
            throws Exception {
        try (SpooledBlocks blocks = SpooledBlocks.readAll(source, sources.directory())) {
            RowFile rows = files.call();
            ExposedList.forEachLine(blocks, memory, rows::addLine);
            rows.finish();
            return rows;
        }
    }
}
