package dev.untaint.model.codec;

import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Encodes a record of a sealed type, which may have sealed subtypes, after its {@link Tag}. */
final class SealedCodec implements Codec<Object> {
    private record Variant(int tag, Codec<Object> codec) {}

    private final Class<?> type;
    private final IdentityHashMap<Class<?>, Variant> variantsByClass = new IdentityHashMap<>(4);
    private final @Nullable Variant[] variantsByTag = new Variant[256];

    SealedCodec(Class<?> type) {
        this.type = type;
        collectVariants(type).forEach((tag, subtype) -> {
            Variant variant = new Variant(tag, Codecs.getVariantCodec(subtype));
            variantsByTag[tag] = variant;
            variantsByClass.put(subtype, variant);
        });
    }

    /** Returns the records of the sealed {@code type}, by tag. */
    static Map<Integer, Class<?>> collectVariants(Class<?> type) {
        Map<Integer, Class<?>> variants = new TreeMap<>();
        ArrayDeque<Class<?>> pending = new ArrayDeque<>(List.of(type));
        for (Class<?> subtype = pending.poll(); subtype != null; subtype = pending.poll()) {
            Tag tag = subtype.getAnnotation(Tag.class);
            if (subtype.isSealed()) {
                pending.addAll(List.of(subtype.getPermittedSubclasses()));
            } else if (tag == null || !subtype.equals(variants.merge(tag.value(), subtype, (first, _) -> first))) {
                throw new IllegalArgumentException(subtype + " needs a @Tag that is unique in " + type);
            }
        }
        return variants;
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
