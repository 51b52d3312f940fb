package dev.untaint.storage;

/**
 * A least-significant-digit radix sort of keys with values. It is stable, and it has no unpredictable branches, unlike
 * the library's sorts (journal/history-store.md).
 */
final class RadixSort {
    private static final int DIGIT_BITS = 10;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private RadixSort() {}

    /** Sorts the elements from {@code start} to {@code limit}. */
    static void sortByKey(long[] keys, long[] values, int start, int limit) {
        long minKey = Long.MAX_VALUE;
        long maxKey = Long.MIN_VALUE;
        int count = limit - start;
        long[] source = new long[2 * count];
        for (int index = 0; index < count; index++) {
            minKey = Math.min(minKey, keys[start + index]);
            maxKey = Math.max(maxKey, keys[start + index]);
            source[2 * index] = keys[start + index];
            source[2 * index + 1] = values[start + index];
        }
        long[] target = new long[source.length];
        int keyBits = Long.SIZE - Long.numberOfLeadingZeros(maxKey - minKey);
        for (int shift = 0; shift < keyBits; shift += DIGIT_BITS) {
            sortByDigit(source, target, minKey, shift);
            long[] sorted = target;
            target = source;
            source = sorted;
        }
        for (int index = 0; index < count; index++) {
            keys[start + index] = source[2 * index];
            values[start + index] = source[2 * index + 1];
        }
    }

    private static void sortByDigit(long[] source, long[] target, long minKey, int shift) {
        int[] nextIndexes = new int[DIGIT_MASK + 2];
        for (int index = 0; index < source.length; index += 2) {
            nextIndexes[((int) ((source[index] - minKey) >>> shift) & DIGIT_MASK) + 1] += 2;
        }
        for (int digit = 0; digit <= DIGIT_MASK; digit++) {
            nextIndexes[digit + 1] += nextIndexes[digit];
        }
        for (int index = 0; index < source.length; index += 2) {
            int digit = (int) ((source[index] - minKey) >>> shift) & DIGIT_MASK;
            int targetIndex = nextIndexes[digit];
            nextIndexes[digit] = targetIndex + 2;
            target[targetIndex] = source[index];
            target[targetIndex + 1] = source[index + 1];
        }
    }
}
