package dev.untaint.model.record;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of {@link StepDetails}. A flag announces each part in brackets. Digests have a fixed length.
 *
 * <pre>
 * details:      flags, [cause], [step index], [callee's input], [count, suspension...], [outcome, unless OK], [output],
 *               [paired emits], [keyed run], [resume point], [random seed (8 bytes)], [deferred ops],
 *               [ancestry], [external service, request]
 * suspension:   4 * reply count + kind, digest (4 bytes), reply...
 * reply:        2 * length + 1 if it is a failure, [outcome], body
 * keyed run:    the step's request id - the run's, the run's request id - the first one
 * resume point: 8 * record index + 4 if it may have outputs + the owner's tag, owner, call count,
 *               then suspension digest (4 bytes) and observed fields, or padding in the last step
 * </pre>
 */
final class StepDetailsCodec {
    private static final int HAS_INDEX = 1;
    private static final int HAS_INPUT = 1 << 1;
    private static final int HAS_SUSPENSIONS = 1 << 2;
    private static final int SUCCEEDED = 1 << 3;
    private static final int HAS_OUTPUT = 1 << 4;
    private static final int HAS_RESUME_POINT = 1 << 5;
    private static final int HAS_KEYED_RUN = 1 << 6;
    private static final int FAILED = 1 << 7;
    private static final int INCOMPLETE = 1 << 8;
    private static final int HAS_OLD_PAIRED_EMITS = 1 << 9;
    private static final int HAS_PAIRED_EMITS = 1 << 10;
    private static final int MAY_HAVE_ORPHANS = 1 << 11;
    private static final int HAS_RANDOM_SEED = 1 << 12;
    private static final int HAS_DEFERRED_OPS = 1 << 13;
    private static final int HAS_ANCESTRY = 1 << 17;
    private static final int HAS_CAUSE = 1 << 22;
    private static final int HAS_EXTERNAL_REQUEST = 1 << 23;
    private static final long KNOWN_FLAGS =
            HAS_CAUSE | HAS_EXTERNAL_REQUEST | ((HAS_DEFERRED_OPS << 1) - 1) | HAS_ANCESTRY;

    private static final int SENDER = 0;
    private static final int CALLER = 1;
    private static final int CLIENT = 2;
    private static final int MAY_HAVE_OUTPUTS = 4;
    private static final int MAX_UNPADDED_INDEX = 16;

    private static final Suspension.Kind[] KINDS = Suspension.Kind.values();
    private static final Codec<Outcome> OUTCOME_CODEC = Codecs.get(Outcome.class);
    private static final Codec<List<StepDetails.PairedEmit>> PAIRED_EMITS_CODEC =
            Codecs.createListCodec(Codecs.get(StepDetails.PairedEmit.class));
    private static final Codec<List<OldPairedEmit>> OLD_PAIRED_EMITS_CODEC =
            Codecs.createListCodec(Codecs.get(OldPairedEmit.class));
    private static final Codec<List<StepDetails.DeferredOp>> DEFERRED_OPS_CODEC =
            Codecs.createListCodec(Codecs.get(StepDetails.DeferredOp.class));
    private static final Codec<List<ResumePoint.ObservedField>> FIELDS_CODEC =
            Codecs.createListCodec(Codecs.get(ResumePoint.ObservedField.class));

    /** A paired emit of schema version 4. */
    record OldPairedEmit(int outputIndex, long effectId, boolean withheld, boolean samePayload) {}

    private StepDetailsCodec() {}

    /** Reads only the flags. Returns whether the details change the store, whatever the ops are. */
    static boolean changesStore(ByteReader reader) {
        return (reader.readUnsigned() & (HAS_RESUME_POINT | HAS_OLD_PAIRED_EMITS | HAS_PAIRED_EMITS)) != 0;
    }

    /** Reads only the flags and the cause. */
    static @Nullable Cause findCause(ByteReader reader) {
        return readCause(reader, reader.readUnsigned());
    }

    private static @Nullable Cause readCause(ByteReader reader, long flags) {
        return (flags & HAS_CAUSE) == 0 ? null : Cause.CODEC.read(reader);
    }

    static void write(ByteWriter writer, long requestId, StepDetails details) {
        writer.writeUnsigned(createFlags(details));
        if (details.cause() != null) {
            Cause.CODEC.write(writer, details.cause());
        }
        if (details.stepIndex() != 0) {
            writer.writeUnsigned(details.stepIndex());
        }
        if (details.calleeInput() != null) {
            writer.writeBytes(details.calleeInput());
        }
        if (!details.suspensions().isEmpty()) {
            writer.writeUnsigned(details.suspensions().size());
            for (Suspension suspension : details.suspensions()) {
                writeSuspension(writer, suspension);
            }
        }
        if (details.callOutcome() != null && details.callOutcome() != Outcome.OK) {
            OUTCOME_CODEC.write(writer, details.callOutcome());
        }
        if (details.output() != null) {
            writer.writeBytes(details.output());
        }
        if (getPairedEmitsFlag(details) == HAS_OLD_PAIRED_EMITS) {
            OLD_PAIRED_EMITS_CODEC.write(
                    writer,
                    details.pairedEmits().stream()
                            .map(paired -> new OldPairedEmit(
                                    paired.outputIndex(), paired.effectId(), paired.withheld(), paired.samePayload()))
                            .toList());
        } else if (!details.pairedEmits().isEmpty()) {
            PAIRED_EMITS_CODEC.write(writer, details.pairedEmits());
        }
        KeyedRun run = details.keyedRun();
        if (run != null) {
            writer.writeSigned(requestId - run.requestId());
            writer.writeSigned(run.requestId() - run.firstRequestId());
        }
        if (details.resumePoint() != null) {
            writeResumePoint(writer, details.resumePoint(), details.callOutcome() != null);
        }
        if (details.randomSeed() != 0) {
            writer.writeFixedLong(details.randomSeed());
        }
        if (!details.deferredOps().isEmpty()) {
            DEFERRED_OPS_CODEC.write(writer, details.deferredOps());
        }
        if (!details.ancestry().entries().isEmpty()) {
            details.ancestry().write(writer, requestId);
        }
        if (details.externalRequest() != null) {
            writer.writeString(details.externalRequest().service());
            writer.writeBytes(details.externalRequest().body());
        }
    }

    static StepDetails read(ByteReader reader, long requestId) {
        long flags = reader.readUnsigned();
        if ((flags & ~KNOWN_FLAGS) != 0) {
            throw new MalformedDataException("a step has the unknown flags " + flags);
        }
        Cause cause = readCause(reader, flags);
        int stepIndex = (flags & HAS_INDEX) == 0 ? 0 : (int) reader.readUnsigned();
        byte[] input = (flags & HAS_INPUT) == 0 ? null : reader.readBytes();
        List<Suspension> suspensions = new ArrayList<>();
        for (int count = (flags & HAS_SUSPENSIONS) == 0 ? 0 : reader.readElementCount(); count > 0; count--) {
            suspensions.add(readSuspension(reader));
        }
        Outcome outcome = (flags & SUCCEEDED) == 0 ? null : Outcome.OK;
        if ((flags & FAILED) != 0) {
            outcome = OUTCOME_CODEC.read(reader);
        }
        byte[] output = (flags & HAS_OUTPUT) == 0 ? null : reader.readBytes();
        List<StepDetails.PairedEmit> pairedEmits = readPairedEmits(reader, flags);
        KeyedRun keyedRun = (flags & HAS_KEYED_RUN) == 0 ? null : readKeyedRun(reader, requestId);
        ResumePoint point = (flags & HAS_RESUME_POINT) == 0 ? null : readResumePoint(reader, outcome != null);
        long randomSeed = (flags & HAS_RANDOM_SEED) == 0 ? 0 : reader.readFixedLong();
        return new StepDetails(
                stepIndex,
                input,
                suspensions,
                (flags & INCOMPLETE) != 0,
                outcome,
                output,
                pairedEmits,
                keyedRun,
                point,
                (flags & MAY_HAVE_ORPHANS) != 0,
                (flags & HAS_DEFERRED_OPS) == 0 ? List.of() : DEFERRED_OPS_CODEC.read(reader),
                randomSeed,
                (flags & HAS_ANCESTRY) == 0 ? Ancestry.NONE : Ancestry.read(reader, requestId),
                cause,
                (flags & HAS_EXTERNAL_REQUEST) == 0
                        ? null
                        : new ExternalRequest(reader.readString(), reader.readBytes()));
    }

    private static List<StepDetails.PairedEmit> readPairedEmits(ByteReader reader, long flags) {
        if ((flags & HAS_OLD_PAIRED_EMITS) != 0) {
            return OLD_PAIRED_EMITS_CODEC.read(reader).stream()
                    .map(old -> new StepDetails.PairedEmit(
                            old.outputIndex, old.effectId, old.withheld, old.samePayload, null))
                    .toList();
        }
        return (flags & HAS_PAIRED_EMITS) == 0 ? List.of() : PAIRED_EMITS_CODEC.read(reader);
    }

    /** A step of schema version 4 keeps its encoding when it is copied. */
    private static int getPairedEmitsFlag(StepDetails details) {
        if (details.pairedEmits().isEmpty()) {
            return 0;
        }
        return details.pairedEmits().stream().allMatch(paired -> paired.pairing() == null)
                ? HAS_OLD_PAIRED_EMITS
                : HAS_PAIRED_EMITS;
    }

    private static int createFlags(StepDetails details) {
        return (details.stepIndex() == 0 ? 0 : HAS_INDEX)
                | (details.calleeInput() == null ? 0 : HAS_INPUT)
                | (details.suspensions().isEmpty() ? 0 : HAS_SUSPENSIONS)
                | (details.callOutcome() == Outcome.OK ? SUCCEEDED : 0)
                | (details.callOutcome() == null || details.callOutcome() == Outcome.OK ? 0 : FAILED)
                | (details.output() == null ? 0 : HAS_OUTPUT)
                | (details.incomplete() ? INCOMPLETE : 0)
                | (details.mayHaveOrphans() ? MAY_HAVE_ORPHANS : 0)
                | getPairedEmitsFlag(details)
                | (details.deferredOps().isEmpty() ? 0 : HAS_DEFERRED_OPS)
                | (details.ancestry().entries().isEmpty() ? 0 : HAS_ANCESTRY)
                | (details.cause() == null ? 0 : HAS_CAUSE)
                | (details.externalRequest() == null ? 0 : HAS_EXTERNAL_REQUEST)
                | (details.keyedRun() == null ? 0 : HAS_KEYED_RUN)
                | (details.resumePoint() == null ? 0 : HAS_RESUME_POINT)
                | (details.randomSeed() == 0 ? 0 : HAS_RANDOM_SEED);
    }

    private static void writeSuspension(ByteWriter writer, Suspension suspension) {
        writer.writeUnsigned(
                4L * suspension.replies().size() + suspension.kind().ordinal());
        writer.writeFixed(suspension.digest(), Integer.BYTES);
        for (RecordedOutput reply : suspension.replies()) {
            writer.writeUnsigned(2L * reply.body().length + (reply.outcome() == Outcome.OK ? 0 : 1));
            if (reply.outcome() != Outcome.OK) {
                OUTCOME_CODEC.write(writer, reply.outcome());
            }
            writer.writeRaw(reply.body(), 0, reply.body().length);
        }
    }

    private static Suspension readSuspension(ByteReader reader) {
        long header = reader.readUnsigned();
        if ((header & 3) >= KINDS.length) {
            throw new MalformedDataException("a suspension has the unknown kind " + (header & 3));
        }
        int digest = readDigest(reader);
        List<RecordedOutput> replies = new ArrayList<>(1);
        for (long count = header >>> 2; count > 0; count--) {
            long replyHeader = reader.readUnsigned();
            Outcome outcome = (replyHeader & 1) == 0 ? Outcome.OK : OUTCOME_CODEC.read(reader);
            replies.add(new RecordedOutput(outcome, reader.readRaw(replyHeader >>> 1)));
        }
        return new Suspension(KINDS[(int) header & 3], digest, replies);
    }

    private static KeyedRun readKeyedRun(ByteReader reader, long requestId) {
        long runId = requestId - reader.readSigned();
        return new KeyedRun(runId - reader.readSigned(), runId);
    }

    private static void writeResumePoint(ByteWriter writer, ResumePoint point, boolean last) {
        long header = 8L * point.recordIndex() + (point.mayHaveOutputs() ? MAY_HAVE_OUTPUTS : 0);
        switch (point.owner()) {
            case CallOwner.Sender _ -> writer.writeUnsigned(header + SENDER);
            case CallOwner.Caller caller -> {
                writer.writeUnsigned(header + CALLER);
                writer.writeUnsigned(caller.shardId());
                writer.writeFixed(caller.splitHash(), Integer.BYTES);
                writer.writeFixed(caller.targetDigest(), Integer.BYTES);
            }
            case CallOwner.Client client -> {
                writer.writeUnsigned(header + CLIENT);
                writer.writeFixedLong(client.digestHigh());
                writer.writeFixedLong(client.digestLow());
                writer.writeFixedLong(client.inputDigest());
            }
        }
        writer.writeUnsigned(point.callCount());
        if (!last) {
            writer.writeFixed(point.suspensionDigest(), Integer.BYTES);
            FIELDS_CODEC.write(writer, point.observedFields());
        } else {
            byte[] padding = new byte[getPaddingBytes(point.recordIndex())];
            writer.writeRaw(padding, 0, padding.length);
        }
    }

    private static ResumePoint readResumePoint(ByteReader reader, boolean last) {
        long header = reader.readUnsigned();
        if (header >>> 3 >= ResumePoint.MAX_RECORD_COUNT) {
            throw new MalformedDataException(
                    "record index " + (header >>> 3) + " is not below " + ResumePoint.MAX_RECORD_COUNT);
        }
        CallOwner owner = switch ((int) header & 3) {
            case SENDER -> new CallOwner.Sender();
            case CALLER -> new CallOwner.Caller((int) reader.readUnsigned(), readDigest(reader), readDigest(reader));
            case CLIENT -> new CallOwner.Client(reader.readFixedLong(), reader.readFixedLong(), reader.readFixedLong());
            default -> throw new MalformedDataException("a call has the unknown kind of owner " + (header & 3));
        };
        int recordIndex = (int) (header >>> 3);
        int callCount = (int) reader.readUnsigned();
        if (last) {
            reader.readRaw(getPaddingBytes(recordIndex));
        }
        return new ResumePoint(
                owner,
                recordIndex,
                callCount,
                (header & MAY_HAVE_OUTPUTS) != 0,
                last ? 0 : readDigest(reader),
                last ? List.of() : FIELDS_CODEC.read(reader));
    }

    /** The last step deletes its call's earlier records from a store, so a short record must not name many. */
    private static int getPaddingBytes(int recordIndex) {
        return Math.max(0, recordIndex - MAX_UNPADDED_INDEX);
    }

    private static int readDigest(ByteReader reader) {
        return reader.readByte() | reader.readByte() << 8 | reader.readByte() << 16 | reader.readByte() << 24;
    }
}
