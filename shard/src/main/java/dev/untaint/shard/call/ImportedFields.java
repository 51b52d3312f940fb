package dev.untaint.shard.call;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.Value;
import dev.untaint.model.store.KeyValues;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;

/**
 * The fields that one command of an import has yet to set. Each command's output says what it has set, so the next one
 * of that import and key can omit each field to which the import has last given the same value.
 *
 * <pre>
 * | digest of the name (64 bits) | digest of the value (64 bits) |    for each field
 * </pre>
 */
final class ImportedFields {
    private static final Codec<Value> VALUE_CODEC = Codecs.get(Value.class);

    private record Field(KeyValues.Entry entry, long valueDigest) {}

    private final Long2ObjectMap<Field> fieldsByNameDigest = new Long2ObjectLinkedOpenHashMap<>();

    /** The remaining fields to which the import has last given another value. */
    private final LongSet changedNameDigests = new LongOpenHashSet(0);

    /** Of several {@code entries} with one name, the last counts. */
    ImportedFields(List<KeyValues.Entry> entries) {
        for (KeyValues.Entry entry : entries) {
            fieldsByNameDigest.put(
                    CallOwner.Client.digestInput(entry.name().getBytes(StandardCharsets.UTF_8)),
                    new Field(entry, CallOwner.Client.digestInput(VALUE_CODEC.encode(entry.value()))));
        }
    }

    /** Takes the outputs of the earlier commands, newest first. Returns whether it has omitted a field. */
    boolean omitUnchangedFields(byte[] output) {
        int fieldCount = fieldsByNameDigest.size();
        for (ByteBuffer digests = ByteBuffer.wrap(output); digests.hasRemaining(); ) {
            long nameDigest = digests.getLong();
            long valueDigest = digests.getLong();
            Field field = fieldsByNameDigest.get(nameDigest);
            if (field != null && field.valueDigest != valueDigest) {
                changedNameDigests.add(nameDigest);
            } else if (!changedNameDigests.contains(nameDigest)) {
                fieldsByNameDigest.remove(nameDigest);
            }
        }
        return fieldsByNameDigest.size() < fieldCount;
    }

    /** Returns whether the output of an older command can still omit a field. */
    boolean hasUndecidedFields() {
        return changedNameDigests.size() < fieldsByNameDigest.size();
    }

    boolean isEmpty() {
        return fieldsByNameDigest.isEmpty();
    }

    /** Returns the deletions first, so that they make room within the key's limits. */
    List<KeyValues.Entry> listEntries() {
        return fieldsByNameDigest.values().stream()
                .map(Field::entry)
                .sorted(Comparator.comparing(entry -> !entry.value().equals(Value.ABSENT)))
                .toList();
    }

    byte[] encodeOutput() {
        ByteBuffer output = ByteBuffer.allocate(2 * Long.BYTES * fieldsByNameDigest.size());
        fieldsByNameDigest.forEach(
                (nameDigest, field) -> output.putLong(nameDigest).putLong(field.valueDigest));
        return output.array();
    }
}
