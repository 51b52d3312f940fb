package dev.untaint.testkit.fuzz;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.MemberBatch;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates random values of any type that {@link Codecs} supports, so a new message or record needs no generator. */
public final class RandomValues {
    private static final long[] EXTREME_LONGS = {
        -1, Long.MIN_VALUE, Long.MAX_VALUE, Integer.MIN_VALUE, Integer.MAX_VALUE
    };
    private static final int MAX_ATTEMPT_COUNT = 1_000;

    private RandomValues() {}

    public static <T> T createValue(Class<T> type, RandomGenerator random) {
        return type.cast(createObject(type, random));
    }

    /** Returns a random record that a log group accepts. */
    public static StreamRecord createStreamRecord(RandomGenerator random) {
        while (true) {
            StreamRecord record = createValue(StreamRecord.class, random);
            if (!(record instanceof StreamRecord.Step step) || isValid(step)) {
                return record;
            }
        }
    }

    /** Returns {@code records} as an append message holds them. */
    public static byte[] encodeRecords(StreamRecord... records) {
        ByteWriter writer = new ByteWriter();
        for (StreamRecord record : records) {
            writer.writeBytes(StreamRecord.CODEC.encode(record));
        }
        return writer.toByteArray();
    }

    public static byte[] createBytes(RandomGenerator random) {
        byte[] bytes = new byte[random.nextInt(12)];
        random.nextBytes(bytes);
        return bytes;
    }

    private static boolean isValid(StreamRecord.Step step) {
        return step.request().parentId() != step.request().id()
                && step.ops().stream()
                        .noneMatch(
                                op -> op instanceof Op.Add add && add.before().add(add.delta()) == null);
    }

    private static long createLong(RandomGenerator random) {
        return switch (random.nextInt(6)) {
            case 0 -> EXTREME_LONGS[random.nextInt(EXTREME_LONGS.length)];
            case 1 -> random.nextLong();
            default -> random.nextInt(4);
        };
    }

    private static Object createComponent(AnnotatedType type, RandomGenerator random) {
        if (type.isAnnotationPresent(Nullable.class) && random.nextBoolean()) {
            return null;
        }
        if (type instanceof AnnotatedParameterizedType list) {
            return Stream.generate(() -> createComponent(list.getAnnotatedActualTypeArguments()[0], random))
                    .limit(random.nextInt(4))
                    .toList();
        }
        return createObject((Class<?>) type.getType(), random);
    }

    private static Object createObject(Class<?> type, RandomGenerator random) {
        if (type.isEnum()) {
            return type.getEnumConstants()[random.nextInt(type.getEnumConstants().length)];
        } else if (type.isSealed()) {
            Class<?>[] subtypes = type.getPermittedSubclasses();
            return createObject(subtypes[random.nextInt(subtypes.length)], random);
        } else if (type.isRecord()) {
            return createRecord(type, random);
        }
        return switch (type.getSimpleName()) {
            case "long", "Long" -> createLong(random);
            case "int", "Integer" -> (int) createLong(random);
            case "boolean", "Boolean" -> random.nextBoolean();
            case "String" -> "k".repeat(random.nextInt(3));
            case "byte[]" -> createBytes(random);
            case "long[]" ->
                LongStream.generate(() -> createLong(random))
                        .limit(random.nextInt(4))
                        .toArray();
            case "MemberBatch" -> {
                long[] ids = LongStream.of(createValue(long[].class, random))
                        .sorted()
                        .distinct()
                        .toArray();
                yield new MemberBatch(
                        ids, LongStream.of(ids).map(_ -> createLong(random)).toArray());
            }
            default -> throw new IllegalArgumentException("no generator for " + type);
        };
    }

    /** Repeats until the record's constructor accepts the components. */
    private static Object createRecord(Class<?> type, RandomGenerator random) {
        RecordComponent[] components = type.getRecordComponents();
        for (int attempt = 1; ; attempt++) {
            try {
                return type.getDeclaredConstructor(Arrays.stream(components)
                                .map(RecordComponent::getType)
                                .toArray(Class<?>[]::new))
                        .newInstance(Arrays.stream(components)
                                .map(component -> createComponent(component.getAnnotatedType(), random))
                                .toArray());
            } catch (ReflectiveOperationException e) {
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw new IllegalArgumentException("cannot construct " + type, e);
                }
            }
        }
    }
}
