package dev.untaint.model.record;

/**
 * A read of the first run, of a field on which a read and a write of one request and its descendants can race.
 *
 * @param requestSite the {@link Rerun#requestSite} of the reading request
 * @param stepSite identifies the reading step within the tree
 * @param keyTerm the key's index term
 * @param term the field's index term
 * @param previousPosition that of the last earlier {@link OrderedWrite} that can race with this read, or 0
 * @param nextPosition that of the first later {@link OrderedWrite} that can race with this read, or 0
 */
public record OrderedRead(
        long requestSite, long stepSite, long keyTerm, long term, long previousPosition, long nextPosition) {}
