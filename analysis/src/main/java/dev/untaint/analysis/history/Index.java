package dev.untaint.analysis.history;

/** The indexes of a history. Each maps a 64-bit term to records. Terms may collide, so readers check each record. */
public enum Index {
    /** By request id: the request's steps, and the step that sent it. */
    REQUEST,
    /** By service, key and field: the steps that read or wrote the field, and its compensations. */
    FIELD,
    /** By service and key: the steps with a get_all. */
    KEY_SCAN,
    /** By service and key: all steps and compensations. */
    KEY,
    /** By principal: steps. */
    PRINCIPAL,
    /** By trace id: the steps that have one. */
    TRACE,
    /**
     * By epoch: the records that the repair wrote. By key, and by run: those of the replay engine. By request: the
     * first steps of its effects' consequences.
     */
    REPAIR
}
