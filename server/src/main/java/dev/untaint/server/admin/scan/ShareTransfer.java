package dev.untaint.server.admin.scan;

import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.group.LogGroup;
import dev.untaint.core.lineage.Branch;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.report.ReportPart;
import dev.untaint.core.report.scan.GroupClosure;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.core.report.scan.Share;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.routing.LocalReplicas;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A share of a report, on its way from a group's leader to a follower, which does not know the closure of a plan.
 *
 * <pre>
 * | header | member batch | ... | empty member batch |, each after its 32-bit length
 * </pre>
 */
record ShareTransfer(ReportPart part, Share share, GroupClosure source, ShareTransfer.ReplicaVersion version) {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /** What a scan depends on besides the closure and the records, which are the same on all replicas. */
    record ReplicaVersion(Branch branch, int topologyVersion, List<Long> closureRanges) {
        /** Runs on the owner thread of {@code group}. */
        static ReplicaVersion read(LogGroup group, int epoch) {
            return new ReplicaVersion(
                    group.getLineage().createSnapshot().lineage().getLastBranch(),
                    group.getTopology().getVersion(),
                    group.getClosuresBefore(epoch).stream()
                            .flatMap(closure ->
                                    Stream.of(closure.repairId(), closure.firstOffset(), closure.endOffset()))
                            .toList());
        }
    }

    /** {@code closure} has no members. {@code endOffset} is that of the leader's history. */
    record Header(
            ReportPart part,
            Share share,
            Closure closure,
            boolean committed,
            long repairOffset,
            long endOffset,
            ReplicaVersion version) {}

    /** A share of the members needs only its own, so the follower gets those as the whole closure. */
    void writeTo(OutputStream output) {
        boolean isMemberShare = part == ReportPart.MEMBERS;
        Closure closure = source.closure();
        writeFrame(
                output,
                Codecs.get(Header.class),
                new Header(
                        part,
                        isMemberShare ? Share.ALL : share,
                        closure.withContent(List.of(), closure.firstOffset(), closure.endOffset()),
                        source.committed(),
                        source.repairOffset(),
                        source.history().getEndOffset(),
                        version));
        source.forEachBatch(isMemberShare ? share : Share.ALL, batch -> writeFrame(output, MemberBatch.CODEC, batch));
        writeFrame(output, MemberBatch.CODEC, new MemberBatch(new long[0], new long[0]));
    }

    /** Returns the share with this node's history, or throws 503 if that does not catch up with the leader's. */
    static ShareTransfer readFrom(InputStream body, LocalReplicas local, ReportMemory memory)
            throws IOException, InterruptedException {
        DataInputStream input = new DataInputStream(body);
        Header header = readFrame(input, Codecs.get(Header.class));
        List<MemberBatch> batches = new ArrayList<>();
        ReportMemory.Allocation allocation = memory.createAllocation();
        long byteCount = 0;
        for (MemberBatch batch = readFrame(input, MemberBatch.CODEC);
                batch.size() > 0;
                batch = readFrame(input, MemberBatch.CODEC)) {
            batches.add(batch);
            byteCount += batch.getHeapBytes();
            allocation.growTo(byteCount);
        }
        Closure closure = header.closure.withContent(batches, header.closure.firstOffset(), header.closure.endOffset());
        int groupIndex = local.getGroup();
        long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
        do {
            Optional<GroupClosure> source = local.readReplica(group -> findSource(groupIndex, group, header, closure));
            if (source.isPresent()) {
                return new ShareTransfer(header.part, header.share, source.orElseThrow(), header.version);
            }
            Thread.sleep(POLL_INTERVAL);
        } while (System.nanoTime() - deadlineNanos < 0);
        throw ApiException.createUnavailable("this replica has not reached the leader's offset " + header.endOffset);
    }

    private static Optional<GroupClosure> findSource(int groupIndex, LogGroup group, Header header, Closure closure) {
        if (group.getHistory().getEndOffset() < header.endOffset
                || !ReplicaVersion.read(group, closure.epoch()).equals(header.version)) {
            return Optional.empty();
        }
        return Optional.of(new GroupClosure(
                groupIndex,
                group.getTopology(),
                group.getHistory(),
                closure,
                group.getClosuresBefore(closure.epoch()),
                header.committed,
                header.repairOffset));
    }

    private static <T> void writeFrame(OutputStream output, Codec<T> codec, T value) {
        byte[] bytes = codec.encode(value);
        Lists.writeBytes(
                output, ByteBuffer.allocate(Integer.BYTES).putInt(bytes.length).array());
        Lists.writeBytes(output, bytes);
    }

    private static <T> T readFrame(DataInputStream input, Codec<T> codec) throws IOException {
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        return codec.decode(bytes);
    }
}
