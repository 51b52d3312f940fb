package dev.untaint.model.codec;

/**
 * The encoding of a {@link SelfVersioned} record. Schema version 3 has the components only.
 *
 * <pre>
 * | 0 | schema version: 1 byte | components |
 * </pre>
 */
record SelfVersionedCodec(RecordCodec components) implements Codec<Object> {
    @Override
    public void write(ByteWriter writer, Object record) {
        writer.writeByte(0);
        writer.writeByte(VersionedCodec.SCHEMA_VERSION);
        components.write(writer, record);
    }

    @Override
    public Object read(ByteReader reader) {
        int outerVersion = reader.getSchemaVersion();
        int start = reader.getPosition();
        if (reader.readByte() == 0) {
            reader.setSchemaVersion(reader.readByte());
        } else {
            reader.seek(start);
            reader.setSchemaVersion(VersionedCodec.MIN_SCHEMA_VERSION);
        }
        Object record = components.read(reader);
        reader.setSchemaVersion(outerVersion);
        return record;
    }
}
