package dev.untaint.core.record;

/**
 * A write of the first run to a field that several calls of one request and its descendants wrote.
 *
 * @param stepSite identifies the writing step within the tree
 * @param term the field's index term
 * @param previousPosition that of the tree's previous write to the field that can race with this one, or 0
 */
public record OrderedWrite(long stepSite, long term, long position, long previousPosition) {}
