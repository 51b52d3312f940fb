package dev.untaint.storage;

import java.util.List;
import java.util.function.Predicate;

/**
 * Size-tiered merging of consecutive files. A merge makes its largest input at least {@code minGrowth} times larger, so
 * each byte is rewritten, and the files of a range number, logarithmically in the size of that range.
 */
record MergePolicy(double minGrowth) implements MergeSelector {
    private static final int MAX_INPUT_COUNT = 128;

    static long sumBytes(List<? extends HistoryFile> files) {
        return files.stream().mapToLong(file -> file.getFile().getFileBytes()).sum();
    }

    /** Returns the smallest merge of at most {@code limitBytes}, or an empty list. */
    @Override
    public <T extends HistoryFile> List<T> selectInputs(
            List<T> files, Predicate<HistoryFile> isMergeable, long limitBytes) {
        List<T> best = List.of();
        long maxSumBytes = limitBytes;
        for (int first = 0; first < files.size(); first++) {
            long sumBytes = 0;
            long largestBytes = 0;
            for (int last = first; last < Math.min(files.size(), first + MAX_INPUT_COUNT); last++) {
                long fileBytes = files.get(last).getFile().getFileBytes();
                sumBytes += fileBytes;
                largestBytes = Math.max(largestBytes, fileBytes);
                if (sumBytes > maxSumBytes || !isMergeable.test(files.get(last))) {
                    break;
                }
                if (sumBytes >= minGrowth * largestBytes) {
                    best = files.subList(first, last + 1);
                    maxSumBytes = sumBytes - 1;
                }
            }
        }
        return best.isEmpty() ? best : addSmallPredecessors(files, best, isMergeable, limitBytes);
    }

    /** No smallest merge would ever include a small file before larger ones, so such files would accumulate. */
    private static <T extends HistoryFile> List<T> addSmallPredecessors(
            List<T> files, List<T> inputs, Predicate<HistoryFile> isMergeable, long limitBytes) {
        int first = files.indexOf(inputs.getFirst());
        int end = first + inputs.size();
        long maxSumBytes = Math.min(limitBytes, sumBytes(inputs) * 3 / 2);
        while (first > Math.max(0, end - MAX_INPUT_COUNT)
                && isMergeable.test(files.get(first - 1))
                && sumBytes(files.subList(first - 1, end)) <= maxSumBytes) {
            first--;
        }
        return files.subList(first, end);
    }
}
