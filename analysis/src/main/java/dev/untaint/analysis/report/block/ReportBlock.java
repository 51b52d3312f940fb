package dev.untaint.analysis.report.block;

import dev.untaint.analysis.report.scan.MemoryBudgetException;
import dev.untaint.analysis.report.scan.ReportException;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.topology.ShardInfo;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A piece of one log group's part of a report. On the wire it is its 32-bit length and its {@link Codecs} encoding. A
 * group sends its headers before it scans, so a failure is a block too.
 */
public sealed interface ReportBlock
        permits RowBlock,
                ReportBlock.TopFields,
                ReportBlock.WriteCounts,
                ReportBlock.ExposedIds,
                ReportBlock.ResubmittableHandlers,
                ReportBlock.EffectFindings,
                ReportBlock.ChildWithoutRoot,
                ReportBlock.Gap,
                ReportBlock.Expiry,
                ReportBlock.Refusal {
    /** Produces the blocks of a part, and passes them to {@code sink} one at a time. */
    interface Source {
        void forEachBlock(Consumer<ReportBlock> sink) throws Exception;

        default void forEachRowBlock(Consumer<RowBlock> sink) throws Exception {
            forEachBlock(block -> {
                if (block instanceof RowBlock rows) {
                    sink.accept(rows);
                }
            });
        }
    }

    @Tag(1)
    record TopFields(List<TopField> fields) implements ReportBlock {}

    @Tag(2)
    record WriteCounts(List<ActivityCell> cells) implements ReportBlock {}

    /** One of the {@link ReportGaps}. It lasts until the shard responds, and for good if it names none. */
    @Tag(3)
    record Gap(String reason, @Nullable String unresponsiveShardName) implements ReportBlock {
        public Gap(String reason) {
            this(reason, null);
        }

        public Gap(ShardInfo unresponsiveShard) {
            this("shard " + unresponsiveShard.getName() + " did not answer", unresponsiveShard.getName());
        }
    }

    /** Ends a part whose records expired while it was read. */
    @Tag(4)
    record Expiry(long repairId) implements ReportBlock {}

    /** Ends a part that exceeds the memory budget. */
    @Tag(5)
    record Refusal(String message) implements ReportBlock {}

    /** An encoded set of queries whose attempts in {@code epoch} read a corrupted value. */
    @Tag(6)
    record ExposedIds(int epoch, byte[] ids) implements ReportBlock {}

    /** The handlers that one shard declares resubmittable. */
    @Tag(10)
    record ResubmittableHandlers(String service, List<String> names) implements ReportBlock {}

    /** How a plan changes the findings about the effects of some keys. */
    @Tag(20)
    record EffectFindings(List<Finding> findings) implements ReportBlock {}

    /** A marked child request whose record does not name the client's request from which it descends. */
    @Tag(21)
    record ChildWithoutRoot(FoundRequest child) implements ReportBlock {}

    /** Reads a part to its end, or throws the error that ends it. */
    static void readAll(InputStream input, Consumer<ReportBlock> sink) throws IOException {
        for (byte[] header = input.readNBytes(Integer.BYTES);
                header.length > 0;
                header = input.readNBytes(Integer.BYTES)) {
            switch (Codecs.get(ReportBlock.class)
                    .decode(input.readNBytes(ByteBuffer.wrap(header).getInt()))) {
                case Refusal(String message) -> throw new MemoryBudgetException(message);
                case Expiry(long repairId) -> throw ReportException.createExpired(repairId);
                case ReportBlock block -> sink.accept(block);
            }
        }
    }

    default byte[] encode() {
        byte[] body = Codecs.get(ReportBlock.class).encode(this);
        return ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt(body.length)
                .put(body)
                .array();
    }
}
