package dev.untaint.server.admin.format;

import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.selection.AddedChild;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.Topology;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Collects the detailed rows of steps and compensations, up to a number of rows and the bytes of a page. */
public final class StepPage {
    /** In the first row of a child request: its input in the corrected history. */
    public static final String SENT_INPUT_MEMBER = "sent_input";

    private final Topology topology;
    private final int maxRows;
    private final List<ObjectNode> rows = new ArrayList<>();
    private final ReplayAnnotations annotations;
    private long byteCount;
    private @Nullable StoredRecord firstRefused;

    public StepPage(Topology topology, int maxRows) {
        this.topology = topology;
        this.maxRows = maxRows;
        annotations = new ReplayAnnotations(topology);
    }

    /** Adds a record, or returns false if the page is full. */
    public boolean offer(StoredRecord stored) {
        if (rows.size() >= maxRows || byteCount >= Lists.MAX_PAGE_BYTES) {
            firstRefused = Objects.requireNonNullElse(firstRefused, stored);
            return false;
        }
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.MAPPER.createGenerator(line)) {
            new HistoryJson(json, topology, true).writeRecord(stored);
        }
        byteCount += line.size();
        rows.add(Json.MAPPER.readValue(line.toByteArray(), ObjectNode.class));
        if (stored.record() instanceof StreamRecord.Step step) {
            annotations.addRow(stored.shardId(), step, rows.getLast());
            rows.getLast().put("request_time", Json.formatTime(step.request().getTimeMillis()));
        } else if (stored.record() instanceof StreamRecord.Compensated compensated) {
            annotations.addCompensation(stored.shardId(), compensated, rows.getLast());
        }
        return true;
    }

    /** Adds one row for all steps of the root call of {@code child}, which has no record. */
    public void addChild(AddedChild child) {
        rows.add(annotations.createRow(child));
    }

    /** Adds the member {@code replay} to each step whose call a committed repair has run again, or no longer makes. */
    public void addReplays(GroupHistory history, ReportMemory memory) {
        annotations.annotateRows(history, memory);
    }

    public List<ObjectNode> getRows() {
        return rows;
    }

    public @Nullable StoredRecord findFirstRefused() {
        return firstRefused;
    }
}
