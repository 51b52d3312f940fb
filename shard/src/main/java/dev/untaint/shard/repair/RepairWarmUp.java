package dev.untaint.shard.repair;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.protocol.message.CutoverCodecs;
import dev.untaint.shard.outbox.OutboxHost;
import java.util.Arrays;
import java.util.HashMap;
import java.util.stream.Stream;

/**
 * Prepares the JVM for its first repair, at start-up. Otherwise that repair generates codecs while commands are held,
 * and the compiled code of every call is discarded when it first reaches a class that is not initialized. See
 * journal/hold.md.
 */
final class RepairWarmUp {
    private RepairWarmUp() {}

    static void prepareClasses() {
        CutoverCodecs.generateCodecs();
        Stream.of(
                        Compensations.class,
                        EffectResolver.class,
                        EncodedCompensations.class,
                        FeedItem.class,
                        // The staged keys may be the first that need its tree nodes.
                        HashMap.class,
                        Op.class,
                        OutboxHost.class,
                        RepairWork.class,
                        StreamRecord.class,
                        Value.class)
                .flatMap(host -> Arrays.stream(host.getNestMembers()))
                .forEach(RepairWarmUp::initializeClass);
    }

    private static void initializeClass(Class<?> type) {
        try {
            Class.forName(type.getName(), true, type.getClassLoader());
        } catch (ClassNotFoundException error) {
            throw new IllegalStateException("the loaded class " + type.getName() + " is missing", error);
        }
    }
}
