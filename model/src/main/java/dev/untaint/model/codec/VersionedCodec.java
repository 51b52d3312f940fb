package dev.untaint.model.codec;

/**
 * Stores a value of a sealed type with its schema version, so that its records can gain {@link Since} components.
 *
 * <pre>
 * | 128 + schema version: 1 byte | value |
 * </pre>
 *
 * <p>Version 3 has no such byte: it starts with the {@link Tag}, which is below 128.
 */
public final class VersionedCodec<T> implements Codec<T> {
    /** The schema version of the log commands and snapshots that this build writes. */
    public static final int SCHEMA_VERSION = 14;

    /** The oldest schema version that this build reads. */
    public static final int MIN_SCHEMA_VERSION = 3;

    private static final int VERSION_FLAG = 128;

    private final Codec<T> codec;

    public VersionedCodec(Class<T> sealedType) {
        codec = Codecs.get(sealedType);
    }

    @Override
    public void write(ByteWriter writer, T value) {
        writer.writeByte(VERSION_FLAG + SCHEMA_VERSION);
        codec.write(writer, value);
    }

    @Override
    public T read(ByteReader reader) {
        int start = reader.getPosition();
        int version = reader.readByte() - VERSION_FLAG;
        if (version < 0) {
            reader.seek(start);
            version = MIN_SCHEMA_VERSION;
        }
        reader.setSchemaVersion(version);
        return codec.read(reader);
    }
}
