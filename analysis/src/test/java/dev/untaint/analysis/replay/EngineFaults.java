package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.job.PeerBatch;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.message.MessageSubjects;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Chooses when the engines of one {@link TestRepair} fail. Few messages need a withdrawal at a random time, so most
 * failures directly precede an engine's retraction of an earlier message.
 */
final class EngineFaults {
    private final SplittableRandom random;
    private final int groupCount;
    private final int meanCallCount;
    private final Set<List<Object>> sentSubjects = new HashSet<>();
    private int remainingCount;

    EngineFaults(SplittableRandom random, int groupCount) {
        this.random = random;
        this.groupCount = groupCount;
        meanCallCount = 20 << random.nextInt(8);
        remainingCount = 1 + random.nextInt(8);
    }

    /** Returns the groups whose engines fail before the engine of {@code group} has sent {@code batches}. */
    BitSet drawFailures(int group, List<PeerBatch> batches) {
        BitSet failed = new BitSet();
        if (hasRetraction(group, batches) && random.nextInt(3) > 0) {
            failed.set(group);
        } else if (random.nextInt(meanCallCount) == 0) {
            random.ints(1 + random.nextInt(2), 0, groupCount).forEach(failed::set);
        }
        return !failed.isEmpty() && remainingCount-- > 0 ? failed : new BitSet();
    }

    /** Returns whether a survivor takes a failed engine's batches that are in transit. */
    boolean drawDelivery() {
        return random.nextInt(5) > 0;
    }

    private boolean hasRetraction(int group, List<PeerBatch> batches) {
        Set<List<Object>> subjects = new HashSet<>();
        boolean[] isFound = {false};
        for (PeerBatch batch : batches) {
            new PeerLinks(groupCount).splitBatch(batch, (content, slot) -> {
                if (slot <= Partition.BROADCAST_SLOT) {
                    EngineMessage message = EngineMessage.CODEC.decode(content);
                    List<Object> subject = List.of(group, ByteBuffer.wrap(MessageSubjects.getSubject(message)));
                    isFound[0] |= sentSubjects.contains(subject) && mayRetract(message);
                    subjects.add(subject);
                }
            });
        }
        sentSubjects.addAll(subjects);
        return isFound[0];
    }

    private static boolean mayRetract(EngineMessage message) {
        return switch (message) {
            case EngineMessage.Bind bind -> !bind.binding().invoked();
            case EngineMessage.Obstacle obstacle -> !obstacle.present();
            case EngineMessage.EmitChanged emit -> emit.orders().isEmpty();
            case EngineMessage.BindChild _, EngineMessage.ChildReport _, EngineMessage.Sent _ -> true;
            default -> false;
        };
    }
}
