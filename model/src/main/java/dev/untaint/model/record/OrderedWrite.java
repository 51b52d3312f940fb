package dev.untaint.model.record;

import dev.untaint.model.codec.Since;

/**
 * A write of the first run to a field that several calls of one request and its descendants wrote.
 *
 * @param stepSite identifies the writing step within the tree
 * @param term the field's index term
 * @param previousPosition that of the tree's previous write to the field that can race with this one, or 0
 * @param requestSite the {@link Rerun#requestSite} of the writing request; 0 before schema version 7
 */
public record OrderedWrite(
        long stepSite,
        long term,
        long position,
        long previousPosition,
        @Since(7) long requestSite) {}
