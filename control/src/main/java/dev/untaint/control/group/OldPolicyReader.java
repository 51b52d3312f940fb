package dev.untaint.control.group;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.repair.Policy;

/** Finds the last {@link Policy} in a group's log, if a release with the old resubmission has written all of it. */
public final class OldPolicyReader {
    private static final int LAST_OLD_SCHEMA_VERSION = 8;

    private Policy policy;

    public OldPolicyReader(Policy checkpointPolicy) {
        policy = checkpointPolicy;
    }

    /** Returns false if a later release has written {@code command}. */
    public boolean readCommand(byte[] command) {
        ByteReader reader = new ByteReader(command);
        if (GroupCommand.CODEC.read(reader) instanceof GroupCommand.SavePolicy(Policy next)
                && next.version() > policy.version()) {
            policy = next;
        }
        return reader.getSchemaVersion() <= LAST_OLD_SCHEMA_VERSION;
    }

    public Policy getPolicy() {
        return policy;
    }
}
