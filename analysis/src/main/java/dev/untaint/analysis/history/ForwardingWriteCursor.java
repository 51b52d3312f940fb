package dev.untaint.analysis.history;

/** Forwards the getters to another cursor, for subclasses that change the steps. */
abstract class ForwardingWriteCursor implements WriteCursor {
    final WriteCursor source;

    ForwardingWriteCursor(WriteCursor source) {
        this.source = source;
    }

    @Override
    public long getOffset() {
        return source.getOffset();
    }

    @Override
    public int getShardId() {
        return source.getShardId();
    }

    @Override
    public long getMinPosition() {
        return source.getMinPosition();
    }

    @Override
    public long findPosition() {
        return source.findPosition();
    }
}
