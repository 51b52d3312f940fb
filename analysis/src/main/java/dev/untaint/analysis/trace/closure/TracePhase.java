package dev.untaint.analysis.trace.closure;

/** What a tracer spends its time on. */
public enum TracePhase {
    SEARCH_MARKED,
    ADD_MEMBERS,
    LOAD_MEMBERS,
    REGISTER_WRITES,
    FIND_TIMELINES,
    FOLD_NEW_FIELDS,
    SCAN_TAIL,
    SCAN_DEPENDENCIES,
    FOLD,
    LOAD_HOT_FIELDS,
    MANAGE_MEMORY,
    BUILD_FEEDS,
    BUILD_OUTPUT
}
