package dev.untaint.client;

/** What an operator confirms or requests together with an apply. */
public enum ApplyOption {
    /** Pinned fields may keep writes of marked requests. */
    KEEP_PINNED_WRITES,
    /** Effects may be compensated while an emit of their type is held or changed, or a child request is held. */
    ALLOW_COMPENSATIONS,
    /** Requests may call or send to other keys than they did. */
    ALLOW_MOVED_REQUESTS,
    /** The repair may miss tainted requests, because an accepted loss follows its first request. */
    ALLOW_HISTORY_GAPS,
    /** Operations on JSON that a release before canonical JSON has recorded may be repeated. */
    ALLOW_LEGACY_OPERATIONS,
    /** Calls may run again with another version of their handler than that of their time. */
    ALLOW_OTHER_CODE,
    /** A time range may remove child requests whose senders are kept. */
    ALLOW_MARKED_CHILDREN,
    /** Releases all effects and child requests that the repair holds. */
    RELEASE_HELD
}
