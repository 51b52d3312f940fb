package dev.untaint.core.codec;

import java.util.IdentityHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes a record of a sealed type, which may have sealed subtypes, after its {@link Tag}. */
final class SealedCodec implements Codec<Object> {
    private record Variant(int tag, Codec<Object> codec) {}

    private final Class<?> type;
    private final IdentityHashMap<Class<?>, Variant> variantsByClass = new IdentityHashMap<>(4);
    private final @Nullable Variant[] variantsByTag = new Variant[256];

    SealedCodec(Class<?> type) {
        this.type = type;
        addVariants(type);
    }

    private void addVariants(Class<?> parent) {
        for (Class<?> subtype : parent.getPermittedSubclasses()) {
            Tag tag = subtype.getAnnotation(Tag.class);
            if (subtype.isSealed()) {
                addVariants(subtype);
            } else if (tag == null || variantsByTag[tag.value()] != null) {
                throw new IllegalArgumentException(subtype + " needs a @Tag that is unique in " + type);
            } else {
                Variant variant = new Variant(tag.value(), Codecs.getUntyped(subtype));
                variantsByTag[tag.value()] = variant;
                variantsByClass.put(subtype, variant);
            }
        }
    }

    @Override
    public void write(ByteWriter writer, Object value) {
        Variant variant = Objects.requireNonNull(variantsByClass.get(value.getClass()));
        writer.writeByte(variant.tag);
        variant.codec.write(writer, value);
    }

    @Override
    public Object read(ByteReader reader) {
        int tag = reader.readByte();
        Variant variant = variantsByTag[tag];
        if (variant == null) {
            throw new MalformedDataException("unknown tag " + tag + " of " + type.getSimpleName());
        }
        return variant.codec.read(reader);
    }
}
