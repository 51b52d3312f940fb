package dev.untaint.server.admin.cache;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.server.admin.format.RequestRows;
import java.util.List;

/** The lists of a repair, with their CSV columns and their filters. */
public enum RepairList {
    REQUESTS("requests", String.join(" ", RequestRows.COLUMNS) + " marked cause_request_id", "service handler marked"),
    CHANGES("changes", "service key field before after", "service key"),
    EFFECTS(
            "effects",
            "effect_id request_id service type status payload key new_payload outcome reconciled error",
            "service type status"),
    VIOLATIONS("violations", "service key rule", "service"),
    EXPOSED("exposed", "request_id principal time", "principal"),
    UNDONE("undone", String.join(" ", RequestRows.COLUMNS) + " cause_request_id input", "service handler"),
    REPLAYED(
            "replayed",
            String.join(" ", RequestRows.COLUMNS) + " restored response_changed " + RepairList.OUTPUT_COLUMNS,
            "service handler principal restored"),
    RESPONSES(
            "responses",
            String.join(" ", RequestRows.COLUMNS) + " " + RepairList.OUTPUT_COLUMNS,
            "service handler principal newly_failed"),
    STOPPED("stopped", String.join(" ", RequestRows.COLUMNS) + " reason pass", "service handler principal reason"),
    PINNED_WRITES(
            "pinned-writes", "request_id principal marked service key field before after", "service field marked"),
    MOVED(
            "moved",
            String.join(" ", RequestRows.COLUMNS) + " target_service target_handler key_before key_after",
            "service handler principal"),
    NEW_CHILDREN(
            "new-children",
            String.join(" ", RequestRows.COLUMNS) + " status due_at input outcome_after output_after",
            "service handler principal status"),
    LOST_REPLIES("lost-replies", "request_id principal time service key handler key_corrected", "service principal"),
    ORPHANS(
            "orphans",
            String.join(" ", RequestRows.COLUMNS) + " parent_undone input",
            "service handler principal parent_undone"),
    MARKED_CHILDREN(
            "marked-children",
            String.join(" ", RequestRows.COLUMNS) + " root_request_id input",
            "service handler principal"),
    EXTERNAL_CALLS(
            "external-calls",
            "request_id principal time service key handler external_service request outcome response",
            "service handler principal"),
    TIMED_OUT("timed-out", "request_id service", "service");

    private static final String OUTPUT_COLUMNS = "outcome_before output_before outcome_after output_after";

    private final String path;
    private final String columns;
    private final String filters;

    RepairList(String path, String columns, String filters) {
        this.path = path;
        this.columns = columns;
        this.filters = filters;
    }

    public String getPath() {
        return path;
    }

    public ReportPart getPart() {
        return this == REQUESTS ? ReportPart.MEMBERS : ReportPart.valueOf(name());
    }

    /** Returns whether a row depends on the parts of several log groups. */
    public boolean needsAllGroups() {
        return switch (this) {
            case EXPOSED, UNDONE, STOPPED, LOST_REPLIES, ORPHANS, MARKED_CHILDREN -> true;
            case REQUESTS,
                    CHANGES,
                    EFFECTS,
                    VIOLATIONS,
                    REPLAYED,
                    RESPONSES,
                    PINNED_WRITES,
                    MOVED,
                    NEW_CHILDREN,
                    EXTERNAL_CALLS,
                    TIMED_OUT -> false;
        };
    }

    public List<String> getColumns() {
        return List.of(columns.split(" "));
    }

    public List<String> getFilters() {
        return List.of(filters.split(" "));
    }
}
