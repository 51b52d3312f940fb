package dev.untaint.model.step;

import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.ExternalRequest;
import dev.untaint.model.record.Suspension;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The hashes that step records hold, or that they imply. They are part of the stored format, and not cryptographic. */
public final class Digests {
    /** That of every wait in an exchange over HTTP. */
    public static final int EXCHANGE_DIGEST = 2;

    /** Bound the search of {@link #matchesWithoutAddedMembers}, and the chance that a digest is equal by accident. */
    private static final int MAX_CANDIDATE_COUNT = 512;

    private static final long MAX_SEARCHED_BYTES = 16 << 20;

    private Digests() {}

    /** Returns the seed of a call whose record has none. */
    public static long deriveSeed(long requestId, String callPath) {
        return ByteSlice.computeHash(HashCommon.murmurHash3(requestId), callPath);
    }

    /** Returns the {@link Suspension#digest} of a step that ends with {@code result}, or 0 if its call ends. */
    public static int digestResult(StepResult result) {
        return switch (result) {
            case StepResult.Call(List<CallTarget> targets) -> {
                long hash = 1;
                for (CallTarget target : targets) {
                    hash = hashTarget(
                            ByteSlice.computeHash(hash, target.service()),
                            target.key(),
                            target.handler(),
                            target.input());
                }
                yield (int) hash;
            }
            case StepResult.Sleep(long millis) -> (int) HashCommon.murmurHash3(~millis);
            case StepResult.Await(var _, var _, ExternalRequest request) ->
                request == null ? EXCHANGE_DIGEST : (int) hashTarget(2, "", request.service(), request.body());
            case StepResult.Return _, StepResult.Fail _, StepResult.Defer _, StepResult.AwaitConfirmations _ -> 0;
        };
    }

    /**
     * Returns whether a step that runs again ends with the suspension that has {@code recordedDigest}. The record of a
     * resumable call has the digest without {@link DefaultMembers}, except in earlier releases.
     */
    public static boolean matchesResult(StepResult result, int recordedDigest) {
        return !(result instanceof StepResult.Return)
                && (digestResult(result) == recordedDigest
                        || digestResult(DefaultMembers.removeFrom(result)) == recordedDigest
                        || digestResult(DefaultMembers.mapInputs(result, DefaultMembers::removeAndSortSets))
                                == recordedDigest);
    }

    /**
     * Returns whether {@code recordedDigest} is that of the whole inputs of {@code result} before their types had some
     * of the members with a default value. The digest does not say which, so the smallest sets are tried first.
     */
    public static boolean matchesWithoutAddedMembers(StepResult result, int recordedDigest) {
        List<byte[]> inputs = new ArrayList<>();
        DefaultMembers.mapInputs(result, input -> {
            inputs.add(input);
            return input;
        });
        List<String> names = inputs.stream()
                .flatMap(input -> DefaultMembers.listNames(input).stream())
                .distinct()
                .toList()
                .reversed();
        long inputBytes = inputs.stream().mapToLong(input -> input.length).sum();
        long maxCount = Math.min(MAX_CANDIDATE_COUNT, 1 + MAX_SEARCHED_BYTES / (1 + inputBytes));
        List<List<String>> candidates = new ArrayList<>(List.of(List.of()));
        for (int index = 0; index < candidates.size(); index++) {
            List<String> smaller = candidates.get(index);
            int next = smaller.isEmpty() ? 0 : names.indexOf(smaller.getLast()) + 1;
            for (; next < names.size() && candidates.size() <= maxCount; next++) {
                candidates.add(Stream.concat(smaller.stream(), Stream.of(names.get(next)))
                        .toList());
                Set<String> added = Set.copyOf(candidates.getLast());
                if (digestResult(DefaultMembers.mapInputs(result, input -> DefaultMembers.removeNamed(input, added)))
                        == recordedDigest) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the {@link CallOwner.Caller#targetDigest} of a call. */
    public static int digestTarget(String key, String handler, byte[] input) {
        return (int) hashTarget(0, key, handler, input);
    }

    /** Returns a hash of {@code names} that does not depend on their order. */
    public static long digestNames(long seed, Collection<String> names) {
        return names.stream()
                        .mapToLong(name -> ByteSlice.computeHash(seed, name))
                        .sum()
                + seed;
    }

    private static long hashTarget(long seed, String key, String handler, byte[] input) {
        return ByteSlice.computeHash(ByteSlice.computeHash(ByteSlice.computeHash(seed, key), handler), input);
    }
}
