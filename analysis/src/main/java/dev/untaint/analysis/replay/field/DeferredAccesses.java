package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.replay.access.Access;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.replay.StepOrder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The accesses that earlier repairs have given to the steps of one field, until this repair needs the field. They are
 * encoded, and so can spill, which a node cannot. Not thread-safe.
 */
final class DeferredAccesses {
    private static final int BYTES = 160;
    private static final int ENTRY_BYTES = 20;

    /** {@code recordOffset} is {@link HistoryReader#NONE} for a site without a record. */
    private record Entry(
            StepOrder order, long recordOffset, @Nullable Access access) {}

    private static final Codec<Entry> CODEC = new Codec<>() {
        private static final Codec<StepOrder> ORDER_CODEC = Codecs.get(StepOrder.class);
        private static final List<Class<? extends Access>> PART_TYPES = List.of(
                Access.Get.class,
                Access.AtLeast.class,
                Access.Add.class,
                Access.Put.class,
                Access.Apply.class,
                Access.DerivedRead.class);

        @Override
        public void write(ByteWriter writer, Entry entry) {
            ORDER_CODEC.write(writer, entry.order);
            writer.writeSigned(entry.recordOffset);
            Access access = entry.access;
            writer.writeUnsigned(access == null ? 0 : access.getPartCount());
            for (int index = 0; access != null && index < access.getPartCount(); index++) {
                Access part = access.getPart(index);
                writer.writeByte(PART_TYPES.indexOf(part.getClass()));
                writePart(writer, part.getClass(), part);
            }
        }

        private static <T> void writePart(ByteWriter writer, Class<T> type, Access part) {
            Codecs.get(type).write(writer, type.cast(part));
        }

        @Override
        public Entry read(ByteReader reader) {
            StepOrder order = ORDER_CODEC.read(reader);
            long recordOffset = reader.readSigned();
            List<Access> parts = new ArrayList<>(1);
            for (long count = reader.readUnsigned(); count > 0; count--) {
                parts.add(Codecs.get(PART_TYPES.get(reader.readByte())).read(reader));
            }
            Access access = parts.size() == 1 ? parts.getFirst() : new Access.Sequence(parts);
            return new Entry(order, recordOffset, parts.isEmpty() ? null : access);
        }
    };

    private final FieldScope scope;
    private final List<StepOwner> owners = new ArrayList<>(1);
    private final LongArrayList addresses = new LongArrayList(1);

    DeferredAccesses(FieldScope scope) {
        this.scope = scope;
        scope.byteCount += BYTES;
    }

    void add(StepSite site, @Nullable Access access) {
        long offset = site.record() == null ? HistoryReader.NONE : site.record().offset;
        ByteWriter encoded = scope.encodeTemporarily(CODEC, new Entry(site.order(), offset, access));
        scope.byteCount -= scope.deferredArena.getAllocatedBytes();
        addresses.add(scope.deferredArena.add(encoded.getArray(), encoded.size()));
        scope.byteCount += scope.deferredArena.getAllocatedBytes() + ENTRY_BYTES;
        owners.add(site.owner());
    }

    /** Gives the accesses to {@code field}, in the order in which they were added. This is its last call. */
    void moveTo(FieldState field) {
        for (int index = 0; index < owners.size(); index++) {
            Entry entry = CODEC.decode(scope.deferredArena.getBytes(addresses.getLong(index)));
            var site = new StepSite(
                    owners.get(index),
                    entry.order,
                    entry.recordOffset == HistoryReader.NONE ? null : scope.records.getRecord(entry.recordOffset));
            field.setBaseAccess(site, entry.access);
        }
        scope.byteCount -= BYTES + (long) ENTRY_BYTES * owners.size();
    }
}
