package dev.untaint.server.admin;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.trace.ReportMemory;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RowFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** What the coordinator has computed about one repair, either as a plan or once it is done. Thread-safe. */
final class Report implements AutoCloseable {
    /** A call waits this long for a section, so that a small report needs no polling. */
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(400);

    /** Blocks until the groups can serve the repair's lists. */
    interface Precondition {
        void await() throws InterruptedException;
    }

    private record ExposedSummary(long total, boolean incomplete) {}

    private record ExposedSection(RowFile rows, ExposedSummary summary) {}

    private record SectionFactory(Path directory, MemoryBudget budget, Precondition precondition) {
        <T> ReportSection<T> create(ReportSection.Builder<T> builder) {
            return new ReportSection<>(directory, budget, (files, memory) -> {
                precondition.await();
                return builder.build(files, memory);
            });
        }
    }

    private final boolean committed;
    private final long createdMillis;
    private final ReportSection<RequestsSection> requests;
    private final ReportSection<ChangesSection> changes;
    private final ReportSection<ExposedSection> exposed;
    private final ReportSection<Worklist> worklist;
    private List<Object> worklistVersion = List.of();
    private boolean worklistServed = true;

    Report(
            GroupCalls groups,
            Path directory,
            MemoryBudget budget,
            long repairId,
            boolean committed,
            long createdMillis,
            Precondition precondition) {
        this.committed = committed;
        this.createdMillis = createdMillis;
        SectionFactory sections = new SectionFactory(directory, budget, precondition);
        requests = sections.create((files, memory) -> RequestsSection.build(groups, repairId, files.call(), memory));
        changes = sections.create((files, _) -> ChangesSection.build(groups, repairId, files));
        exposed = sections.create((files, memory) -> buildExposed(groups, repairId, files.call(), memory));
        worklist = sections.create((files, memory) -> Worklist.build(groups, repairId, files.call(), memory));
    }

    boolean isCommitted() {
        return committed;
    }

    boolean isRunning() {
        return Stream.of(requests, changes, exposed, worklist).anyMatch(ReportSection::isRunning);
    }

    /** Returns the rows of {@code list}, or throws 202 while they are being computed. */
    RowFile getRows(RepairList list) throws InterruptedException {
        return switch (list) {
            case REQUESTS -> requests.getResult(POLL_TIMEOUT).rows();
            case CHANGES -> changes.getResult(POLL_TIMEOUT).changes();
            case EFFECTS -> changes.getResult(POLL_TIMEOUT).effects();
            case VIOLATIONS -> changes.getResult(POLL_TIMEOUT).violations();
            case EXPOSED -> exposed.getResult(POLL_TIMEOUT).rows();
            case UNDONE, TIMED_OUT ->
                throw ApiException.createInvalid("the list " + list.getPath() + " has no pages; omit limit and cursor");
        };
    }

    /** Returns the worklist, or throws 202 while it is being computed. A resubmission changes {@code version}. */
    Worklist getWorklist(List<Object> version) throws InterruptedException {
        discardOutdatedWorklist(version);
        Worklist result = worklist.getResult(POLL_TIMEOUT);
        synchronized (this) {
            worklistServed = true;
        }
        return result;
    }

    /** Each computation is served at least once, so a running resubmission cannot starve the callers. */
    private synchronized void discardOutdatedWorklist(List<Object> version) {
        if (worklistServed && !worklist.isRunning() && !version.equals(worklistVersion)) {
            worklistVersion = version;
            worklistServed = false;
            worklist.discardResult();
        }
    }

    /** Returns the sections that are ready. {@code changes} and {@code exposed} run in turn, to need less memory. */
    ObjectNode createSummary() throws InterruptedException {
        ObjectNode json = Json.createObject()
                .put("ready", false)
                .putNull("error")
                .put("as_of", Json.formatTime(createdMillis))
                .put("committed", committed)
                .putNull("requests")
                .putNull("changes")
                .putNull("exposed");
        Duration timeout = POLL_TIMEOUT.dividedBy(3);
        try {
            changes.start();
            requests.start();
            json.putPOJO("changes", changes.getResult(timeout).summary());
            exposed.start();
            json.putPOJO("requests", requests.getResult(timeout).summary());
            json.putPOJO("exposed", exposed.getResult(timeout).summary());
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
        Stream.of(requests, changes, exposed, worklist).forEach(ReportSection::close);
    }

    private static ExposedSection buildExposed(GroupCalls groups, long repairId, RowFile rows, ReportMemory memory)
            throws Exception {
        ExposedList list = ExposedList.prepare(groups, repairId);
        list.forEachLine(memory, rows::append);
        rows.finish();
        return new ExposedSection(rows, new ExposedSummary(rows.getRowCount(), list.isIncomplete()));
    }
}
