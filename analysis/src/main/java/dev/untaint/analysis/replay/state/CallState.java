package dev.untaint.analysis.replay.state;

import dev.untaint.analysis.replay.field.StepOwner;
import dev.untaint.analysis.trace.collection.ByteArena;
import dev.untaint.model.replay.CallAddress;
import org.jspecify.annotations.Nullable;

/** The part of a call that stays in memory as objects. The rest is in {@link #data} or, encoded, in {@link #packed}. */
public final class CallState implements StepOwner {
    static final int BYTES = 110;

    public final KeyState key;
    public final long requestId;
    public final String path;

    /** About that of its first step. */
    public long timestamp;

    public boolean queued;

    /** It is in the engine's backlog of repeated reruns, and is evaluated when it leaves that. */
    public boolean deferred;

    /** It has left the backlog, and has not been evaluated since. */
    public boolean released;

    /** The low bits of the backlog's batch that has had its last repeated rerun, or else 0. */
    public short batchNumber;

    /** Its last rerun was speculative. */
    public boolean hasSpeculated;

    /** The time window's generation at its last rerun. Only equality matters. */
    public short windowGeneration;

    /** The partition's next call of the same request. */
    public @Nullable CallState nextOfRequest;

    @Nullable CallData data;

    /** An address in the arena of the {@link CallStore}. It is outdated while {@link #data} is present. */
    long packed = ByteArena.NONE;

    boolean revised;

    private final int serial;

    CallState(KeyState key, long requestId, String path) {
        this.key = key;
        this.requestId = requestId;
        this.path = path;
        serial = ++key.callCount;
    }

    public CallAddress getAddress() {
        return new CallAddress(key.fields.name.service(), key.fields.name.key(), requestId, path);
    }

    @Override
    public long getRequestId() {
        return requestId;
    }

    @Override
    public int getSerial() {
        return serial;
    }

    @Override
    public boolean isRevised() {
        return revised;
    }

    @Override
    public boolean isExecuting() {
        return data != null && data.executing;
    }

    public boolean isSpeculative() {
        return data != null && data.speculative;
    }
}
