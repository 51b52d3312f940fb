package dev.untaint.model.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The root handlers of a request and of its ancestors, by which a selector decides on its pending work after their
 * records have expired. Each handler occurs once, with its earliest request, so a recurring job does not grow it.
 *
 * @param entries the root's is first. In a restored cluster, one may hold {@link #getOriginalMillis} and no handler.
 */
public record Ancestry(List<Entry> entries) {
    /** Not recorded: by an earlier release, by a replay, or in a step that needs none. */
    public static final Ancestry NONE = new Ancestry(List.of());

    private static final int MAX_KNOWN_HANDLERS = 64;
    private static final long ORIGINAL_TIME_HASH = -1;

    /** {@code handlerHash} has the hashes of the service and of the name in its high and low half, or is 0. */
    public record Entry(long requestId, long handlerHash) {
        public boolean isKnown() {
            return handlerHash != 0;
        }

        public boolean isOriginalTime() {
            return handlerHash == ORIGINAL_TIME_HASH;
        }

        public boolean hasService(String service) {
            return (int) (handlerHash >>> Integer.SIZE) == hashName(service);
        }

        public boolean hasHandler(String name) {
            return (int) handlerHash == hashName(name);
        }

        /** {@code qualifiedName} is {@code service/name}. */
        public boolean hasQualifiedHandler(String qualifiedName) {
            int index = qualifiedName.indexOf('/');
            return index >= 0
                    && handlerHash
                            == hashHandler(qualifiedName.substring(0, index), qualifiedName.substring(index + 1));
        }
    }

    public static Ancestry createRoot(long requestId, String service, String handler) {
        return new Ancestry(List.of(new Entry(requestId, hashHandler(service, handler))));
    }

    /** Returns that of a request at {@code timeMillis} whose id has no time, and whose handlers are unknown. */
    public static Ancestry createUnknown(long timeMillis) {
        return NONE.orUnknown(Ids.create(timeMillis, 0, false, 0));
    }

    /** Returns this, or if it is {@link #NONE}, that of a request with unknown handlers. */
    public Ancestry orUnknown(long requestId) {
        return entries.isEmpty() ? new Ancestry(List.of(new Entry(requestId, 0))) : this;
    }

    /** Returns that of the child that {@code send} starts, given that this is the ancestry of {@code senderId}. */
    public Ancestry createChild(long senderId, Op.Send send) {
        return orUnknown(senderId).append(send.childId(), send.service(), send.handler());
    }

    public Ancestry append(long requestId, String service, String handler) {
        long knownHash = hashHandler(service, handler);
        long hash = entries.size() < MAX_KNOWN_HANDLERS || hasHash(knownHash) ? knownHash : 0;
        return hasHash(hash)
                ? this
                : new Ancestry(Stream.concat(entries.stream(), Stream.of(new Entry(requestId, hash)))
                        .toList());
    }

    /** Returns the client's request from which this one descends, or {@link Ids#NONE} if that is not recorded. */
    public long findRootId() {
        return !entries.isEmpty() && entries.getFirst().isKnown() ? entries.getFirst().requestId : Ids.NONE;
    }

    public boolean isKnown() {
        return !entries.isEmpty() && !hasHash(0);
    }

    /** Returns the earliest time at which the cluster of a backup could have started this request, or else 0. */
    public long getOriginalMillis() {
        for (Entry entry : entries) {
            if (entry.isOriginalTime()) {
                return Ids.getTimeMillis(entry.requestId);
            }
        }
        return 0;
    }

    public Ancestry withOriginalMillis(long timeMillis) {
        return new Ancestry(Stream.concat(
                        entries.stream().filter(entry -> !entry.isOriginalTime()),
                        Stream.of(new Entry(Ids.create(timeMillis, 0, false, 0), ORIGINAL_TIME_HASH)))
                .toList());
    }

    /** Writes the ids relative to {@code requestId}, which is that of the last entry or later. */
    public void write(ByteWriter writer, long requestId) {
        writer.writeUnsigned(entries.size());
        for (Entry entry : entries) {
            writer.writeSigned(requestId - entry.requestId);
            writer.writeFixedLong(entry.handlerHash);
        }
    }

    public static Ancestry read(ByteReader reader, long requestId) {
        List<Entry> entries = new ArrayList<>(1);
        for (int count = reader.readElementCount(); count > 0; count--) {
            entries.add(new Entry(requestId - reader.readSigned(), reader.readFixedLong()));
        }
        return new Ancestry(entries);
    }

    private boolean hasHash(long handlerHash) {
        for (Entry entry : entries) {
            if (entry.handlerHash == handlerHash) {
                return true;
            }
        }
        return false;
    }

    private static long hashHandler(String service, String name) {
        return ((long) hashName(service) << Integer.SIZE) | Integer.toUnsignedLong(hashName(name));
    }

    private static int hashName(String name) {
        var checksum = new CRC32C();
        checksum.update(name.getBytes(UTF_8));
        return (int) checksum.getValue();
    }
}
